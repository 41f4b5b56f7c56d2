package follow

import (
	"math"
	"time"
)

// spell is a run of full replies from one witness, and how long the reader waited for them.
type spell struct {
	bytes int
	took  time.Duration
}

// pace is how fast a witness gave log when the reader was last behind.
type pace struct {
	rate  float64
	until time.Time
}

// pace stands for ten times as long as it took to learn, which bounds what trying a poor witness costs.
func (s spell) pace(now time.Time) pace {
	return pace{float64(s.bytes) / max(s.took, 1).Seconds(), now.Add(10 * s.took)}
}

// choose moves a reader that stays behind to the fastest witness. One whose pace is unknown comes first.
// It is called only with a certified stretch in hand, so that witnesses with rival tails cannot undo each other's progress.
func (l *Log) choose(now time.Time) {
	if l.spell.took < askTimeout/3 {
		return
	}
	links, from := l.w.links, l.source
	links[from].pace = l.spell.pace(now)
	best := links[from].pace.rate
	for i := 1; i < len(links); i++ {
		n := (from + i) % len(links)
		rate := links[n].pace.rate
		if now.After(links[n].pace.until) {
			rate = math.Inf(1)
		}
		if rate > best {
			l.source, best = n, rate
		}
	}
	if l.source != from {
		l.larger, l.trial = 0, max(askTimeout, 2*l.spell.took)
	}
	l.spell = spell{}
}
