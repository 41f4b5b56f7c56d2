package dashboard

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
)

func TestAnOldAnswerIsNotCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetches := 0
		c := newCached(t.Context(), time.Second, func(context.Context) (int, error) {
			time.Sleep(time.Duration(fetches) * time.Second)
			fetches++
			return fetches, nil
		})
		if a := c.ask()(); !a.Current() || a.Value != 1 {
			t.Errorf("the first answer is %+v", a)
		}
		time.Sleep(time.Hour)
		if a := c.ask()(); a.Current() {
			t.Errorf("an hour later, %+v is current", a)
		}
		if time.Sleep(time.Second); !c.ask()().Current() {
			t.Error("the new answer is not current")
		}
		time.Sleep(time.Hour)
	})
}

func TestAShelfGivesOnlyAnUnwatchedPlaceAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		contexts := map[string]context.Context{}
		s := newShelf(t.Context(), 2, func(key string) fetch[string] {
			return func(ctx context.Context) (string, error) { contexts[key] = ctx; return key, nil }
		})
		s.ask("a")()
		s.ask("b")()
		if a := s.ask("c")(); a.Err == nil {
			t.Errorf("a third gets %+v", a)
		}
		time.Sleep(inView + 1)
		s.ask("a")()
		if a := s.ask("c")(); a.Value != "c" || contexts["a"].Err() != nil || contexts["b"].Err() == nil {
			t.Errorf("a third gets %+v, beside %v", a, contexts)
		}
		if time.Sleep(shelved + 1); contexts["a"].Err() == nil {
			t.Error("one that nobody asks for is kept")
		}
	})
}

func TestWaitsAreTimedWhileAQueueMoves(t *testing.T) {
	timer := &waitTimer{monitor: new(monitor)}
	for second, step := range []struct {
		holder  uint64
		waiters int
		want    int // seconds
	}{
		{1, 2, 0}, {1, 2, 1}, {2, 3, 2}, // ticket 3 has waited all along; 4 and 5 are new
		{3, 2, 1}, {4, 1, 2}, {5, 1, 0}, {5, 0, 0}, {5, 1, 0},
	} {
		l := listing.Lock{Name: []byte("a"), Holders: 1, Waiters: step.waiters, Tickets: []listing.Ticket{{Number: step.holder, Held: true}, {Number: step.holder + 1}}}
		l.Tickets = l.Tickets[:min(2, l.Length())]
		at := time.Unix(int64(second), 0)
		all := timer.time(&listing.Locks{Locked: 1, Records: []listing.Lock{l}}, at, at)
		var got time.Duration
		for _, q := range all.LongWaits {
			got = q.Waited
		}
		stalled := second == 7 // ticket 5 has outlasted a waiter
		if got != time.Duration(step.want)*time.Second || (len(all.LongWaits) == 1) != (got > 0 || stalled) {
			t.Errorf("at second %d the wait is %v, and %d are long", second, got, len(all.LongWaits))
		}
	}
}

// Each listing comes from the freshest witness, and one that nobody has asked may have missed an earlier waiter.
func TestAStallDoesNotShrinkWhenAnotherWitnessAnswers(t *testing.T) {
	timer := &waitTimer{monitor: new(monitor)}
	for second, step := range []struct {
		holder       uint64
		waiters      int
		listed, want int // seconds
	}{
		{1, 1, 4, 4}, {1, 1, 0, 5}, {1, 0, 0, 0}, {1, 1, 1, 7}, {1, 1, 9, 9},
		{2, 1, 0, 0}, {2, 1, 1, 1}, // the queue has moved
		{3, 0, 0, 0}, {3, 0, 0, 0}, {3, 1, 0, 0}, // a lock that nobody wants is no stall
	} {
		l := listing.Lock{Name: []byte("a"), Holders: 1, Waiters: step.waiters, Stalled: time.Duration(step.listed) * time.Second}
		l.Tickets = []listing.Ticket{{Number: step.holder, Held: true}, {Number: uint64(10 + second)}}[:l.Length()]
		at := time.Unix(int64(second), 0)
		var got time.Duration
		for _, q := range timer.time(&listing.Locks{Locked: 1, Records: []listing.Lock{l}}, at, at).LongWaits {
			got = q.Stalled
		}
		if got != time.Duration(step.want)*time.Second {
			t.Errorf("at second %d the queue has stood still for %v", second, got)
		}
	}
}

func TestAListThatMayHideAWaitSaysSo(t *testing.T) {
	for waiters, want := range []bool{false, true} {
		last := listing.Lock{Holders: 1, Waiters: waiters}
		all := (&waitTimer{monitor: new(monitor)}).time(&listing.Locks{Locked: 2, Records: []listing.Lock{last}}, time.Time{}, time.Time{})
		if all.Crowded != want {
			t.Errorf("with %d waiting in the last queue listed, Crowded is %v", waiters, all.Crowded)
		}
	}
}

func TestReportsDoNotPushAProofOutOfSight(t *testing.T) {
	proof := &evidence.Verdict{Kind: evidence.KindProof, Deposes: true}
	p := listPieces(append(slices.Repeat([]*evidence.Verdict{{Kind: evidence.KindReport}}, 100), proof))
	if p.Shown[len(p.Shown)-1].Verdict != proof || len(p.Shown)+len(p.Folded)+p.Unlisted != 101 {
		t.Errorf("%d are shown, %d folded and %d unlisted", len(p.Shown), len(p.Folded), p.Unlisted)
	}
}
