package follow

import (
	"maps"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tells a jump in which the witnesses' clocks were set from one in which they ran on, as in an outage.

type cause uint8

const (
	notSet cause = iota // or not shown to be, by times that would show it
	wasSet
	untold  // by times without settings
	unknown // the settings moved by another amount, as in a reboot or with a step during an outage
)

// sighting has an epoch, and those witnesses' times in it that give their clocks' settings and are close to a date.
type sighting struct {
	epoch wire.Epoch
	times clocks
}

// sightings returns one for each batch. A witness's time for a later batch stands in for one that is missing.
func sightings(c *checked) []sighting {
	all, _ := c.clocks()
	seen, later := make([]sighting, len(all)), clocks{}
	for i := len(all) - 1; i >= 0; i-- {
		h, date := &c.Batches[i].Header, c.spans[i].latest
		later = later.around(date)
		for n, t := range all[i].around(date) {
			if _, known := wire.Stepped(t, t); known && wire.ClockSettings.In(h.Rules) {
				later[n] = t
			}
		}
		seen[i] = sighting{h.Epoch, later}
	}
	return seen
}

func (s *sighting) add(next sighting) {
	if s.epoch = next.epoch; s.times == nil {
		s.times = clocks{}
	}
	maps.Copy(s.times, next.times)
}

// explain goes by most of the clocks that were close to the dates on both sides of a jump.
// Without settings only a new epoch shows an outage, since a step of the clocks replaces no leader.
func (s *sighting) explain(j *jump, after sighting) cause {
	if len(after.times) == 0 && len(s.times) == 0 && s.epoch == after.epoch {
		return untold
	}
	var both, moved, fit int
	for n, t := range after.times {
		before, ok := s.times[n]
		if !ok {
			continue
		}
		both++
		if stepped, _ := wire.Stepped(before, t); stepped {
			moved++
		}
		if wire.SteppedBy(before, t, time.Duration(j.to-j.from), time.Duration(jumpSlack)) {
			fit++
		}
	}
	if 2*fit > both {
		return wasSet
	} else if 2*moved > both {
		return unknown
	}
	return notSet
}
