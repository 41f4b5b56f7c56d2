package audit_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

// One reply takes 100 ms, and the witnesses say different things of that time.
func TestOnlyWhatAMajorityOfWitnessesVouchForIsCharged(t *testing.T) {
	const stall = 30 * time.Millisecond
	for name, c := range map[string]struct {
		witnesses int
		say       func(r *wire.Ready)
		padded    bool
		charged   float64
	}{
		"all were ready":                  {charged: 100},
		"two were away":                   {2, func(r *wire.Ready) { r.Away = stall }, false, 100},
		"three were away":                 {3, func(r *wire.Ready) { r.Away = stall }, false, 70},
		"four were away, perhaps in turn": {4, func(r *wire.Ready) { r.Away = stall }, false, 40},
		"all slept before and after":      {5, func(r *wire.Ready) { r.Blind = stall }, false, 40},
		"three say nothing":               {3, func(r *wire.Ready) { *r = wire.Ready{} }, false, 0},
		"three have restarted":            {3, func(r *wire.Ready) { r.Clock -= time.Hour + time.Second }, false, 0},
		"all had much work":               {5, func(r *wire.Ready) { r.Work = stall }, false, 40},
		"the leader made that work up":    {5, func(r *wire.Ready) { r.Work = stall }, true, 100},
	} {
		s := newScene(t)
		s.after(1000)
		s.client.next.Laps = []wire.Lap{{At: s.clock()}}
		frames := []wire.Frame{s.ask(lock.Shared, "x")}
		if c.padded {
			frames = append(frames, frames[0])
		}
		stamped := s.after(50, frames...)
		s.client.hears(50)
		s.client.next.Laps = []wire.Lap{{At: s.clock()}}
		s.after(1, s.client.frame())
		s.ready = func(n int, index uint64) wire.Ready {
			r := wire.Ready{Clock: time.Hour + time.Duration(s.cut[index]-s.cut[1])}
			if n < c.witnesses && index >= stamped {
				c.say(&r)
			}
			return r
		}
		if s.report(t, audit.Terms{}); len(s.listed) != 1 || s.listed[0].ProviderMS != 100 || s.listed[0].ChargedMS != c.charged {
			t.Errorf("%s: want %v ms charged, got %+v", name, c.charged, s.listed)
		}
	}
}
