package coordinator

import "time"

// A gateway relays each bundle to every witness as it sends it here, so a batch leaves bundles out. They would be most of what the leader sends.
// That is a guess. A witness that then lacks one asks for the batch, and gets whole batches for a while.

// That while doubles from the first length to the second, as long as the witness asks again at once.
const leastWhole, mostWhole = 100 * time.Millisecond, 10 * time.Second

// whole is the time in which a witness is sent bundles.
type whole struct{ until, lasts time.Duration }

// lacked is told that the witness has asked for a batch.
func (w *whole) lacked(now, round time.Duration) {
	switch {
	case now < w.until:
		return // that batch left before
	case now < w.until+2*round+leastWhole/4:
		w.lasts = min(max(2*w.lasts, leastWhole), mostWhole)
	default:
		w.lasts = leastWhole
	}
	w.until = now + w.lasts
}

// relayedTo returns the witnesses that are taken to have every bundle, as bits.
func (c *Coordinator) relayedTo() (have uint16) {
	for n := range c.witnesses {
		if c.now >= c.term.names.whole[n].until {
			have |= 1 << n
		}
	}
	return have
}
