package election

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const beat = 20 * time.Millisecond

// weigh hears each coordinator say that it is so late, until a trial is due or the limit has passed. It returns how long that took.
func (w *witness) weigh(limit time.Duration, late ...time.Duration) time.Duration {
	began := w.now
	for w.now-began < limit && !w.Misplaced() {
		w.now += beat
		for n := range w.candidates {
			w.Hear(n, wire.Offer{Boot: 1, Tip: w.Tip(), Answer: uint64(w.now - time.Microsecond), Late: late[n]})
		}
		w.Weigh(0)
	}
	return w.now - began
}

func TestWhichStandbyIsTried(t *testing.T) {
	const slow, sound = 5 * time.Millisecond, 100 * time.Microsecond
	for name, c := range map[string]struct {
		stage func(*witness)
		late  []time.Duration
		want  int // 0 for none
	}{
		"the first that is quick":     {late: []time.Duration{slow, slow, sound}, want: 2},
		"none that is nearly as slow": {late: []time.Duration{slow, slow / 3, slow / 3}},
		"none for a trifle":           {late: []time.Duration{sound, 0, 0}},
		"no convict":                  {stage: func(w *witness) { w.Convict(1) }, late: []time.Duration{slow, sound, slow}},
		"no revoked one":              {stage: func(w *witness) { w.revoked = []int{1} }, late: []time.Duration{slow, sound, slow}},
		"none that has just failed":   {stage: func(w *witness) { w.leading = 1; w.Blame(1); w.leading = 0 }, late: []time.Duration{slow, sound, slow}},
	} {
		w := newWitness(1)
		if c.stage != nil {
			c.stage(w)
		}
		w.weigh(5*time.Second, c.late...)
		if got := w.file.Coordinator(w.Choose(false, 0).Key); got != c.want || w.Misplaced() != (c.want != 0) {
			t.Errorf("%s: chose %d, want %d", name, got, c.want)
		}
	}
}

// The leader stays, as it does if a lying witness's pre-vote names it.
func TestTheRestDoublesWhileTrialsFollowEachOther(t *testing.T) {
	w := newWitness(1)
	trial := func() time.Duration {
		waited := w.weigh(2*longestRest, time.Second, 0, 0)
		w.EndEpoch(waited, false)
		return waited.Round(time.Minute) / time.Minute
	}
	var minutes []time.Duration
	for range 9 {
		minutes = append(minutes, trial())
	}
	w.weigh(3*longestRest, 0, 0, 0)
	minutes = append(minutes, trial(), trial())
	if want := []time.Duration{0, 1, 2, 4, 8, 16, 32, 64, 64, 0, 1}; !slices.Equal(minutes, want) {
		t.Errorf("waited %d minutes, want %d", minutes, want)
	}
}

func TestAShardGoesBackOnlyToACoordinatorWhoseHostHasMended(t *testing.T) {
	w := newWitness(2)
	w.EndEpoch(w.weigh(time.Minute, time.Second, 0, 0), false)
	w.leading = 1
	if w.weigh(2*firstRest, time.Second, 0, 0); w.Misplaced() {
		t.Error("it goes back to a slow host")
	}
	if w.weigh(2*time.Second, 0, 0, 0); !w.Misplaced() {
		t.Error("it does not go back")
	}
}
