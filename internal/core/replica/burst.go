package replica

import "time"

// This file tells a burst from the usual load. A checkpoint's writes delay the log's syncs, and
// so every round, just when the busiest records need them shortest. See journal/checkpoints-in-a-burst.md.

const (
	// In a burst the log has lately grown over twice as fast as usual. A lasting peak becomes the usual load.
	lately, usually = 200 * time.Millisecond, time.Minute
	// Below this many bytes a second the log leaves the disk enough time, whatever is usual.
	leastBurst = 16 << 20
	// longestWait times Config.CheckpointAfter is the most log that is waited out: 768 MiB, or 10 million grants.
	longestWait = 24
)

// growth is how fast the log grows, in bytes a second, as two moving averages.
type growth struct {
	late, usual float64
	at          time.Duration
	footprint   int64 // of the ledger, before the burst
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

func (r *Replica) watchGrowth() {
	if r.growth.advance(r.env.Now()); !r.growth.bursts() {
		r.growth.footprint = r.Ledger.Footprint()
	}
}

// givesWay reports whether checkpoints and supplements wait for a burst to end. They stop waiting once a start would have much to replay,
// or the log is as large as the records, since a disk is sure to hold little more. Records that the burst adds do not count, or an import would never be saved.
func (r *Replica) givesWay() bool {
	b := r.unsaved()
	return r.growth.bursts() && b.tail < longestWait*r.CheckpointAfter && b.logged < r.growth.footprint
}
