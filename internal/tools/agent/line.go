package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// A refusal has no proof, so to a caller that checks proofs it leaves a write's outcome unknown.
// This file has such a caller's requests wait for room instead, in a line for each stream.

var errLineFull = fmt.Errorf("%w: %d MiB of this caller's requests wait for room, or too many of all callers'", errFull, linkBytes>>20)

// line has a table's requests that have yet to be admitted, in the order of their arrival. It is under the table's mutex.
type line struct {
	waiting []*call        // those that have been given up stay until they are first
	bytes   int            // that they take
	reason  error          // for which the first waits
	named   map[string]int // how many of them name each record or id
	listed  bool           // among the agent's lines
}

// mayWait reports whether a request joins the line in place of this refusal.
func (c *call) mayWait(refusal error) bool {
	return errors.Is(refusal, errUnconfirmed) || errors.Is(refusal, errFull) && c.HasNonce() && !c.Has(stream.NoWait)
}

// mayPass reports whether a new request may be admitted ahead of the line. It may be a holder's, whose locks the line waits for.
// Those that name the same record keep their order, as do a batch's jobs.
func (c *call) mayPass() bool {
	l := &c.table.line
	if len(l.waiting) == 0 || c.Has(stream.NoWait) {
		return true
	}
	for name := range c.eachName {
		if l.named[name] > 0 {
			return false
		}
	}
	return c.Turn.Line == 0 && c.Kind != stream.Other
}

func (c *call) eachName(yield func(string) bool) {
	_ = !slices.ContainsFunc(c.Locks, func(l stream.Lock) bool { return !yield(l.Name) }) &&
		!slices.ContainsFunc(c.Changes, func(ch stream.Change) bool { return !yield(ch.Name) }) &&
		!slices.ContainsFunc(c.IDs, func(id stream.ID) bool { return !yield(id.Name) })
}

func (c *call) joinLine() {
	t := c.table
	// The lines take only half of what all streams may keep, since to pass that costs a stream.
	if links := &t.agent.links; t.line.bytes >= linkBytes || links.bytes.Load() >= links.limit/2 {
		c.answer(nil, errLineFull)
		return
	}
	if len(t.line.waiting) > 2*len(t.calls) {
		t.line.waiting = slices.DeleteFunc(t.line.waiting, func(c *call) bool { return c.state != inLine })
	}
	c.state, t.calls[c.Number] = inLine, c
	t.line.waiting, t.line.bytes = append(t.line.waiting, c), t.line.bytes+c.Bytes()
	t.caller.charge(c.Bytes())
	if t.line.named == nil {
		t.line.named = map[string]int{}
	}
	for name := range c.eachName {
		t.line.named[name]++
	}
	if t.setDue(c, c.deadline); c.deadline == 0 && c.Has(stream.OneTry) && t.guest != nil {
		t.setDue(c, clock()+t.guest.standing.patience)
	}
	if !t.line.listed {
		t.line.listed = true
		t.agent.lines.add(t)
	}
}

func (c *call) leaveLine() {
	t := c.table
	delete(t.calls, c.Number)
	c.state, c.due = fresh, 0
	t.line.bytes -= c.Bytes()
	t.caller.charge(-c.Bytes())
	for name := range c.eachName {
		if t.line.named[name]--; t.line.named[name] == 0 {
			delete(t.line.named, name)
		}
	}
}

// giveUpPlace ends a request that is in the line.
func (c *call) giveUpPlace(cause error) {
	c.leaveLine()
	if errors.Is(c.table.line.reason, errUnconfirmed) { // an outage, which the client too names beside the cause
		cause = fmt.Errorf("%w (%w)", errUnconfirmed, cause)
	}
	c.answer(nil, cause)
	c.Call = stream.Call{} // the line keeps the rest for a while
	c.table.agent.lines.wake()
}

// placeIsDue ends a request at its deadline. One that has none, and is to give up in an outage as the client does, ends only in that.
func (c *call) placeIsDue(now time.Duration) {
	switch t := c.table; {
	case c.deadline != 0:
		c.giveUpPlace(context.DeadlineExceeded)
	case errors.Is(t.line.reason, errUnconfirmed):
		c.giveUpPlace(errBlind)
	default:
		c.due = now + t.guest.standing.patience
	}
}

// callNext begins the requests that can now be admitted, and reports whether that has emptied the line.
func (t *table) callNext() (emptied bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.caller.catchUp()
	for l := &t.line; len(l.waiting) > 0; l.waiting[0], l.waiting = nil, l.waiting[1:] {
		c := l.waiting[0]
		if c.state != inLine {
			continue
		}
		err := c.enter()
		if c.mayWait(err) {
			l.reason = err
			return false
		}
		c.leaveLine()
		c.admitted(err)
	}
	t.line = line{}
	return true
}

// lines are the tables that have one. Room that one caller frees may be another's, so a single goroutine serves them all.
type lines struct {
	count   atomic.Int64
	changed chan struct{}

	mu     sync.Mutex
	tables []*table
}

func (ls *lines) add(t *table) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.tables = append(ls.tables, t)
	ls.count.Add(1)
	signal(ls.changed) // what it waits for may have come since it looked
}

// wake follows anything that may let a request in.
func (ls *lines) wake() {
	if ls.count.Load() > 0 {
		signal(ls.changed)
	}
}

func (ls *lines) serve(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-ls.changed:
		}
		began := clock()
		ls.mu.Lock()
		tables := ls.tables
		ls.tables = nil
		ls.mu.Unlock()
		left := slices.DeleteFunc(tables, (*table).callNext)
		ls.mu.Lock()
		ls.tables = append(left, ls.tables...)
		ls.count.Store(int64(len(ls.tables)))
		ls.mu.Unlock()
		time.Sleep(clock() - began) // so that thousands of lines take half a core at most
	}
}
