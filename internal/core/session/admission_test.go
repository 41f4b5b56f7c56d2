package session

import (
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// 1,000 reads wait, and 100 leave in each round of 60 ms.
func TestWhichCallsASaturatedSessionAdmits(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		time, failing time.Duration
		elsewhere     int64 // unsent requests that the process has gained besides
		resumed       bool  // an outage has left the 1,000
		stalled, want bool
	}{
		"no call has failed":          {time: 250 * ms, want: true},
		"more hurried ones have":      {time: 500 * ms, failing: 250 * ms, want: true},
		"others like it have":         {time: 250 * ms, failing: 250 * ms},
		"it has even less time":       {time: 8 * ms, failing: 250 * ms},
		"it has time enough":          {time: 2000 * ms, failing: 2000 * ms, want: true},
		"the process has many unsent": {time: 2000 * ms, elsewhere: manyUnsent},
		"an outage has left those":    {time: 2000 * ms, elsewhere: manyUnsent - 10, resumed: true, want: true},
		"its wait is short even then": {time: time.Minute, elsewhere: manyUnsent, want: true},
		"the cluster does not answer": {time: 250 * ms, elsewhere: manyUnsent, stalled: true, want: true},
		"it was refusing by then":     {time: 250 * ms, failing: 250 * ms, stalled: true},
	} {
		s := waiting(cluster.Generate(1, 3, 1, 1))
		o := &s.outbox
		o.pacer.Finished(0, 60*ms)
		for range 1000 {
			s.Submit(&Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}})
		}
		o.door.fullSince.Store(int64(s.now + ms))
		if s.now += 600 * ms; c.resumed {
			o.door.backlog = 1000
		}
		if o.window, o.saturated, s.open = (window{size: 100}), true, [2]int{100, 1}; c.failing != 0 {
			o.shedding = shedding{s.now + shedsFor, c.failing}
		}
		s.Unsent.Store(c.elsewhere)
		s.stalled.Store(c.stalled)
		s.stepDoor()
		for _, mode := range []lock.Mode{lock.Shared, lock.Exclusive} {
			if _, admitted := s.Admit(new(OpOf(lt.Acquire(0, mode, "a"))), s.now, s.now+c.time); admitted != c.want {
				t.Errorf("%s: a call for a lock that is %v is admitted: %v", name, mode, admitted)
			}
		}
		s.open[writes] = 0
		s.stepDoor()
		if _, admitted := s.Admit(new(OpOf(lt.Acquire(0, lock.Exclusive, "a"))), s.now, s.now+c.time); !admitted {
			t.Errorf("%s: reads keep the only write out", name)
		}
		if reported := s.timing.next.Expired == 2; reported == c.want {
			t.Errorf("%s: an audit hears of %d refusals", name, s.timing.next.Expired)
		}
		s.Close(func() {})
		if s.stepDoor(); s.Unsent.Load() != c.elsewhere {
			t.Errorf("%s: a closed session still counts as having requests unsent", name)
		}
	}
}

func TestOnlyACallThatHadSomeTimeStartsRefusals(t *testing.T) {
	for had, want := range map[time.Duration]bool{8 * time.Millisecond: false, 250 * time.Millisecond: true} {
		s := waiting(cluster.Generate(1, 3, 1, 1))
		s.now += time.Second
		r := &Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}}
		s.Submit(r)
		s.dateCalls()
		s.outbox.door.fullSince.Store(1)
		s.now += had
		s.outbox.silence.answered = s.now
		if s.Release(r); s.sheds() != want {
			t.Errorf("a call has given up unsent after %v, and the session refuses others: %v", had, s.sheds())
		}
	}
}

func TestRefusalsEndInAnOutageUnlessVeryManyHavePiledUp(t *testing.T) {
	for unsent, want := range map[int64]bool{manyUnsent: false, manyUnsent + 1: true} {
		s := waiting(cluster.Generate(1, 3, 1, 1))
		s.goOnShedding()
		s.Unsent.Store(unsent)
		s.stalled.Store(true)
		for range 10 {
			s.now += shedsFor / 10
			s.shed()
		}
		if s.sheds() != want {
			t.Errorf("with %d unsent, the session goes on refusing: %v", unsent, s.sheds())
		}
	}
}
