package election

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const logEnd = 10_000

// witness is a View, with an Election among three coordinators. The first leads.
type witness struct {
	*Election
	now     time.Duration
	leading int
	revoked []int
}

func (w *witness) Now() time.Duration    { return w.now }
func (w *witness) Tip() wire.Position    { return wire.Position{Epoch: 1, Index: logEnd} }
func (w *witness) Leader() sig.PublicKey { return w.file.Coordinators[w.leading].Key }
func (w *witness) Revoked(key sig.PublicKey) bool {
	return slices.Contains(w.revoked, w.file.Coordinator(key))
}

func newWitness(shards int) *witness {
	w := &witness{now: time.Hour}
	w.Election = New(cluster.Generate(1, 3, 3, shards).File, 0, w)
	w.pass(0)
	return w
}

func (w *witness) offer(n int, behind uint64) {
	w.Hear(n, wire.Offer{Boot: 1, Tip: wire.Position{Epoch: 1, Index: logEnd - behind}})
}

// pass moves time on, and hears that all are up to date.
func (w *witness) pass(d time.Duration) {
	w.now += d
	for n := range w.candidates {
		w.offer(n, 0)
	}
}

func TestWhoIsChosen(t *testing.T) {
	for name, c := range map[string]struct {
		stage     func(*witness)
		complaint bool
		failures  int
		want      int
	}{
		"the leader stays":                {stage: func(w *witness) { w.leading = 2 }, want: 2},
		"the next after a complaint":      {stage: func(*witness) {}, complaint: true, want: 1},
		"not one that is behind":          {stage: func(w *witness) { w.offer(1, readyWithin+1) }, complaint: true, want: 2},
		"not a revoked one":               {stage: func(w *witness) { w.revoked = []int{0, 1} }, want: 2},
		"not one that failed":             {stage: func(w *witness) { w.leading = 1; w.Blame(1); w.leading = 0 }, complaint: true, want: 2},
		"a laggard before a cheat":        {stage: func(w *witness) { w.Convict(0); w.Convict(1); w.offer(2, logEnd) }, want: 2},
		"a cheat if no other answers":     {stage: func(w *witness) { w.Convict(1); w.Lose(0); w.Lose(2) }, want: 1},
		"a cheat once the leader is idle": {stage: func(w *witness) { w.Convict(1); w.Lose(2) }, complaint: true, failures: 2, want: 1},
		"nobody if all are silent":        {stage: func(w *witness) { w.now += UpFor }, want: -1},
	} {
		w, got := newWitness(1), -1
		c.stage(w)
		if leader := w.Choose(c.complaint, c.failures); leader != nil {
			got = w.file.Coordinator(leader.Key)
		}
		if got != c.want {
			t.Errorf("%s: chose %d, want %d", name, got, c.want)
		}
	}
}

func TestAShardMovesBackOnceItsOwnCoordinatorHasRested(t *testing.T) {
	w := newWitness(3)
	w.leading = w.home()
	w.Blame(1)
	w.leading = w.succession[1]
	if w.pass(moveBackAfter); w.Misplaced() {
		t.Error("it moves back too soon")
	}
	if w.pass(time.Second); !w.Misplaced() || w.file.Coordinator(w.Choose(false, 0).Key) != w.home() {
		t.Error("it does not move back")
	}
}

func TestTheLastCoordinatorGetsALongerReprieveEachTime(t *testing.T) {
	w := newWitness(1)
	if w.Convict(0); !w.Deposes(0) {
		t.Error("a cheat stays while an honest one answers")
	}
	w.Convict(1)
	w.Lose(2)
	for _, want := range []time.Duration{reprieve, 2 * reprieve, 4 * reprieve} {
		if w.Deposes(want) || !w.Deposes(want+1) {
			t.Errorf("the reprieve is not %v", want)
		}
		w.EndEpoch(want, true)
	}
}

func TestBriefEpochsSlowTheNextChange(t *testing.T) {
	w := newWitness(1)
	for range 20 {
		w.EndEpoch(0, false)
	}
	slowed := w.Shortest()
	if w.EndEpoch(2*brief, false); slowed != brief/2 || w.Shortest() != 0 {
		t.Errorf("an epoch lasts %v after brief ones, and %v after a long one", slowed, w.Shortest())
	}
}

func TestALeaderThatIsBehindIsAwaitedOnlyIfNoOtherIsAhead(t *testing.T) {
	w := newWitness(1)
	if w.offer(0, 5); w.LeaderCatchesUp(0, w.Tip(), 0) {
		t.Error("it waits though another has the log")
	}
	w.Lose(1)
	w.Lose(2)
	late := catchUpLimit + time.Second
	if !w.LeaderCatchesUp(0, w.Tip(), 0) || w.LeaderCatchesUp(late, w.Tip(), 0) || !w.LeaderCatchesUp(late, w.Tip(), 2*slowCopy) {
		t.Error("the wait does not follow the shard's size")
	}
}

func TestASpareIsCalledWhenAFollowerIsLost(t *testing.T) {
	w := newWitness(3)
	w.leading = w.home()
	last := w.succession[2]
	if w.ChooseSpares(); !w.Candidate(last).Spare {
		t.Fatal("the third coordinator follows")
	}
	w.Lose(w.succession[1])
	if w.ChooseSpares(); w.Candidate(last).Spare {
		t.Error("it still rests")
	}
}

func TestAFollowerThatIsBackKeepsOnlyAnUnreadySpareAtRest(t *testing.T) {
	for name, c := range map[string]struct {
		since       time.Duration
		spareBehind uint64
		rests       bool
	}{
		"the spare would have to copy the shard": {time.Second, logEnd, true},
		"it is ready":                            {time.Second, 0, false},
		"the follower stays behind":              {calledFor, logEnd, false},
	} {
		w := newWitness(3)
		back, last := w.succession[1], w.succession[2]
		w.Lose(back)
		w.ChooseSpares()
		for end := w.now + c.since; w.now <= end; w.now += UpFor / 2 {
			w.offer(w.home(), 0)
			w.offer(back, logEnd)
			w.offer(last, c.spareBehind)
			w.ChooseSpares()
		}
		if w.Candidate(last).Spare != c.rests {
			t.Errorf("%s: it rests: %v", name, !c.rests)
		}
	}
}

func TestACheatMakesWayHoweverOftenTheOtherHasFailed(t *testing.T) {
	w := newWitness(1)
	fail := func() {
		w.leading = 1
		w.Blame(1)
		w.leading = 0
	}
	w.revoked = []int{2}
	for range 10 {
		fail()
	}
	if w.Convict(0); !w.Misplaced() {
		t.Fatal("failures from before the conviction keep the cheat in the lead")
	}
	for _, seconds := range []int{2, 4, 8, 16, 32, 60, 60} {
		fail()
		w.Convict(0) // the same news again
		if w.pass(time.Duration(seconds) * time.Second); w.Misplaced() {
			t.Errorf("one that keeps failing is tried within %d s", seconds)
		}
		if w.pass(1); !w.Misplaced() {
			t.Errorf("the cheat leads for over %d s", seconds)
		}
	}
	w.leading = 1
	w.Blame(1)
	w.EndEpoch(time.Hour, false)
	w.leading = 0
	if w.pass(reprieve + 1); !w.Misplaced() {
		t.Error("an hour in the lead does not make up for earlier failures")
	}
}

func TestABootNumberOfZeroEscapesNoBlame(t *testing.T) {
	w := newWitness(2)
	w.Hear(0, wire.Offer{Tip: w.Tip()})
	w.Blame(1)
	w.leading = 1
	if w.pass(2 * time.Second); w.Misplaced() {
		t.Error("the shard moves back to a coordinator that has just failed")
	}
}
