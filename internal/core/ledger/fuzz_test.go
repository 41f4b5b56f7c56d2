package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec/codectest"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// FuzzLoader cannot demand the same bytes back, since a snapshot's records are
// in no fixed order. It demands that saving what was loaded loses nothing more.
func FuzzLoader(f *testing.F) {
	l := newLog(f)
	f.Add(slices.Concat(save(f, l.Ledger)...))
	l.Stamp(l.Worker(1).Frame(lt.Acquire(1, lock.Exclusive, "a", "b"), lt.Acquire(2, lock.Shared, "a"), lt.Acquire(3, lock.Exclusive, "a"), lt.Commit(1, "v")))
	f.Add(slices.Concat(save(f, l.Ledger)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		// The table's first pages are most of this.
		if n := codectest.Allocated(func() { _, _ = load(l.File, 0, [][]byte{b}) }); n > 8<<20+100*len(b) {
			t.Fatalf("loading %d bytes allocated %d", len(b), n)
		}
		var saved [2][]byte
		for i := range saved {
			loaded, err := load(l.File, 0, [][]byte{b})
			if err != nil && i == 0 {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			b = slices.Concat(save(t, loaded)...)
			saved[i] = b
		}
		if len(saved[0]) != len(saved[1]) {
			t.Fatalf("saved as %x, and then as %x", saved[0], saved[1])
		}
	})
}

// FuzzFrame gives the ledger any bytes that a worker could sign.
func FuzzFrame(f *testing.F) {
	f.Add(lt.Encode(lt.Acquire(1, lock.Exclusive, "a", "held"), lt.Release(1), lt.Acquire(2, lock.Exclusive, "b"), lt.Commit(2, "v")))
	f.Add(lt.Encode(lt.Commit(1, "stolen"), wire.Op{Verb: wire.Evict, Session: madeUp(1)}, wire.Op{Verb: wire.EvictClient}, wire.Op{Verb: wire.Revoke}))
	l := newLog(f)
	holder := l.Worker(1)
	l.Stamp(holder.Frame(lt.Acquire(1, lock.Exclusive, "held")))
	commit := holder.Raw(l.Now+1, lt.Encode(lt.Commit(1, "mine")))
	f.Fuzz(func(t *testing.T, ops []byte) {
		l := l.For(t)
		body := wire.Body{Frames: []wire.Frame{l.Worker(2).Raw(l.Now, ops), commit}}
		first := l.Append(body)
		first.Part(2)
		expect(t, first, holder, "written")
		if r, _ := l.Ledger.Record([]byte("held")); !bytes.Equal(r.Value, []byte("mine")) {
			t.Fatalf("the holder's record is %q", r.Value)
		}
		l.Undo()
		if l.Append(body).Header != first.Header {
			t.Fatal("the batch gives another root after its undo")
		}
		l.Undo()
	})
}
