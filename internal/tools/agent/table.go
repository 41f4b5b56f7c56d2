package agent

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// sweepGap is the least time between two sweeps of a table, each of which looks at all its calls.
const sweepGap = 5 * time.Millisecond

var epoch = time.Now()

// clock is never zero.
func clock() time.Duration { return time.Since(epoch) + 1 }

func timeOf(t time.Duration) time.Time { return epoch.Add(t - 1) }

// caller is where a table's calls come from: one stream, or all gRPC and JSON requests. Its methods are called under the table's mutex.
type caller interface {
	// admit may refuse a request before it counts as open.
	admit(*call) error
	// catchUp precedes admit for requests that have waited.
	catchUp()
	// charge counts the memory of those, while they wait.
	charge(bytes int)
	// left follows admit, once the request or its grant is over.
	left(*call)
	// mayRead refuses the answer of a request that has written nothing, if the caller has too many values already.
	mayRead(*call) error
	answer(c *call, a *stream.Answer, err error)
	// ended says that a grant is in the table no more.
	ended(grant *call, lost bool)
}

// table has one caller's calls and grants. An ordinary call has no goroutine, context or timer.
// The session notifies the table's desk when it can be finished, and one alarm serves all deadlines and holds.
type table struct {
	agent  *Agent
	caller caller
	desk   *desk
	guest  *guest // nil for a local caller

	mu        sync.Mutex
	calls     map[uint32]*call // those under way, and each grant as its Acquire
	line      line
	lost      []*call // grants whose locks have yet to go
	alarm     *time.Timer
	alarmAt   time.Duration // zero if it is not set
	closed    bool
	handOvers int // under way
	// The shards that requests have needed since a stamp last found them all idle, and the client of the last.
	needed shardSet
	client *lockledger.Client
}

func (t *table) init(a *Agent, from caller) {
	t.agent, t.caller, t.desk, t.calls = a, from, a.desks.next(), map[uint32]*call{}
}

// take begins a call whose number is free. It is answered exactly once, perhaps before take returns. The caller has the mutex.
func (t *table) take(c *call) {
	c.table = t
	if c.TimeoutMs != 0 {
		c.deadline = c.asked + time.Duration(c.TimeoutMs)*time.Millisecond
	}
	switch c.Kind {
	case stream.Stamp:
		c.answer(&stream.Answer{NowUs: uint64(time.Now().UnixMicro()), BehindMs: t.behindMs()}, nil)
	case stream.HandOver:
		c.beginHandOver()
	case stream.Renew:
		c.renew()
	case stream.Commit, stream.MarkDone, stream.MarkFailed, stream.Release:
		c.beginEnding()
	default:
		c.beginRequest()
	}
}

// behindMs tells a caller how long its requests wait here unsent. It cannot see that, since a slow answer may be a wait for a lock.
func (t *table) behindMs() uint32 {
	var longest time.Duration
	for shard := range t.needed.each() {
		longest = max(longest, unwaited.Behind(t.client, shard))
	}
	if longest == 0 {
		t.needed = 0
	}
	return uint32(min(milliseconds(longest), math.MaxUint32))
}

// setDue has the sweep come to a call at that time, or never if it is zero.
func (t *table) setDue(c *call, at time.Duration) {
	if c.due = at; at != 0 && (t.alarmAt == 0 || at < t.alarmAt) {
		t.setAlarm(at)
	}
}

func (t *table) setAlarm(at time.Duration) {
	if t.alarmAt = at; t.alarm == nil {
		t.alarm = time.AfterFunc(at-clock(), t.sweep)
	} else {
		t.alarm.Reset(at - clock())
	}
}

// rest takes back the alarm of a table that is empty. Thousands of callers with one call each would otherwise have it ring for nothing.
func (t *table) rest() {
	if len(t.calls)+len(t.lost) == 0 && t.alarmAt != 0 {
		t.alarm.Stop()
		t.alarmAt = 0
	}
}

// sweep deals with all that is due. The alarm is never put off when a call ends, so it often finds nothing.
func (t *table) sweep() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, next, silent := clock(), time.Duration(0), false
	isDue := func(c *call) bool {
		if c.due > now && (next == 0 || c.due < next) {
			next = c.due
		}
		return c.due != 0 && c.due <= now
	}
	for _, c := range t.calls {
		switch {
		case !isDue(c):
		case c.state == held:
			t.agent.room.lapsed.Add(1)
			c.lose(now)
			silent = silent || t.guest.silentFor(c.length/2) // a holder that lives renews every third
		case c.state == inLine:
			c.placeIsDue(now)
			isDue(c) // it may be due again
		default:
			c.detach()
		}
	}
	if silent { // or each of its waiters would in turn block a record for a whole hold
		t.giveUpRequests(errSilent)
	}
	t.lost = slices.DeleteFunc(t.lost, func(g *call) bool {
		due := isDue(g)
		if due {
			g.leave()
		}
		return due
	})
	if t.alarmAt = 0; next != 0 {
		t.setAlarm(max(next, now+sweepGap))
	}
}

// close is for a caller that has gone. Its grants last as promised, and its commits and releases go on. The caller has the mutex.
func (t *table) close() {
	t.closed = true
	t.giveUpRequests(context.Canceled)
	for _, c := range t.calls {
		if c.state == held {
			c.cutShort()
		}
	}
}

func (t *table) giveUpRequests(cause error) {
	for _, c := range t.calls {
		if c.state != held && !c.Kind.EndsGrant() {
			c.giveUp(cause)
		}
	}
}

// stop is for an agent that takes no more requests.
func (t *table) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.calls {
		switch {
		case c.state == held && t.agent.room.drained.Load():
			c.cutShort()
		case c.state == inLine && t.agent.room.turnsAway(c):
			c.giveUpPlace(errStopping)
		case c.state != held && !c.Kind.EndsGrant():
			c.detach() // its context then ends with the agent
		}
	}
}
