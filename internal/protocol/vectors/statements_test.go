package vectors

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func digest(domain string, cluster sig.Hash, message []byte) sig.Hash {
	version := "2"
	if slices.Contains([]string{"cluster", "credential", "revocation"}, domain) {
		version = "1"
	} else if domain == "frame" || domain == "cosignature" {
		cluster = sig.Hash{}
	}
	return sha256.Sum256(slices.Concat([]byte("lockledger/"+version+"/"+domain+"\x00"), cluster[:], message))
}

// TestStatements has one message of each domain. The product signs each, and
// the digest is made as the specification says.
func TestStatements(t *testing.T) {
	type vector struct {
		Name      string        `json:"name"`
		Cluster   string        `json:"cluster"`
		Domain    string        `json:"domain"`
		Version   int           `json:"version,omitempty"`
		Message   hexed         `json:"message"`
		Digest    sig.Hash      `json:"digest"`
		Key       sig.PublicKey `json:"key"`
		Signature sig.Signature `json:"signature"`
	}
	var cases []vector
	add := func(domain string, key *sig.PrivateKey, message []byte, s sig.Signature) {
		c := vector{domain, "main", domain, 0, message, digest(domain, id, message), key.Public(), s}
		if cases = append(cases, c); !sig.Verify(c.Key, c.Digest, s) {
			t.Errorf("%s: the product signs something else", domain)
		}
	}
	structure := func(domain string, key *sig.PrivateKey, v codec.Format) {
		b := encode(v)
		add(domain, key, b[:len(b)-64], sig.Signature(b[len(b)-64:]))
	}
	h, witness, key := header(), x.Witness(1).Key, worker.Credential.Key
	name := h.Digest(id)
	add("cluster", x.Owner, canonical(x.File), x.File.Signature)
	add("credential", x.Owner, append(key[:], 2), worker.Credential.Signature)
	add("name", x.Owner, append(key[:], "settlement"...), x.File.Name(x.Owner, key, "settlement").Signature)
	add("revocation", x.Owner, key[:], x.File.Revoke(x.Owner, key).Signature)
	structure("header", leader, &h)
	d := sent(deliver(partOf(taken)))
	b := encode(&d)
	root := d.SignedPath.Root(merkle.Leaf(b[:len(b)-4-33*len(d.SignedPath)-64]))
	add("deliveries", leader, root[:], d.Signature)
	s, be := certify(h, epoch, 1).Signers[0], binary.BigEndian
	add("countersignature", witness, be.AppendUint64(slices.Concat(be.AppendUint64(nil, uint64(epoch)), name[:], []byte{1}), uint64(s.Seen)), s.Signature)
	structure("seal", witness, new(viewChange(1)))
	structure("notice", witness, new(notice(1)))
	structure("room", witness, new(roomNotice(1)))
	times := wire.Times{Witness: 1, Last: h.Position(id), Batches: []wire.Handled{{Seen: now}, {Seen: now + 1, Signed: now + 2}}}
	times.Signature = witness.Sign(times.Digest(id))
	structure("times", witness, &times)
	times.Ready = []wire.Ready{{}, {Clock: 4000, Away: 300, Blind: 20, Work: 1}}
	times.Signature = witness.Sign(times.Digest(id))
	structure("times", witness, &times)
	for number, key := range []*sig.PrivateKey{worker.Key, signer} {
		f := frame(uint64(number+1), now, everyVerb()...)
		b, ops := encode(&f), sha256.Sum256(f.Ops)
		add("frame", key, append(b[:len(b)-4-len(f.Ops)-64], ops[:]...), f.Signature)
	}
	accusation := evidence.Against(&h, evidence.WrongResult)
	word := finding(accusation, particulars(), 1).Testimonies[0]
	add("finding", witness, slices.Concat(encode(&accusation), []byte{1}, encode(&word.Particulars)), word.Signature)
	structure("report", worker.Key, evidence.NewReport(worker, evidence.Against(&h, evidence.KeptBack), particulars(), &d))
	f := cosigned()
	plain, ops := encode(new(with(f, func(f *wire.Frame) { f.Cosignature = nil }))), sha256.Sum256(f.Ops)
	add("cosignature", signer, append(plain[:len(plain)-4-len(f.Ops)-64], ops[:]...), *f.Cosignature)
	structure("proposal", leader, new(proposal()))
	anew := vector{"deliveries from rules 5", "main", "deliveries", 3, root[:], sha256.Sum256(put([]byte("lockledger/3/deliveries\x00"), id, root)), leader.Public(), sentNowBy(leader, d).Signature}
	if cases = append(cases, anew); !sig.Verify(anew.Key, anew.Digest, anew.Signature) {
		t.Errorf("%s: the product signs something else", anew.Name)
	}
	publish(t, "statements.json", cases)
}
