package wire_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/codec/codectest"
	"github.com/lockledger/lockledger/internal/base/sig"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sample returns a short log, and a delivery of two parts with every kind of item.
func sample(tb testing.TB) (*lt.Log, *wire.Delivery) {
	l := lt.New(tb, cluster.Generate(1, 3, 1, 1))
	c := l.Worker(1)
	l.Stamp(c.Frame(
		lt.Acquire(1, lock.Exclusive, "a", "b"), lt.Acquire(2, lock.Shared, "a"), lt.Acquire(3, lock.Shared, "a"),
		lt.Commit(1, "value"), lt.Release(9),
	), l.Worker(2).Frame())
	silent := wire.Silent{Session: c.ID, Renewed: 1}
	return l, l.Append(wire.Body{Notices: []wire.Notice{l.Notice(0, silent), l.Notice(1, silent)}}).Deliver(c.Short, 0)
}

func FuzzDecode(f *testing.F) {
	l, d := sample(f)
	b := l.Batches[2]
	_, bulk := bulkOf(f, 5, 1)
	gateway, worker := l.Open(3, l.Client(cluster.Gateway, 0)), l.Worker(4)
	worker.Via = new(gateway.Frame().Session)
	for _, m := range []wire.Message{
		bulk, new(gateway.Bundle(worker.Frame(), worker.Frame())),
		d, &b.Body.Frames[0], &wire.Relay{Frames: b.Body.Frames}, &wire.Offers{Frames: b.Body.Frames}, &wire.Proposed{Body: codec.Append(nil, &b.Body)},
		&wire.Completion{Header: b.Header, Grants: make([]wire.Contested, 2)}, &wire.Echo{Shown: &b.Header},
		&wire.Named{Frames: make([]wire.FrameName, 2)}, &wire.FetchFrame{}, &wire.Copies{}, &wire.Lacks{Frames: make([]wire.Fingerprint, 2)}, &wire.Kept{}, &wire.Stamped{},
		&wire.Inquiry{Frames: []wire.Inquired{{Sends: []wire.LatestSend{{Name: []byte("a")}}}}}, &wire.Clearance{Frames: make([]wire.Cleared, 2)},
		&wire.Sightings{List: []wire.Sighting{{Accusation: []byte("a")}}}, &wire.Hurry{Op: 1},
		&wire.Abridged{Gaps: []wire.Gap{{Before: []byte{1}}}},
		&wire.FetchChanges{Kind: wire.NextPage, Prefix: []byte{1}}, &wire.Changes{Page: []byte{1}},
		&l.RoomNotices(true)[0], &wire.Status{Room: wire.Room{Short: true}},
		new(l.ViewChange(0, nil)), new(l.Notice(0, wire.Silent{})), &wire.Status{PreVote: &wire.Leader{}}, &wire.Fetched{Batches: [][]byte{{1}}},
	} {
		if _, err := wire.Decode(wire.Append(nil, m)); err != nil {
			f.Fatal(err)
		}
		f.Add(wire.Append(nil, m))
	}
	// Every other message, present or to come, as the shortest run of zeros that decodes.
	for tag := range byte(64) {
		for m := []byte{tag}; len(m) < 512; m = append(m, 0) {
			if _, err := wire.Decode(m); err == nil {
				f.Add(m)
				break
			}
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var m wire.Message
		var err error
		if codectest.Bounded(t, b, func() { m, err = wire.Decode(b) }); err != nil {
			return
		}
		if !bytes.Equal(wire.Append(nil, m), b) {
			t.Fatalf("%T has two encodings", m)
		}
		if d, ok := m.(*wire.Delivery); ok {
			_, _ = verify.Delivery(d)
			_ = verify.Certified(l.File, d)
		}
	})
}

func FuzzBody(f *testing.F) {
	l, _ := sample(f)
	for _, b := range l.Batches {
		f.Add(codec.Append(nil, &b.Body))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if body := new(wire.Body); codectest.Canonical(t, b, body) {
			_ = verify.Batch(l.File, &l.Batches[0].Header, body)
		}
	})
}

func FuzzOp(f *testing.F) {
	for _, op := range []wire.Op{
		lt.Acquire(1, lock.Shared, "a", "b"), lt.Release(1), lt.Commit(1, "a", ""), {Verb: wire.Evict}, {Verb: wire.RevokeUnchecked}, {Verb: wire.EvictClient},
		{Verb: wire.Revoke, Successors: make([]sig.PublicKey, 2)}, {Verb: wire.Cite}, {Verb: wire.Reserve},
		{Verb: wire.Look, Claims: lt.Acquire(1, lock.Shared, wire.OncePrefix+"a").Claims},
		{Verb: wire.Pin, Claims: lt.Acquire(1, lock.Exclusive, "a").Claims},
		{Verb: wire.Decide, Across: &wire.Across{Legs: wire.Legs{{Pin: wire.Ref{Shard: 1}, Writes: lt.Commit(1, "a").Writes}, {Pin: wire.Ref{Shard: 2}}}}},
	} {
		f.Add(lt.Encode(op))
	}
	get := lt.Encode(lt.Get(1, "a"))
	f.Add(binary.BigEndian.AppendUint16(get[:9:9], wire.MaxGet)) // a count with no records
	f.Add(get)
	f.Add(lt.Encode(lt.Add(1, 1, "a", "b")))
	f.Fuzz(func(t *testing.T, b []byte) {
		// The ledger reads every operation into the same Op.
		used := lt.Acquire(7, lock.Exclusive, "x", "y", "z")
		used.Writes = lt.Commit(7, "x", "y", "z").Writes
		if codectest.Canonical(t, b, new(wire.Op)) != codectest.Canonical(t, b, &used) {
			t.Fatal("the answer depends on the operation before")
		}
	})
}

func FuzzParsePart(f *testing.F) {
	_, d := sample(f)
	for _, p := range d.Parts {
		f.Add(p)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var p *wire.Part
		var err error
		if codectest.Bounded(t, b, func() { p, err = wire.ParsePart(b) }); err != nil {
			return
		}
		var w wire.PartWriter
		w.Begin()
		for _, it := range p.Items() {
			var packed wire.Packed
			switch hash := it.Entry.Hash(); {
			case it.Answer != 0:
				w.Outcome(it.Op, it.Answer)
			case it.Kind.Grants():
				it.Predecessor.Pack(&packed)
				w.Grant(&it.Entry, &hash, &packed, &it.Content)
			default:
				it.Pack(&packed)
				w.Entry(&packed, &hash)
			}
		}
		_, _ = verify.Delivery(&wire.Delivery{Parts: [][]byte{b}, Header: wire.Header{Root: p.Hash}})
		if again, hash := w.End(&p.Stamp); hash != p.Hash || !bytes.Equal(again.Bytes(), b) {
			t.Fatal("the part has two encodings")
		}
	})
}

func FuzzProof(f *testing.F) {
	l, d := sample(f)
	parts, err := verify.Delivery(d)
	if err != nil {
		f.Fatal(err)
	}
	first := l.Batches[2].Body.Frames[0].Opener()
	proof := wire.Proof{Cluster: l.File.ID, Entries: []wire.Shown{wire.Show(d, parts, 0, first), wire.Show(d, parts[1:], 0, first)}}
	proof.Entries[1].Content = wire.Content{Name: []byte("a"), HasValue: true, Value: []byte("value")}
	if _, err := verify.Proof(l.File, codec.Append(nil, &proof)); err != nil {
		f.Fatal(err)
	}
	f.Add(codec.Append(nil, &proof))
	f.Fuzz(func(t *testing.T, b []byte) {
		if codectest.Canonical(t, b, new(wire.Proof)) {
			_, _ = verify.Proof(l.File, b)
		}
	})
}

func TestHostilePartsCostInProportion(t *testing.T) {
	outcome := codec.Append(nil, &wire.Outcome{Op: 1, Answer: wire.Busy})
	entry := codec.Append(nil, &wire.Entry{Step: lock.Step{Kind: lock.Released}, After: lock.Summary{Next: 1}})
	for name, item := range map[string][]byte{"outcomes": outcome, "entries": entry, "both": append(entry, outcome...)} {
		b := append(codec.Append(nil, new(wire.Stamp)), bytes.Repeat(item, 1<<20/len(item))...)
		var err error
		n := codectest.Allocated(func() { _, err = wire.ParsePart(b) })
		if t.Logf("%s: %.1f times", name, float64(n)/float64(len(b))); err != nil || n > 16*len(b) {
			t.Errorf("%s: parsing %d bytes allocated %d: %v", name, len(b), n, err)
		}
	}
}

func TestManyPartsCostInProportion(t *testing.T) {
	b := wire.Append(nil, &wire.Delivery{Parts: make([][]byte, 1<<18)})
	codectest.Bounded(t, b, func() {
		if _, err := wire.Decode(b); err != nil {
			t.Error(err)
		}
	})
}
