package ledger

import (
	"slices"

	"github.com/lockledger/lockledger/internal/lock"
	"github.com/lockledger/lockledger/internal/sig"
	"github.com/lockledger/lockledger/internal/wire"
)

// Records are spread over lanes, which share nothing, so that several cores can
// take a batch's steps. Which lane has a record differs from node to node, and
// nothing in a batch's result depends on it.
const lanes = 8

// lane holds some of the records, with their queues.
type lane struct {
	l      *Ledger
	table  table
	queues []queue // queues[0] stays empty
	idle   []uint32
	sweep  slot
	saved  chunks // what the snapshot has taken from this lane

	// The batch under way.
	undo    *laneUndo
	running []task
	entries []entry
	encoder wire.Encoder
	warm    []uint64

	// The operations' side, on cache lines of its own because both run at once.
	_     [64]byte
	tasks []task
	read  int // entries that have gone to their parts
	_     [64]byte
}

// queue is a record's open tickets.
type queue = lock.Queue[owner]

// claim is one open ticket.
type claim = lock.Place[owner]

type owner struct {
	request *request
	slot    slot
	weight  uint32 // what its grant will add to the session's parts, while it waits
	lane    uint8
}

// task is a step that an operation has asked for on one record.
type task struct {
	kind  lock.Kind // Queued to draw a ticket, Granted to wake waiters, or how to close
	wake  bool      // after closing, which saves most releases a second task
	claim *claim
	bytes []byte // the name to draw on, or the value to write
	hash  uint64
	sent  int64
	first uint64 // ticket, should the record be new
	made  int    // entries
}

// entry is a step that has been taken.
type entry struct {
	wire.Encoded
	kind      lock.Kind
	request   *request
	session   *session
	weight    int // change to the session's backlog
	contested *wire.Contested
}

func (l *Ledger) laneOf(name []byte) (*lane, uint64) {
	hash := l.hash(name)
	return &l.lanes[hash%lanes], hash
}

func (l *Ledger) record(c *claim) *record { return l.lanes[c.Owner.lane].table.at(c.Owner.slot) }

// run takes the queued steps in order.
func (n *lane) run() {
	for tasks := range slices.Chunk(n.running, 32) {
		n.warmUp(tasks)
		for i := range tasks {
			t, before := &tasks[i], len(n.entries)
			switch t.kind {
			case lock.Queued:
				n.draw(t)
			case lock.Granted:
				n.wake(n.table.at(t.claim.Owner.slot))
			default:
				n.close(t)
			}
			t.made = len(n.entries) - before
		}
	}
}

func (n *lane) warmUp(tasks []task) {
	n.warm = n.warm[:0]
	for i := range tasks {
		if tasks[i].kind == lock.Queued {
			n.warm = append(n.warm, tasks[i].hash)
		}
	}
	n.warm = n.table.guess(n.warm)
	for i := range tasks {
		if c := tasks[i].claim; tasks[i].kind != lock.Queued && c.Ticket != 0 {
			n.warm = append(n.warm, uint64(c.Owner.slot))
		}
	}
	n.table.warm(n.warm)
	for _, at := range n.warm {
		if !n.queues[n.table.at(slot(at)).queue].Empty() {
			n.table.warmth++
		}
	}
}

func (n *lane) draw(t *task) {
	c := t.claim
	c.Owner.slot = n.table.ensure(t.bytes, t.hash)
	r, undo := n.edit(c)
	predecessor := &undo.last
	if n.lapsed(r, n.l.age) {
		// A new chain, whose tickets are above any that the name ever had.
		n.undo.chains++
		n.replaceValue(r, undo, nil)
		r.last, r.head, predecessor = wire.Link{After: lock.Summary{Next: t.first}}, sig.Hash{}, &wire.Link{}
	}
	kind := n.queue(r).Join(&r.last.After, c, t.sent)
	if kind == lock.Queued {
		c.Owner.weight = r.valueLen
	}
	n.enter(r, kind, c, predecessor, int(c.Owner.weight))
}

func (n *lane) close(t *task) {
	c, weight := t.claim, 0
	r, undo := n.edit(c)
	if t.kind == lock.Written {
		n.replaceValue(r, undo, t.bytes)
		r.last.After.Write(wire.ValueHash(t.bytes))
	}
	if !r.last.After.Holds(c.Ticket) {
		weight = -int(c.Owner.weight)
	}
	n.queue(r).Leave(&r.last.After, c)
	n.enter(r, t.kind, c, nil, weight)
	if n.returnQueue(r); t.wake {
		n.wake(r)
	}
}

// wake grants all that the rules allow.
func (n *lane) wake(r *record) {
	q := &n.queues[r.queue]
	for c := q.Due(&r.last.After); c != nil; c = q.Due(&r.last.After) {
		_, undo := n.edit(c)
		q.Grant(&r.last.After)
		n.enter(r, lock.Granted, c, &undo.last, -int(c.Owner.weight))
	}
}

// edit must come before each step. It returns the record, whose summary the
// caller then changes, and what the record was.
func (n *lane) edit(c *claim) (*record, *stepUndo) {
	r := n.table.at(c.Owner.slot)
	if n.l.snapshot != nil {
		n.save(r)
	}
	j := n.undo
	j.steps = slices.Grow(j.steps, 1)[:len(j.steps)+1]
	u := &j.steps[len(j.steps)-1]
	u.claim, u.last, u.touched, u.replaced = c, r.last, r.touched, false
	return r, u
}

// replaceValue keeps the old value for the undo of step u.
func (n *lane) replaceValue(r *record, u *stepUndo, value []byte) {
	n.undo.values = append(n.undo.values, n.table.value(r)...)
	u.replaced, u.valueLen = true, r.valueLen
	n.table.setValue(r, value)
}

// enter makes the entry for a step that has changed r's summary.
func (n *lane) enter(r *record, kind lock.Kind, c *claim, predecessor *wire.Link, weight int) {
	request, e := c.Owner.request, &r.last
	e.Step = lock.Step{Kind: kind, Mode: c.Mode, Ticket: c.Ticket}
	e.Session, e.Op, e.Prev = request.session.stamp.Session, request.op, r.head
	made := entry{Encoded: n.encoder.Entry(e, n.table.name(r), predecessor, n.table.value(r)), kind: kind, request: request, session: request.session, weight: weight}
	if kind.Grants() && predecessor.After.Oldest != 0 {
		made.contested = &wire.Contested{Prev: e.Prev, Step: e.Step}
	}
	n.entries = append(n.entries, made)
	r.head, r.touched = made.Leaf, n.l.age
}

// queue returns r's queue, which it may have to be lent first.
func (n *lane) queue(r *record) *queue {
	if r.queue == 0 {
		if last := len(n.idle) - 1; last >= 0 {
			r.queue, n.idle = n.idle[last], n.idle[:last]
		} else {
			r.queue, n.queues = uint32(len(n.queues)), append(n.queues, queue{})
		}
	}
	return &n.queues[r.queue]
}

func (n *lane) returnQueue(r *record) {
	if r.queue != 0 && n.queues[r.queue].Empty() {
		n.idle, r.queue = append(n.idle, r.queue), 0
	}
}
