package vectors

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The same five witnesses serve both shards, so only the signed bytes tell the shards apart.
var (
	x        = cluster.Generate(1, 5, 2, 2).Under(0) // as in the released vectors
	id       = x.File.ID
	leader   = x.Coordinator(0).Key
	standby  = x.Coordinator(1).Key
	worker   = x.Client(cluster.Worker, 0)
	outsider = sig.NewPrivateKey(label("outsider"))
	now      = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
)

const (
	record            = "account/7"
	epoch  wire.Epoch = 3
	// base makes tickets too large for a floating-point number.
	base = 1 << 60
)

// opener is the first frame of the session that most cases are about, and signer signs its later ones.
var (
	signer   = sig.NewPrivateKey(label("signer"))
	opener   = firstFrame(worker, 0xfedcba9876543210, acquire(record))
	session  = opener.Session
	stranger = firstFrame(x.Client(cluster.Worker, 1), session.Short()) // another key's, with the same short id
)

func firstFrame(m *cluster.Member, short wire.ShortID, ops ...wire.Op) wire.Frame {
	f := wire.Frame{Number: 1, Sent: now, Ops: lt.Encode(ops...), Start: &wire.Start{
		Cluster: id, Short: short, Signer: signer.Public(), Cited: 7, Lease: 5 * time.Second, Role: m.Credential.Role, Enrolment: m.Credential.Signature,
	}}
	f.Sign(m.Key)
	return f
}

func label(s string) sig.Hash      { return sha256.Sum256([]byte(s)) }
func encode(v codec.Format) []byte { return codec.Append(nil, v) }

// with returns v after the edits.
func with[T any](v T, edits ...func(*T)) T {
	for _, edit := range edits {
		edit(&v)
	}
	return v
}

// patched returns b with one byte replaced. A negative offset counts from the end.
func patched(b []byte, offset int, to byte) []byte {
	b = slices.Clone(b)
	b[(offset+len(b))%len(b)] = to
	return b
}

// header is batch 9 of shard 0, which the leader signs after the edits.
func header(edits ...func(*wire.Header)) wire.Header {
	return signedBy(leader, with(wire.Header{
		FileVersion: 1, Rules: 1, Epoch: epoch, Index: 9, Leader: leader.Public(), Prev: label("prev"), Body: label("body"), Root: label("root"),
	}, edits...))
}

func signedBy(key *sig.PrivateKey, h wire.Header) wire.Header {
	h.Signature = key.Sign(h.Digest(id))
	return h
}

func ledBy(key *sig.PrivateKey, h wire.Header) wire.Header {
	h.Leader = key.Public()
	return signedBy(key, h)
}

func certify(h wire.Header, in wire.Epoch, witnesses ...int) wire.Certificate {
	t := wire.Certificate{Epoch: in}
	for _, n := range witnesses {
		s := wire.Countersignature{Witness: uint8(n), Seen: now + int64(n)}
		s.Signature = x.Witness(n).Key.Sign(s.Digest(id, in, h.Digest(id)))
		t.Signers = append(t.Signers, s)
	}
	return t
}

func certified(h wire.Header) wire.Certificate { return certify(h, h.Epoch, 0, 2, 4) }

// falseCertificates are for headers of the usual epoch.
var falseCertificates = []struct {
	name string
	of   func(wire.Header) wire.Certificate
}{
	{"too few signers", func(h wire.Header) wire.Certificate { return certify(h, epoch, 0, 2) }},
	{"a repeated signer", func(h wire.Header) wire.Certificate { return certify(h, epoch, 0, 2, 2) }},
	{"signers out of order", func(h wire.Header) wire.Certificate { return certify(h, epoch, 2, 0, 4) }},
	{"an unknown signer", func(h wire.Header) wire.Certificate { return certify(h, epoch, 0, 2, 4, 5) }},
	{"an epoch before the batch's", func(h wire.Header) wire.Certificate { return certify(h, epoch-1, 0, 2, 4) }},
	{"mixed epochs", func(h wire.Header) wire.Certificate {
		return with(certified(h), func(t *wire.Certificate) { t.Signers[2] = certify(h, epoch+1, 4).Signers[0] })
	}},
	{"another shard's signatures", func(h wire.Header) wire.Certificate { h.Shard ^= 1; return certified(h) }},
	{"another cluster's signature", func(h wire.Header) wire.Certificate {
		t := certified(h)
		t.Signers[0].Signature = x.Witness(0).Key.Sign(t.Signers[0].Digest(twin.ID, epoch, h.Digest(id)))
		return t
	}},
	{"an altered time", func(h wire.Header) wire.Certificate {
		return with(certified(h), func(t *wire.Certificate) { t.Signers[1].Seen++ })
	}},
	{"a false signature beyond the quorum", func(h wire.Header) wire.Certificate {
		return with(certify(h, epoch, 0, 1, 2, 3), func(t *wire.Certificate) { t.Signers[3].Signature[40] ^= 1 })
	}},
}

// queue is the summary of a record that holds "100". Tickets count from base, and zero stays zero.
func queue(next, oldest, oldestExclusive, granted uint64, holders uint32) lock.Summary {
	return lock.Summary{
		Version: 4, Content: content(record, "100"), Next: ticket(next), Oldest: ticket(oldest), OldestExclusive: ticket(oldestExclusive),
		Granted: ticket(granted), Holders: holders, LatestSend: now,
	}
}

func ticket(n uint64) uint64 {
	if n == 0 {
		return 0
	}
	return base + n
}

func content(name, value string) [32]byte {
	hash := label(value)
	return label(string(hash[:]) + name)
}

// grant is a step after a summary. It works out the next as the specification says, and judges nothing.
func grant(before lock.Summary, kind lock.Kind, mode lock.Mode, n uint64) wire.Item {
	it := wire.Item{Content: wire.Content{Name: []byte(record), HasValue: true, Value: []byte("100")}, Predecessor: wire.Entry{
		Step: lock.Step{Kind: lock.Released, Mode: lock.Shared, Ticket: ticket(1)}, Op: 1, Prev: label("older"), After: before,
	}}
	it.Step, it.Op, it.Claim = lock.Step{Kind: kind, Mode: mode, Ticket: ticket(n)}, 2, 1
	return with(it, rechain)
}

func rechain(it *wire.Item) {
	s := it.Predecessor.After
	if it.Kind == lock.Taken || it.Kind >= lock.Read {
		if s.Oldest = cmp.Or(s.Oldest, s.Next); it.Mode == lock.Exclusive {
			s.OldestExclusive = cmp.Or(s.OldestExclusive, s.Next)
		}
		s.Next++
	}
	s.Granted, s.Holders = it.Ticket, s.Holders+1
	if it.Kind >= lock.Read {
		if s.Holders--; s.Oldest == it.Ticket {
			s.Oldest = 0
		}
		if s.OldestExclusive == it.Ticket {
			s.OldestExclusive = 0
		}
	}
	if it.Kind == lock.Applied {
		s.Version, s.Floor, s.Content = max(s.Version, s.Floor)+1, 0, content(record, "75")
	}
	it.Prev, it.After = it.Predecessor.Hash(), s
}

// holding changes the record of a grant.
func holding(k wire.Content, it wire.Item) wire.Item {
	it.Content, it.Predecessor.After.Content = k, k.Hash()
	return with(it, rechain)
}

func named(name string, it wire.Item) wire.Item {
	return holding(wire.Content{Name: []byte(name), HasValue: it.HasValue, Value: it.Value}, it)
}

var (
	taken   = grant(queue(5, 0, 0, 4, 0), lock.Taken, lock.Exclusive, 5)
	waited  = grant(queue(8, 5, 5, 4, 0), lock.Granted, lock.Exclusive, 5)
	reader  = grant(queue(8, 4, 7, 4, 1), lock.Granted, lock.Shared, 5)
	jumper  = grant(queue(8, 4, 5, 4, 1), lock.Granted, lock.Shared, 6)
	stale   = with(taken, func(it *wire.Item) { it.Value = []byte("90") })
	written = with(taken, func(it *wire.Item) {
		it.Kind, it.Prev, it.After, it.Value = lock.Written, taken.Entry.Hash(), queue(6, 0, 0, 5, 0), []byte("75")
		it.After.Write(content(record, "75"))
	})
	first = with(taken, func(it *wire.Item) {
		it.Predecessor, it.Content = wire.FirstEntry(it.Name, it.Ticket), wire.Content{Name: it.Name}
	}, rechain)
	read    = grant(queue(8, 4, 0, 7, 4), lock.Read, lock.Shared, 8)
	applied = grant(queue(5, 0, 0, 4, 0), lock.Applied, lock.Exclusive, 5) // leaves "75"
	busy    = wire.Item{Entry: wire.Entry{Op: 3}, Answer: wire.Busy}
)

type falseGrant struct {
	name, failure string
	wire.Item
}

// falseSteps fail on the summary before them alone.
var falseSteps = []falseGrant{
	{"a read ahead of a waiting write", "jumped", jumper},
	{"a new read ahead of a waiting write", "jumped", grant(queue(8, 4, 5, 4, 1), lock.Taken, lock.Shared, 8)},
	{"two writers swapped", "jumped", grant(queue(8, 5, 5, 4, 0), lock.Granted, lock.Exclusive, 6)},
	{"a write beside a holder", "conflict", grant(queue(8, 4, 5, 4, 1), lock.Granted, lock.Exclusive, 5)},
	{"a read beside a writer", "conflict", grant(queue(8, 4, 4, 4, 1), lock.Granted, lock.Shared, 5)},
	{"a grant after a later one", "passed-over", grant(queue(8, 5, 5, 6, 1), lock.Granted, lock.Exclusive, 5)},
	{"a ticket granted twice", "passed-over", grant(queue(8, 5, 0, 5, 1), lock.Granted, lock.Shared, 5)},
	{"a ticket out of turn", "ticket", grant(queue(5, 0, 0, 4, 0), lock.Taken, lock.Exclusive, 6)},
	{"a ticket never drawn", "ticket", grant(queue(8, 4, 0, 4, 1), lock.Granted, lock.Shared, 8)},
	{"a closed ticket", "ticket", grant(queue(8, 6, 0, 4, 0), lock.Granted, lock.Shared, 5)},
	{"a grant with no ticket open", "ticket", grant(queue(8, 0, 0, 4, 0), lock.Granted, lock.Shared, 5)},
	{"an exclusive ticket granted as shared", "ticket", grant(queue(8, 4, 5, 4, 1), lock.Granted, lock.Shared, 5)},
	{"a shared ticket granted as exclusive", "ticket", grant(queue(8, 5, 0, 4, 0), lock.Granted, lock.Exclusive, 5)},
	{"an unknown mode", "ticket", with(reader, func(it *wire.Item) { it.Mode = 3 })},
	{"a ticket that is the right one in its low 32 bits", "jumped", with(reader, func(it *wire.Item) { it.Ticket += 1 << 32 }, rechain)},
	{"a Get ahead of a waiting write", "jumped", grant(queue(8, 4, 5, 4, 1), lock.Read, lock.Shared, 8)},
	{"an Apply ahead of a waiter", "jumped", grant(queue(8, 5, 5, 4, 0), lock.Applied, lock.Exclusive, 8)},
	{"an Apply beside a holder", "conflict", grant(queue(5, 4, 0, 4, 1), lock.Applied, lock.Exclusive, 5)},
	{"an Apply under a shared ticket", "ticket", grant(queue(5, 0, 0, 4, 0), lock.Applied, lock.Shared, 5)},
	{"ticket zero", "ticket", with(reader, func(it *wire.Item) { it.Ticket = 0 }, rechain)},
}

var falseGrants = append([]falseGrant{
	{"an altered value", "value", stale},
	{"a value of a record never written", "value", holding(taken.Content, first)},
	{"an Apply that found another value", "value", with(applied, func(it *wire.Item) { it.Value = []byte("75") })},
	{"a value left out", "value", with(taken, func(it *wire.Item) { it.HasValue = false })},
}, falseSteps...)

// part is encoded here from the specification, apart from the product's writer.
type part struct {
	stamp wire.Stamp
	items []wire.Item
}

func partOf(items ...wire.Item) part {
	return part{wire.Stamp{Session: session, Seq: 6, Prev: label("part"), Frame: 4, Digest: label("frame"), Renewed: 4}, items}
}

func (p part) then(items ...wire.Item) part {
	next := part{p.stamp, items}
	next.stamp.Seq, next.stamp.Prev = p.stamp.Seq+1, p.hash()
	return next
}

func echoItem(op uint64, a wire.Answer, tag wire.Tag) (it wire.Item) {
	it.Op, it.Answer, it.Value = op, wire.Echoed, append([]byte{byte(a)}, tag[:]...)
	return it
}

func sightItem(tag wire.Tag, name, value string, home *wire.Ref) (it wire.Item) {
	content := wire.Content{Name: []byte(name), HasValue: value != "", Value: []byte(value)}
	it.Op, it.Answer, it.Value = 2, wire.Sighted, encode(&wire.Sight{Op: 2, Tag: tag, Version: 3, Home: home, Content: content})
	return it
}

func leafBytes(it wire.Item) []byte {
	switch {
	case it.Answer == wire.Echoed:
		return encode(new(it.Echo()))
	case it.Answer == wire.Sighted:
		return it.Value
	case it.Answer != 0:
		return encode(&wire.Outcome{Op: it.Op, Answer: it.Answer})
	}
	return encode(&it.Entry)
}

func (p part) leaves() (leaves []sig.Hash) {
	for _, it := range p.items {
		hashed := leafBytes(it)
		if it.Answer == wire.Sighted {
			s := it.Sight()
			content := s.Content.Hash()
			hashed = slices.Concat(hashed[:len(hashed)-len(encode(&s.Content))], content[:])
		}
		leaves = append(leaves, sha256.Sum256(hashed))
	}
	return leaves
}

func (p part) root() sig.Hash { return merkle.WideRoot(p.leaves()) }

func (p part) hash() sig.Hash {
	root := p.root()
	return merkle.Leaf(append(encode(&p.stamp), root[:]...))
}

func (p part) bytes() []byte {
	b, last := encode(&p.stamp), (*wire.Item)(nil)
	for _, it := range p.items {
		if !it.Kind.Grants() {
			b = append(b, leafBytes(it)...)
			continue
		}
		b = put(b, uint8(it.Kind)<<4|uint8(it.Mode), it.Ticket, it.Op, it.Claim, it.After.LatestSend, encode(&it.Predecessor))
		if it.Kind == lock.Applied {
			b = append(b, it.After.Content[:]...)
		}
		if last == nil || last.Predecessor.After.Content != it.Predecessor.After.Content {
			b = codec.Append(b, &it.Content)
		}
		last = &it
	}
	return b
}

// put appends values of a fixed size.
func put(b []byte, values ...any) []byte {
	for _, v := range values {
		b = must(binary.Append(b, binary.BigEndian, v))
	}
	return b
}

// deliver puts the last part between two other sessions' in a certified batch.
func deliver(parts ...part) wire.Delivery {
	tree := merkle.New([]sig.Hash{label("left"), parts[len(parts)-1].hash(), label("right")})
	d := wire.Delivery{Header: header(func(h *wire.Header) { h.Root = tree.Root() }), Path: tree.Path(1)}
	d.Certificate = certified(d.Header)
	for _, p := range parts {
		d.Parts = append(d.Parts, p.bytes())
	}
	return d
}
