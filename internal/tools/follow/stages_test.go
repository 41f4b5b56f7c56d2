package follow_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file has logs in which all clocks are wrong for a while. No log shows the true time then, so a restore refuses if it sees a step, and lists the true cut.

// stages is a log in which all clocks are off by so many seconds in turn, for 4 s each.
type stages struct {
	*timeline
	backups []uint64    // a batch early in each stage
	moments []time.Time // a true time later in it
	counts  []int       // by then
}

func newStages(t *testing.T, settings bool, offs ...int) *stages {
	s := &stages{timeline: newTimeline(t)}
	s.settings = settings
	for _, off := range offs {
		s.shift(time.Duration(off) * time.Second)
		s.run(500 * time.Millisecond)
		s.backups = append(s.backups, s.Ledger.Tip().Index)
		moment, x := s.run(1500 * time.Millisecond)
		s.moments, s.counts = append(s.moments, moment), append(s.counts, x)
		s.run(2 * time.Second)
	}
	return s
}

// about allows for the time between two batches, by which the size of a step is in doubt.
func about(sides []int, want int) bool {
	return slices.ContainsFunc(sides, func(got int) bool { return want-1 <= got && got <= want+1 })
}

func TestAMomentInAWhileOfWrongClocksGetsItsCutOrIsRefused(t *testing.T) {
	lengthy.Test(t)
	type offs = []int
	for name, c := range map[string]struct {
		offs           offs
		backup, moment int           // stages
		later          time.Duration // than that stage's true moment
		refused        bool          // even without settings
	}{
		"behind since before the backup":           {offs{0, -3, -3, -3, 0}, 1, 1, 0, false},
		"behind, and near the step that ends that": {offs{0, -3, -3, 0}, 1, 2, 0, false},
		"behind again after an old correction":     {offs{-3, 0, 0, -3, -3, -3, 0}, 3, 3, 0, false},
		"shown by clocks that were ahead earlier":  {offs{0, 8, 0, 0, 0}, 2, 1, 8 * time.Second, true},
		"passed before the clocks were set back":   {offs{0, 0, -5, -5}, 0, 1, 0, true},
		"right between two whiles behind":          {offs{0, -3, 0, 0, 0, -3, 0}, 2, 3, 0, false},
		"right before a lone step":                 {offs{0, 0, 0, 5}, 1, 1, 0, false},
	} {
		for _, settings := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				s := newStages(t, settings, c.offs...)
				s.backup = s.backups[c.backup]
				moment := s.moments[c.moment].Add(c.later)
				// Without settings, clocks that are put forward look like an outage.
				if settings || c.refused || !slices.IsSorted(c.offs[c.backup:]) {
					if sides, want := s.sides(t, moment), s.counts[c.moment]+int(c.later/tick); !about(sides, want) {
						t.Errorf("the cuts that are offered have %v writes, and none has %d", sides, want)
					}
				} else if got, err := s.until(t, moment); err != nil || got != s.datedBefore(t, moment) {
					t.Errorf("the cut has %d writes, and a history dates %d before the moment (%v)", got, s.datedBefore(t, moment), err)
				}
			})
		}
	}
}

// The size of each step is in doubt by a batch, and an error here is made of at most two.
func TestAWhileOfWrongClocksIsFoundFromAnyBackupAndBeforeAnyStep(t *testing.T) {
	lengthy.Test(t)
	type offs = []int
	for name, c := range map[string]struct {
		offs           offs
		backup, moment int // stages
	}{
		"ahead at the backup":                  {offs{0, 5, 5, 5, 0}, 1, 2},
		"put right in two steps":               {offs{0, -10, -10, -10, -10, -5, 0}, 1, 1},
		"behind again at the end":              {offs{0, -3, -3, 0, -3}, 0, 1},
		"behind twice, and again at the end":   {offs{0, -3, 0, 0, -3, -3, 0, -3}, 0, 4},
		"behind at the backup, and at the end": {offs{0, -3, -3, 0, -3}, 1, 1},
		"right after the while of the backup":  {offs{0, -3, 0}, 1, 2},
		"right between two whiles ahead":       {offs{0, 3, 3, 0, 0, 0, 3, 0}, 1, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStages(t, true, c.offs...)
			s.backup = s.backups[c.backup]
			if sides, want := s.sides(t, s.moments[c.moment]), s.counts[c.moment]; !about(sides, want-1) && !about(sides, want+1) {
				t.Errorf("the cuts that are offered have %v writes, and none has %d", sides, want)
			}
		})
	}
}

func TestATrueMomentAfterClocksWereSetBackInAStall(t *testing.T) {
	const d = 8 * time.Second
	l := newTimeline(t)
	l.settings = true
	l.run(2 * time.Second)
	l.wait(d)
	l.shift(-d)
	moment, want := l.run(2 * time.Second)
	l.run(d + 2*time.Second)
	l.shift(0)
	l.run(2 * time.Second)
	for _, moment := range []time.Time{moment.Add(-d), moment} {
		if sides := l.sides(t, moment); !about(sides, want) {
			t.Errorf("the cuts that are offered have %v writes, and none has %d", sides, want)
		}
	}
	if got, err := l.restore(t, follow.Target{Cut: l.cutAfter(want)}); err != nil || got != want {
		t.Errorf("the cut after write %d has %d (%v)", want, got, err)
	}
}

// cutAfter returns the cut that ends with the write that makes a count.
func (l *timeline) cutAfter(count int) feed.CutID {
	p := l.Batches[count+1].Position()
	return feed.CutID{Shards: []feed.Mark{feed.MarkOf(p.Index, p.Hash)}}
}

// The times have no settings, as under rules 1.
func TestAnOutageIsNotTakenForAStepOfTheClocks(t *testing.T) {
	const d = 6 * time.Second
	l := newTimeline(t)
	l.shift(d)
	l.begin()
	l.run(7 * time.Second)
	l.shift(0)
	moment, want := l.run(3 * time.Second)
	l.run(d)
	l.wait(d)
	l.run(3 * time.Second)
	if sides := l.sides(t, moment); !slices.Contains(sides, want) || !slices.Contains(sides, want-int(d/tick)) {
		t.Errorf("the cuts that are offered have %v writes, and the true one has %d", sides, want)
	}
}

func TestAMomentThatTheClocksSkippedIsRefused(t *testing.T) {
	s := newStages(t, true, 0, 5)
	if sides, step := s.sides(t, s.moments[1]), s.counts[0]+40; !slices.Contains(sides, step) || !about(sides, s.counts[1]) {
		t.Errorf("the cuts that are offered have %v writes, and the step came after %d", sides, step)
	}
}

func TestAMomentThatTheLogHasNotSurelyPassedIsRefused(t *testing.T) {
	l := newTimeline(t)
	moment, want := l.run(time.Second)
	if got, err := l.until(t, moment); err == nil {
		t.Errorf("a log that ends before the moment has a cut of %d writes", got)
	}
	moment = moment.Add(time.Minute)
	l.tellers, l.off[1] = []int{0, 1}, time.Hour
	l.run(time.Second)
	if got, err := l.until(t, moment); err == nil {
		t.Errorf("a log that only one clock takes past the moment has a cut of %d writes, and had %d before", got, want)
	}
}

func TestACutNeedsNoLogFromBeforeTheBackup(t *testing.T) {
	s := newStages(t, true, 0, 0, 0)
	s.backup = s.backups[1]
	logs := func(_ uint16, after uint64) (follow.Source, error) {
		if after < s.backup {
			return nil, errors.New("that log is damaged")
		}
		return s.stretches.After(after), nil
	}
	cut, err := follow.Reach(t.Context(), s.File, s.load(t), nil, logs, follow.Target{Until: s.moments[1]})
	if err != nil || cut.ID.String() != s.cutAfter(s.counts[1]).String() {
		t.Errorf("got %+v (%v), want the cut after %d writes", cut, err, s.counts[1])
	}
}
