package follow

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// timeline gives crossings one batch every 100 ms. The moment is 10 s after its start.
type timeline struct {
	crossings
	batch uint64
	now   time.Duration // by right clocks
	epoch wire.Epoch
	// settings has one witness give its clock's.
	settings bool
}

const timelineStart = int64(1000 * time.Hour)

func newTimeline() *timeline {
	return &timeline{crossings: crossings{moment: timelineStart + int64(10*time.Second)}}
}

// run goes on until a time, with dates that are off by at least early and at most late.
func (l *timeline) run(until, early, late time.Duration, busy bool) {
	for l.now < until {
		l.batch, l.now = l.batch+1, l.now+100*time.Millisecond
		when, seen := span{timelineStart + int64(l.now+early), timelineStart + int64(l.now+late)}, sighting{epoch: l.epoch}
		if l.settings {
			seen.times = clocks{0: wire.WithSetting(when.latest, l.now)}
		}
		l.add(l.batch, when, seen, busy)
	}
}

const lastBeforeTheMoment = 99

func TestALogThatOnlyMayReachTheMomentIsRefused(t *testing.T) {
	l := newTimeline()
	l.run(2*time.Second, 0, 0, true)
	l.run(5*time.Second, 0, time.Hour, false)
	if cut, err := l.cut(); err == nil {
		t.Errorf("a log that ends 5 s early is cut at batch %d", cut)
	}
	l.run(12*time.Second, 0, time.Hour, false)
	if cut, err := l.cut(); err != nil || cut != 20 {
		t.Errorf("once it reaches the moment, it is cut at batch %d: %v", cut, err)
	}
}

func TestALaterDoubtCountsOnlyIfTheClocksLeaptTowardsTheMoment(t *testing.T) {
	l := newTimeline()
	l.run(13*time.Second, 0, 0, true)
	l.run(20*time.Second, -time.Hour, 0, true)
	if cut, err := l.cut(); err != nil || cut != lastBeforeTheMoment {
		t.Errorf("it is cut at batch %d: %v", cut, err)
	}

	l = newTimeline()
	l.run(time.Second, 0, 0, true)
	l.run(6*time.Second, 5*time.Second, 5*time.Second, true)
	l.run(20*time.Second, 0, 5*time.Second, true)
	if cut, err := l.cut(); err == nil {
		t.Errorf("clocks that leapt, and of which one is put right, cut it at batch %d", cut)
	}
}

func TestAnOutageIsNotTakenForClocksThatLeapBack(t *testing.T) {
	story := func(settings bool, epoch wire.Epoch) (l *timeline, wrong bool) {
		l = newTimeline()
		l.settings = settings
		l.run(7*time.Second, 6*time.Second, 6*time.Second, true)
		l.run(16*time.Second, 0, 0, true)
		l.now, l.epoch = l.now+6*time.Second, epoch
		l.run(25*time.Second, 0, 0, true)
		cut, err := l.cut()
		return l, err == nil && cut < lastBeforeTheMoment
	}
	if _, wrong := story(true, 0); wrong {
		t.Error("the clocks' settings are not heeded")
	}
	if _, wrong := story(false, 1); wrong {
		t.Error("a new epoch is not heeded")
	}
	l, wrong := story(false, 0)
	if l.guess == "" {
		t.Error("it does not say that it guesses")
	}
	knownbug.Shows(t, "until-takes-an-outage-for-a-step", wrong, "log of rules 1 is cut where clocks that were 6 s ahead passed the moment")
}

func TestAWhileOfWrongClocksCountsOnlyIfItHasWrites(t *testing.T) {
	for _, busy := range []bool{false, true} {
		l := newTimeline()
		l.run(8*time.Second, 0, 0, true)
		l.run(12*time.Second, 5*time.Second, 5*time.Second, busy)
		l.run(20*time.Second, 0, 0, true)
		if p, err := l.place(nil); busy != (err != nil) || !busy && (p.before != 80 || p.ambiguous != nil) {
			t.Errorf("with writes %v, it is cut at %+v: %v", busy, p, err)
		}
	}
}

// Only another shard's log may still show the while.
func TestAnExactTimeNeedsNoWhileInItsOwnShard(t *testing.T) {
	c := crossings{moment: 1002}
	for n := range int64(4) {
		c.add(uint64(n+1), between(1000+n, 1000+n), sighting{}, true)
	}
	if p, err := c.place(nil); err != nil || p.before != 2 || !p.exact {
		t.Errorf("%+v, %v", p, err)
	}
}
