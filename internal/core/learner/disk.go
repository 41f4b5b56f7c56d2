package learner

import (
	"fmt"

	"github.com/lockledger/lockledger/internal/core"
)

// A learner asks for no more of the log while this much waits for the disk.
const maxUnsaved = 16 << 20

// disk queues changes while the sync before them runs.
type disk struct {
	// index is how far the saved log is the ledger's own chain, and next how far it will be after the write under way.
	index, next uint64
	queue       []core.Change
	bytes       int
	writing     bool
	truncations int // ever queued
}

func (d *disk) idle() bool { return !d.writing && len(d.queue) == 0 }

// SaveVote queues a vote for the disk.
func (l *Learner) SaveVote(vote []byte) { l.save(core.Change{Vote: vote}) }

func (l *Learner) save(c core.Change) {
	if l.KeepsNoLog {
		return
	}
	d := &l.disk
	d.queue, d.bytes = append(d.queue, c), d.bytes+len(c.Batch)
	if c.Truncate {
		d.index, d.next, d.truncations = min(d.index, c.Index), min(d.next, c.Index), d.truncations+1
	}
}

func (l *Learner) flush() {
	d := &l.disk
	if d.writing || len(d.queue) == 0 {
		return
	}
	changes := d.queue
	d.queue, d.bytes, d.writing, d.next = nil, 0, true, l.Ledger.Tip().Index
	var err error
	l.env.Go(func() { err = l.Store.Write(changes) }, func() {
		if err != nil {
			l.env.Fail(fmt.Errorf("writing the log: %w", err))
			return
		}
		d.index, d.writing = d.next, false
		l.flush()
	})
}
