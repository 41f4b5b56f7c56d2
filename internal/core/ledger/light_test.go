package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The reference has no light tickets. Undoing, listing and saving each make some firm, at times that no other node shares.
func TestNoResultShowsWhichTicketsAreLight(t *testing.T) {
	eachWorld(t, *seeds/2, func(w *world) {
		w.Ledger.NumberLightFrom(math.MaxUint32 - 20)
		for n := range 250 {
			w.reads = n >= 60
			w.step()
			open, released := w.Ledger.Light()
			w.seen["light"] += open
			w.seen["light release"] += released
			switch w.rand.IntN(30) {
			case 0, 1, 2:
				w.undo(1 + w.rand.IntN(6))
			case 3:
				w.Ledger.QueueAll()
			case 4:
				loaded, err := load(w.File, 0, save(w.t, w.Ledger))
				if err != nil {
					w.t.Fatal(err)
				}
				w.compareState(loaded)
			}
		}
		other := ledger.New(w.File, 0)
		if w.replay(other); other.Accounts() != w.Ledger.Accounts() || !slices.Equal(other.SessionBytes(), w.Ledger.SessionBytes()) {
			w.t.Fatal("a ledger that only replayed the log has other accounts or sessions")
		}
	}, "light", "light release", "undone", "expired")
}

func TestALightTicketOutlastsItsNote(t *testing.T) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	holder, reader, writer := l.Worker(1), l.Worker(2), l.Worker(3)
	stampRead(l, holder, lt.Acquire(1, lock.Exclusive, "held"), lt.Commit(1, "value"))
	stampRead(l, holder, lt.Acquire(2, lock.Shared, "held"))
	if open, _ := l.Ledger.Light(); open != 1 {
		t.Fatalf("%d light tickets, want 1", open)
	}
	const records = 2000
	for n := uint64(0); n < ledger.LightRoom+2*records; {
		var takes, ends []wire.Op
		for i := range records {
			if n++; n <= records {
				takes, ends = append(takes, lt.Acquire(n, lock.Exclusive, fmt.Sprint(i))), append(ends, lt.Commit(n, "value"))
			} else {
				takes, ends = append(takes, lt.Acquire(n, lock.Shared, fmt.Sprint(i))), append(ends, lt.Release(n))
			}
		}
		stampRead(l, reader, takes...)
		stampRead(l, reader, ends...)
	}
	if got := l.Stamp(writer.Frame(lt.Acquire(1, lock.Exclusive, "held"))).Part(3).Items()[0].Kind; got != lock.Queued {
		t.Fatalf("a writer's ticket is %v while the reader holds", got)
	}
	if got := l.Stamp(holder.Frame(lt.Release(2))).Part(3).Items()[0].Kind; got != lock.Granted {
		t.Fatalf("it is %v after the release", got)
	}
}

// reading returns a log in which session 1 has request 2, a light ticket on "a".
func reading(t *testing.T) (*lt.Log, *lt.Client) {
	l := lt.New(t, cluster.Generate(1, 3, 1, 1))
	reader := l.Worker(1)
	stampRead(l, reader, lt.Acquire(1, lock.Exclusive, "a"), lt.Commit(1, "value"))
	stampRead(l, reader, lt.Acquire(2, lock.Shared, "a"))
	return l, reader
}

func TestALightTicketOutlastsARefusedCommit(t *testing.T) {
	l, reader := reading(t)
	stampRead(l, reader, lt.Commit(2, "forbidden"))
	if got := l.Stamp(l.Worker(2).Frame(lt.Acquire(1, lock.Exclusive, "a"))).Part(2).Items()[0].Kind; got != lock.Queued {
		t.Fatalf("a writer's ticket is %v while the reader holds", got)
	}
}

func TestAShareLacksALightTicketsLaterRelease(t *testing.T) {
	for _, share := range []wire.Share{{N: 1, Of: 2}, {N: 1, Of: 3}, {N: 2, Of: 3}, {N: 1, Of: 5}, {N: 2, Of: 5}, {N: 3, Of: 5}, {N: 4, Of: 5}} {
		var saved [2][]byte
		for i := range saved {
			l, reader := reading(t)
			s := l.Ledger.SnapshotOf(share)
			if i == 1 {
				stampRead(l, reader, lt.Release(2))
			}
			chunks, last, err := s.Next()
			if err != nil || !last {
				t.Fatal(last, err)
			}
			saved[i] = slices.Concat(chunks...)
		}
		if !slices.Equal(saved[0], saved[1]) {
			t.Errorf("a later release changed share %+v", share)
		}
	}
}
