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
	footprint   int64   // of the ledger, before the burst
	added       float64 // to its footprint, each byte fading as in usual
	seen        int64   // its footprint at the last step
}

func (g *growth) add(bytes int) {
	g.late += float64(bytes) / lately.Seconds()
	g.usual += float64(bytes) / usually.Seconds()
}

func (g *growth) advance(now time.Duration) {
	passed := float64(now - g.at)
	g.late, g.usual, g.at = g.late/(1+passed/float64(lately)), g.usual/(1+passed/float64(usually)), now
	g.added /= 1 + passed/float64(usually)
}

func (g *growth) bursts() bool { return g.late > max(2*g.usual, leastBurst) }

func (r *Replica) watchGrowth() {
	g, footprint := &r.growth, r.Ledger.Footprint()
	if g.advance(r.env.Now()); !g.bursts() {
		g.footprint = footprint
	}
	g.added, g.seen = g.added+float64(footprint-g.seen), footprint
}

// givesWay reports whether checkpoints and supplements wait for a burst to end. They stop waiting once room is short, a start would have much to replay,
// or the last checkpoint and the log since are twice the records.
// Records that the burst adds do not count, or an import would never be saved.
func (r *Replica) givesWay() bool {
	return r.growth.bursts() && !r.room.short && r.unsaved().tail < longestWait*r.CheckpointAfter && r.needed() < 2*r.growth.footprint
}

// outgrowsCheckpoints reports whether a quarter of the records have come within the last minute or so, as in an import.
// Supplements save each of them once, where every checkpoint would write them all again and free next to nothing. It leaves room on the disk for a burst.
func (r *Replica) outgrowsCheckpoints() bool {
	g := &r.growth
	return g.added > float64(g.seen/4) && r.supplements() && r.needed() < g.seen/2*3
}

// needed is the bytes of the last checkpoint and of the log since.
func (r *Replica) needed() int64 {
	_, size := r.Store.Checkpoint()
	return size + r.unsaved().logged
}
