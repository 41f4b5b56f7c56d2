package replica

import "time"

// This file keeps the log out of the room that the next checkpoint needs. A node that took it could never again drop any log.
// See journal/room-for-a-checkpoint.md.

// room is the disk's, in bytes, as of the last step.
type room struct {
	next   int64 // the most that a checkpoint can take
	stored int64 // the log since the last one, with what the store adds to batches
	left   int64 // for more log
	short  bool  // the log has taken half of its room
}

func (r *Replica) measureRoom() {
	r.room = room{}
	if r.Gauge == nil || r.KeepsNoLog {
		return
	}
	fill := r.Gauge(r.Ledger.Footprint())
	if fill.Disk == 0 {
		return
	}
	_, last := r.Store.Checkpoint()
	next, stored, logged := r.Ledger.Footprint()+fill.Sessions, r.Store.LogBytes(), r.unsaved().logged
	taken := max(stored, logged) // since batches may still wait for the store
	left := fill.Disk - last - next - taken
	r.room = room{next: next, stored: stored, left: left, short: taken >= left && logged >= r.CheckpointAfter}
}

// ShortOfRoom reports whether the disk needs a checkpoint now, whatever else that delays.
func (r *Replica) ShortOfRoom() bool { return r.room.short }

// restsAfterRefusal reports whether a checkpoint that did not fit is not to be tried yet. It is once it fits again and the log is about to take that room.
func (r *Replica) restsAfterRefusal() bool {
	return r.env.Now() < r.retryAt && (!r.room.short || r.room.left < 0)
}

// pace shares out the room that was left when it ran short, in step with the rest of a checkpoint.
// Batches then wait often and briefly, and not once for all of it.
type pace struct {
	room                  // as it was then
	logged, written int64 // by then
}

// setPace starts the pace of the checkpoint under way, once room is short.
func (r *Replica) setPace(c *save) {
	if c.pace == nil && r.room.short {
		c.pace = &pace{r.room, r.logged, c.onDisk.bytes}
	}
}

// outpacesCheckpoint reports whether the log must wait for the checkpoint. One that waits
// for its commit holds nothing back, since only a later batch may show that its own is certified.
func (r *Replica) outpacesCheckpoint() bool {
	c := r.saving
	if c == nil || c.pace == nil || c.written && !c.busy {
		return false
	}
	p := c.pace
	progress := float64(c.onDisk.by(r.env.Now(), c.size)-p.written) / float64(max(p.next-p.written, 1))
	// With no room left, a little log still comes out of the segment that the disk keeps to spare, so that the shard goes on.
	// An eighth of the room is a head start, and a quarter is for the batches that come until the commit.
	allowed := float64(max(p.left, r.CheckpointAfter/4)) * (1 + 5*progress) / 8
	return float64(max(r.logged-p.logged, r.room.stored-p.stored)) > allowed
}

// progress is how much of a save the disk has taken, and in what time.
type progress struct {
	bytes int64
	took  time.Duration
	since time.Duration // when the last write began
}

// by estimates the bytes by now, of all that the disk has been given. So the log moves during a long write too.
func (p progress) by(now time.Duration, given int64) int64 {
	more := float64(p.bytes) * float64(now-p.since) / float64(max(p.took, 1))
	return p.bytes + int64(min(more, float64(given-p.bytes)))
}
