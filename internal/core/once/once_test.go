package once_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/once"
)

func TestAWatchCoversOnlyAnUnbrokenChainOfLooks(t *testing.T) {
	const s, m = time.Second, time.Minute
	for name, c := range map[string]struct {
		retention time.Duration
		looks     [][2]time.Duration // sent and certified
		ticket    time.Duration
		covered   bool
	}{
		"a prompt ticket":             {time.Hour, nil, 53 * s, true},
		"a late ticket":               {time.Hour, nil, 55 * s, false},
		"a look, then a long wait":    {time.Hour, [][2]time.Duration{{10 * s, 11 * s}}, 30 * m, true},
		"a look, then too long":       {time.Hour, [][2]time.Duration{{10 * s, 11 * s}}, 31 * m, false},
		"a late first look":           {time.Hour, [][2]time.Duration{{10 * s, 61 * s}}, 62 * s, false},
		"looks after a gap":           {time.Hour, [][2]time.Duration{{10 * s, 11 * s}, {40 * m, 40 * m}}, 40*m + s, false},
		"a slow look counts as early": {time.Hour, [][2]time.Duration{{10 * s, 11 * s}, {20 * s, 29 * m}}, 31 * m, false},
		"a short retention":           {s, [][2]time.Duration{{10 * s, 11 * s}, {60 * s, 61 * s}}, 110 * s, true},
	} {
		w := once.NewWatch(0, c.retention)
		for _, look := range c.looks {
			w.Unspent(look[0], look[1])
		}
		if fresh := once.NewWatch(w.Dated(), c.retention); fresh != w {
			t.Errorf("%s: a call made at %v has another watch", name, w.Dated())
		}
		if got := w.Covers(c.ticket); got != c.covered {
			t.Errorf("%s: covered is %v", name, got)
		}
	}
}

func TestALookBackReachesToTheCallHoweverLateItArrives(t *testing.T) {
	for _, now := range []time.Duration{55 * time.Second, 10 * time.Minute, 100 * time.Hour} {
		w := once.NewWatch(0, time.Hour)
		// The look may take 54 s, and the id is kept for 54 s beyond its retention. The client's clock may be a tenth slow.
		if got := w.Unseen(now); got/10*9 < now-time.Microsecond || got > 2*now {
			t.Errorf("after %v it reaches back %v", now, got)
		}
	}
}
