package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func limit(l *lt.Log, limits cluster.Limits) {
	l.File.Limits = func(uint16, uint64) cluster.Limits { return limits }
}

// dropped lists the sessions whose parts a batch has freed.
func dropped(r *ledger.Result) (ids []wire.SessionID) {
	for _, p := range r.Parts {
		if p.Dropped || saysFreed(p) {
			ids = append(ids, p.Session)
		}
	}
	return ids
}

func saysFreed(p ledger.Part) bool {
	part, _ := wire.ParsePart(p.Unacked[len(p.Unacked)-1].Bytes())
	return len(p.Unacked) == 1 && slices.ContainsFunc(part.Items(), func(it wire.Item) bool { return it.Op == wire.GuestOp && it.Answer == wire.Overloaded })
}

// The reference knows no limits, so here it only makes up the frames.
func TestLimitsActAlikeAfterUndoAndAfterLoading(t *testing.T) {
	lengthy.Test(t)
	actAlike(t, func(w *world) {
		limit(w.Log, cluster.Limits{Sessions: 12, Tickets: 20, Bytes: pick(w, []int{4 << 10, 32 << 10}), Unread: 12 << 10, Silence: time.Second / 2})
	}, "dropped")
}

func TestAllowancesActAlikeAfterUndoAndAfterLoading(t *testing.T) {
	lengthy.Test(t)
	actAlike(t, func(w *world) { w.allows = true })
}

func actAlike(t *testing.T, tighten func(*world), events ...string) {
	eachWorld(t, *seeds, func(w *world) {
		w.members, w.limited = w.members[:2], true
		tighten(w)
		accounts := map[uint64]string{}
		for range 400 {
			w.step()
			if accounts[w.Ledger.Tip().Index] = w.Ledger.Accounts(); w.oneIn(5) {
				w.undo(1 + w.rand.IntN(6))
			}
		}
		other := ledger.New(w.File, 0)
		for _, b := range w.Batches {
			result, err := other.Replay(&b.Header, &b.Body)
			if err != nil || !slices.Equal(dropped(result), dropped(b.Result)) {
				w.t.Fatalf("batch %d differs: %v", b.Header.Index, err)
			}
			if want, got := accounts[b.Header.Index], other.Accounts(); want != "" && got != want {
				w.t.Fatalf("after batch %d the accounts are\n%s, and were\n%s", b.Header.Index, got, want)
			}
			w.seen["dropped"] += len(dropped(result))
			if !w.oneIn(10) {
				continue
			}
			if other, err = load(w.File, 0, save(w.t, other)); err != nil {
				w.t.Fatal(err)
			}
		}
	}, append(events, "undone", "overloaded", "crowded")...)
}

func TestCertificatesThatComeLateMakeNoSessionSilent(t *testing.T) {
	l := newLog(t)
	limit(l, cluster.Limits{Sessions: 1, Tickets: 10, Bytes: 4000, Unread: 1 << 20, Silence: 3 * time.Second})
	c := l.Worker(1)
	stampRead(l, c, lt.Acquire(1, lock.Exclusive, "a"), lt.Commit(1, strings.Repeat("x", 3000)))
	var held []*wire.Settlement
	for range 6 {
		l.Now += int64(time.Second)
		held = append(held, l.Settle(l.Append(wire.Body{}).Position()))
	}
	l.Append(wire.Body{Frames: []wire.Frame{c.Frame(lt.Acquire(2, lock.Shared, "a"))}})
	for _, s := range held {
		if len(dropped(l.Append(wire.Body{Settles: s}).Result)) > 0 {
			t.Fatal("a session was dropped for silence, and no time has passed since its frame")
		}
	}
	if l.Age(4 * time.Second); !slices.ContainsFunc(l.Batches, func(b *lt.Batch) bool { return len(dropped(b.Result)) > 0 }) {
		t.Error("true silence has not freed the session's parts")
	}
}
