package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
)

// This file writes a checkpoint or a supplement, a little in each turn.

const (
	// usualRate is in bytes a second. Faster would take the disk from the log. It is
	// exceeded only while records queue up in memory, or by perLogged.
	usualRate = 64 << 20
	// copiedRate replaces it for a checkpoint that a peer waits for.
	copiedRate = 128 << 20
	// perLogged is the least bytes of a save for each byte of log meanwhile. So one ends before the log has grown by a quarter of its size.
	perLogged = 4
	// longestTail times Config.CheckpointAfter is the most log that may pass while a standby writes a checkpoint: 256 MiB, or three seconds of replay.
	longestTail = 8
	// mostPerStep is about how many bytes one turn of the core may encode.
	mostPerStep = 256 << 10
	// mostToKeepUp replaces that for a save that has fallen behind the log.
	mostToKeepUp = 3 << 20
	// A save rests this many times as long as its last write took. So a disk that slows down is left to the log.
	// See journal/stalls.md.
	restPerWrite = 3
	// longestRest is for a disk that has hung, and works again.
	longestRest = time.Second
	// A checkpoint that did not fit is tried again after this many times as long as it took, since it held batches back.
	restPerRefusal = 10
)

// save is a checkpoint or a supplement of the node's own, while it is written.
type save struct {
	snapshot *ledger.Snapshot
	writer   core.StateWriter // nil until the store has given one
	covers   backlog
	busy     bool
	written  bool
	asked    bool // a peer copies it
	due      time.Duration
	rested   time.Duration // when its rest ends
	size     int64         // so far
	onDisk   progress
	began    time.Duration
	pace     *pace // of the log beside a checkpoint, once room is short
}

func (c *save) abort() error {
	if c.writer != nil {
		c.writer.Abort()
	}
	return nil
}

// timeFor is how long so many bytes take at its rate.
func (c *save) timeFor(bytes int) time.Duration {
	if c.asked {
		return time.Duration(bytes) * time.Second / copiedRate
	}
	return time.Duration(bytes) * time.Second / usualRate
}

func (r *Replica) open(c *save, open func() (core.StateWriter, error)) {
	r.forSave(c, func() (err error) {
		c.writer, err = open()
		return err
	}, func() {})
}

// forSave is onDisk for a save. If the store can do without that, it ends in the next step.
func (r *Replica) forSave(c *save, work func() error, done func()) {
	var refusal error
	supplement := c == r.supplementing
	r.timedOnDisk(&c.busy, func() error {
		err := work()
		if errors.Is(err, core.ErrNoRoom) || supplement && errors.Is(err, core.ErrGone) {
			refusal, err = err, nil
		}
		return err
	}, func(took time.Duration) {
		if c.rested = r.env.Now() + min(restPerWrite*took, longestRest); refusal != nil {
			r.refused(c, refusal)
		}
		done()
	})
}

// refused gives up a save that the store would not take. The node goes on, since later batches may shrink the state, or the disk may grow.
func (r *Replica) refused(c *save, why error) {
	if now := r.env.Now(); c == r.saving {
		r.env.Log().Error("the checkpoint does not fit, so no log can be dropped; enlarge the disk", "err", why)
		r.retryAt = now + max(restPerRefusal*(now-c.began), longestRest)
	} else {
		c.covers = backlog{} // or it would be due again at once
	}
	r.abandon(c)
}

// abandon lets the ledger go on without a save, which may be nil. What it would have covered is then due again.
func (r *Replica) abandon(c *save) {
	if c != nil {
		c.snapshot.Abandon()
		r.addLog(c.covers)
		c.covers = backlog{}
	}
}

func (r *Replica) stepSave(c *save) {
	certified, abandoned := c.snapshot.Kept()
	queued, waits := int64(0), !c.asked && r.givesWay()
	if abandoned == nil {
		queued = int64(c.snapshot.Queued())
	}
	crowded := queued > r.mostQueued()/4
	// Records that change queue up, so only a short burst can be waited out. And no batch is held back for a supplement.
	if !c.written && (waits && crowded || c == r.supplementing && queued > r.mostQueued()) {
		r.abandon(c)
		abandoned = ledger.ErrAbandoned
	}
	switch {
	case c.busy:
	case abandoned != nil || r.refill != nil:
		r.abandon(c)
		r.end(c, c.abort, false)
	case c.written:
		if certified {
			r.commit(c)
		}
	case !waits && r.mayWrite(c, crowded || c.size < r.owed(c) || r.outpacesCheckpoint()):
		r.writeChunks(c)
	}
}

// owed is how much of a save should have been written by now. No supplement is written beside a checkpoint,
// so a start replays all the log since that began. It waits for the standby, but for no one witness.
func (r *Replica) owed(c *save) int64 {
	if c == r.saving && r.KeepsNoLog {
		return max(perLogged, r.StateSize()/(longestTail*r.CheckpointAfter)) * r.tail
	}
	return perLogged * r.tail
}

// mayWrite lets a save that is behind go without its rest. Only a witness's supplement may stay behind:
// a checkpoint bounds the log and peers wait for it, and a start waits for the standby.
func (r *Replica) mayWrite(c *save, behind bool) bool {
	now, needed := r.env.Now(), c == r.saving || r.KeepsNoLog
	return (behind || now >= c.due) && (now >= c.rested || needed && (behind || c.asked))
}

func (r *Replica) writeChunks(c *save) {
	// A little credit lets a core that is seldom idle, or steps seldom, keep the rate. What
	// had to be written before it was due leaves no debt.
	now := r.env.Now()
	c.due = min(max(c.due, now-c.timeFor(mostPerStep)), now)
	var chunks [][]byte
	goal, hurries := min(r.owed(c), c.size+mostToKeepUp), c == r.saving && r.outpacesCheckpoint()
	if hurries {
		goal = c.size + mostToKeepUp
	}
	for (c.due <= now || c.size < goal) && !c.written {
		next, last, err := c.snapshot.Next()
		if c.written = last; err != nil {
			return
		}
		for _, chunk := range next {
			c.size, c.due = c.size+int64(len(chunk)), c.due+c.timeFor(len(chunk))
		}
		chunks = append(chunks, next...)
	}
	c.onDisk.since = now
	r.forSave(c, func() error {
		if w, is := c.writer.(core.CheckpointWriter); is && hurries {
			w.Hurry()
		}
		for _, chunk := range chunks {
			if err := c.writer.Write(chunk); err != nil {
				return err
			}
		}
		return nil
	}, func() {
		c.onDisk.bytes, c.onDisk.took = c.size, c.onDisk.took+r.env.Now()-now
		c.snapshot.Reuse(chunks)
		r.wrote()
	})
}

func (r *Replica) commit(c *save) {
	if commit := r.owner.Commit(c.writer, c.snapshot.Position.Index); commit != nil {
		r.end(c, commit, true)
	}
}

func (r *Replica) end(c *save, how func() error, commits bool) {
	c.snapshot.Abandon()
	c.covers = backlog{}
	r.forSave(c, how, func() {
		// The owner's commit may have aborted it after all.
		index, _ := r.Store.Checkpoint()
		if c == r.saving {
			r.saving = nil
		} else {
			index, r.supplementing, r.lastSupplement = r.Store.Supplemented().Index, nil, c.size
		}
		if commits && index == c.snapshot.Position.Index {
			c.snapshot.Stored()
		}
		r.wrote()
	})
}

func (r *Replica) wrote() {
	if r.Wrote != nil {
		r.Wrote()
	}
}

// onDisk runs work with *busy set. A disk that fails stops the node.
func (r *Replica) onDisk(busy *bool, work func() error, done func()) {
	r.timedOnDisk(busy, work, func(time.Duration) { done() })
}

// timedOnDisk also says how long the work took, without the wait for the ledger.
func (r *Replica) timedOnDisk(busy *bool, work func() error, done func(took time.Duration)) {
	var err error
	*busy = true
	began := r.env.Now()
	r.prompt().Go(func() { err = work() }, func() {
		took := r.env.Now() - began
		r.WhenIdle(func() {
			if err != nil {
				r.env.Fail(fmt.Errorf("checkpoint: %w", err))
				return
			}
			*busy = false
			done(took)
		})
	})
}
