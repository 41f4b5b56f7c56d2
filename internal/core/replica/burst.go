package replica

import "time"

// This file tells a burst from the usual load. A checkpoint's writes delay the log's syncs, and
// so every round, just when the busiest records need them shortest. See journal/checkpoints-in-a-burst.md.

const (
	// In a burst the log has lately grown over twice as fast as usual. A lasting peak becomes the usual load.
	lately, usually = 200 * time.Millisecond, time.Minute
	// Below this many bytes a second the log leaves the disk enough time, whatever is usual.
	leastBurst = 16 << 20
	// longestWait times Config.CheckpointAfter is the most log that is waited out: 512 MiB, or 7 million grants.
	longestWait = 16
)

// growth is how fast the log grows, in bytes a second, as two moving averages.
type growth struct {
	late, usual float64
	at          time.Duration
}

func (g *growth) add(bytes int) {
	g.late += float64(bytes) / lately.Seconds()
	g.usual += float64(bytes) / usually.Seconds()
}

func (g *growth) advance(now time.Duration) {
	passed := float64(now - g.at)
	g.late, g.usual, g.at = g.late/(1+passed/float64(lately)), g.usual/(1+passed/float64(usually)), now
}

func (g *growth) bursts() bool { return g.late > max(2*g.usual, leastBurst) }

// givesWay reports whether checkpoints and supplements wait for a burst to end. They stop waiting once a start would have much
// to replay, or the log is a quarter longer than the last checkpoint. A disk is sure to hold little more.
func (r *Replica) givesWay() bool {
	if !r.growth.bursts() {
		return false
	}
	_, size := r.Store.Checkpoint()
	b := r.unsaved()
	return b.tail < longestWait*r.CheckpointAfter && b.logged < size+size/4
}
