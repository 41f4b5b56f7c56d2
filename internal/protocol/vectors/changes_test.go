package vectors

import (
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The main cluster gets other witnesses in version 2 and another owner in version 3. Version 4 retires the first owner's key.
var (
	replaced = x.ChangeWitnesses(7, 8, 0)
	changed  = replaced.ChangeOwner()
	retired  = changed.Change(func(f *cluster.File) { f.Issuers = nil })
	// In this one the accused coordinator is gone.
	ousted = retired.Change(func(f *cluster.File) { f.Coordinators = f.Coordinators[1:] })
)

// badLines are texts of the changed file that break one rule each.
func badLines() map[string]string {
	good := string(must(changed.File.Marshal()))
	return map[string]string{
		"a change in format 1":          strings.Replace(good, `"format": 2`, `"format": 1`, 1),
		"an altered earlier file":       strings.Replace(good, "witness-1.invalid", "witness-9.invalid", 2),
		"a consent by the new owner":    strings.Replace(good, string(must(changed.File.Consent.MarshalText())), string(must(changed.File.Signature.MarshalText())), 1),
		"a new owner without a consent": line(signedAs(changed, changed.File.Previous.Next(3))),
		"an issuer that never owned":    line(x.Change(func(f *cluster.File) { f.Issuers = append(f.Issuers, outsider.Public()) }).File),
		"a version that does not rise":  line(x.Change(func(f *cluster.File) { f.Version = 1 }).File),
		"a change with fewer shards":    line(x.Change(func(f *cluster.File) { f.Shards = f.Shards[:1] }).File),
		"a witness that turns coordinator": line(replaced.Change(func(f *cluster.File) {
			f.Coordinators = append(f.Coordinators, x.Node(cluster.Witness, 1))
		}).File),
	}
}

func signedAs(owner *cluster.Fixture, f *cluster.File) *cluster.File {
	f.Sign(owner.Owner)
	return f
}

func changes(t *testing.T) []piece {
	log := ledgertest.NewUnder(t, x, 0, 4)
	stale := log.Notice(0, wire.Silent{})
	log.HandOver(replaced)
	log.HandOver(changed)
	batch := func(body wire.Body) (*evidence.BadBatch, wire.Header) {
		b := log.Append(body)
		return &evidence.BadBatch{Batch: wire.Batch{Header: b.Header, Body: encode(&b.Body)}}, b.Header
	}
	oldWorker := func(short wire.ShortID) []wire.Frame {
		return []wire.Frame{log.Open(short, x.Client(cluster.Worker, 0)).Frame()}
	}
	honest, _ := batch(wire.Body{Settles: log.Settle(log.Ledger.Tip()), Frames: oldWorker(1), Notices: []wire.Notice{log.Notice(2, wire.Silent{})}})
	stale.Witness = 2 // where that witness now stands
	stale.Signature = x.Witness(0).Key.Sign(stale.Digest(id))
	noticed, noticing := batch(wire.Body{Notices: []wire.Notice{stale}})
	ahead := log.Settle(log.Ledger.Tip())
	ahead.Certificate.Epoch = cluster.FirstEpoch(9)
	unknown, settling := batch(wire.Body{Settles: ahead})
	signed := func(h wire.Header, body wire.Body) (*evidence.BadBatch, wire.Header) {
		h.Body = body.Hash()
		h.Signature = x.Coordinator(0).Key.Sign(h.Digest(id))
		return &evidence.BadBatch{Batch: wire.Batch{Header: h, Body: encode(&body)}}, h
	}
	word := wire.Carried{Certificate: ahead.Certificate}
	word.Headers = []wire.Header{{Rules: 4, Shard: 1, Epoch: word.Certificate.Epoch, Root: word.Path.Root(word.Parcel.Leaf())}}
	carrying, _ := signed(settling, wire.Body{Carried: []wire.Carried{word}})
	forged := oldWorker(3)
	forged[0].Signature[0]++
	hidden, hiding := signed(settling, wire.Body{Carried: []wire.Carried{word}, Frames: forged})
	early := settling
	early.Rules, early.Epoch = 2, 1<<40
	high, early := signed(early, wire.Body{Frames: forged})
	handOver := log.HandOver(retired)
	stop := &evidence.BadBatch{Batch: wire.Batch{Header: handOver.Header, Body: encode(handOver.Body())}}
	late, stamping := batch(wire.Body{Frames: oldWorker(2)})
	posing := stamping
	posing.Rules = 2
	posed, posing := signed(posing, wire.Body{Frames: oldWorker(4)})

	all := []piece{
		fails("an honest batch of a later set", honest, "no-cheat").in("retired"),
		fails("the same, without its file", honest, "file"),
		fails("a stop", stop, "no-cheat").in("retired"),
		proves("a certificate of an unknown set", unknown, settling, evidence.FalseCertificate, "").in("retired"),
		fails("an outcome of an unknown set", carrying, "file").in("retired"),
		proves("a forged frame beside that outcome", hidden, hiding, evidence.ForgedFrame, "").in("retired"),
		proves("a high epoch under rules 2", high, early, evidence.ForgedFrame, ""),
		proves("the same, under a changed file", high, early, evidence.ForgedFrame, "").in("retired"),
		proves("a notice for an earlier set", noticed, noticing, evidence.ForgedNotice, "").in("retired"),
		proves("a worker of a retired key", late, stamping, evidence.ForgedFrame, "").in("retired"),
		proves("the same, in a header of rules 2", posed, posing, evidence.ForgedFrame, "").in("retired"),
	}
	for _, old := range [][]piece{forks(), findings(), reports(), delays()} {
		for _, p := range old {
			if p.Verdict != nil && p.Cluster == "main" {
				p.Name = "from before: " + p.Name
				all = append(all, p.in("retired"))
				p.Name += ", with the accused removed"
				all = append(all, p.in("ousted"))
				break
			}
		}
	}
	return all
}
