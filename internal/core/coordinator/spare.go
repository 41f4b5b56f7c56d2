package coordinator

import (
	"slices"
	"time"
)

// spare is set while the witnesses have enough other coordinators for the shard.
type spare struct {
	resting  bool
	needed   bool          // by a change of the cluster file
	uncalled time.Duration // when it last had no reason to follow
}

func (c *Coordinator) startSpare() {
	c.spare = spare{resting: slices.Index(c.File.Succession(c.Shard), c.me) >= c.File.Followers(), uncalled: c.env.Now()}
}

// MustFollow says whether the coordinator has to keep up with the shard even if it is a spare.
func (c *Coordinator) MustFollow(needed bool) { c.spare.needed = needed }

// rests reports whether to leave the log alone. It takes f+1 witnesses' word,
// since the others are of use only if they reach that many.
func (c *Coordinator) rests() bool {
	heard, excused := 0, 0
	for i := range c.witnesses {
		if w := &c.witnesses[i]; c.up(w) {
			if heard++; w.Spare {
				excused++
			}
		}
	}
	s, was := &c.spare, c.spare.resting
	switch {
	case s.needed, c.elected != 0 && c.elected == c.promised:
		s.resting = false
	case excused >= c.shard.Quorum():
		s.resting, s.uncalled = true, c.now
	case heard < c.shard.Quorum():
		s.uncalled = c.now
	case c.now-s.uncalled > callAfter:
		s.resting = false
	}
	if s.resting && !was {
		c.env.Log().Info("no longer following: enough others do")
	} else if was && !s.resting {
		c.env.Log().Info("following: too few others do", "from", c.Ledger.Tip().Index)
	}
	return s.resting
}
