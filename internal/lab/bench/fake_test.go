package bench

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
)

// flaw is the one thing that a fake service does wrong, on every tenth occasion.
type flaw int

const (
	flawless       flaw = iota
	ignoresLocks        // grants without waiting for the holders
	readsJumpQueue      // lets a read pass waiting writers
	servesOldValue      // gives a reader the version before the last
	dropsCommit         // acknowledges a commit and saves nothing
	savesHalf           // saves a commit's first write only, and calls the outcome unknown
	flipsByte           // damages the end of a value
	savesRefused        // saves a commit and says that it failed
	forgetsOnce         // grants under an id that was committed
	addsWrongly         // adds one too many
	losesAnswers        // honest: saves all or nothing, and calls the outcome unknown
	expiresHolders      // honest: takes a grant away and tells its holder
)

// fake is a lock service in memory.
type fake struct {
	flaw      flaw
	armed     atomic.Bool // off while loading
	occasions atomic.Int64
	delay     time.Duration // before each grant
	records   []fakeRecord
	joining   sync.Mutex // a request joins all its queues at once
	committed sync.Map
}

type fakeRecord struct {
	mu              sync.Mutex
	changed         sync.Cond
	queue           []*fakeTicket
	next, version   uint64
	value, previous []byte
}

type fakeTicket struct {
	record             *fakeRecord
	name               string
	exclusive, granted bool
	token, version     uint64
	value, write       []byte
}

type fakeGrant struct {
	*fake
	tickets []fakeTicket
	once    string
	lost    chan struct{}
}

func newFake(records int, f flaw) *fake {
	s := &fake{flaw: f, records: make([]fakeRecord, records+maxParts)}
	for i := range s.records {
		s.records[i].changed.L = &s.records[i].mu
	}
	return s
}

func (s *fake) service() Service {
	return Service{Open: func(context.Context) (Client, error) { return s, nil }}
}

func (s *fake) does(f flaw) bool {
	return s.flaw == f && s.armed.Load() && s.occasions.Add(1)%10 == 0
}

func (s *fake) Close() error { return nil }

func (s *fake) Acquire(_ context.Context, r Request) (Grant, error) {
	if r.Once != "" {
		if _, ok := s.committed.Load(r.Once); ok && !s.does(forgetsOnce) {
			return nil, lockledger.ErrAlreadyCommitted
		}
	}
	if s.armed.Load() {
		time.Sleep(s.delay)
	}
	g := &fakeGrant{fake: s, tickets: make([]fakeTicket, len(r.Names)), once: r.Once}
	g.join(r)
	ignore, jump := s.does(ignoresLocks), !r.Exclusive && s.does(readsJumpQueue)
	for i := range g.tickets {
		t := &g.tickets[i]
		t.record.mu.Lock()
		for !ignore && t.blocked(jump) {
			t.record.changed.Wait()
		}
		t.granted, t.version, t.value = true, t.record.version, t.record.value
		if !r.Exclusive && t.record.previous != nil && s.does(servesOldValue) {
			t.version, t.value = t.version-1, t.record.previous
		}
		t.record.mu.Unlock()
		if s.does(flipsByte) {
			t.value = bytes.Clone(t.value)
			t.value[len(t.value)-1] ^= 1
		}
	}
	if s.does(expiresHolders) {
		g.lost = make(chan struct{})
		close(g.lost)
		g.end(0)
	}
	return g, nil
}

func (g *fakeGrant) join(r Request) {
	if len(r.Names) > 1 {
		g.joining.Lock()
		defer g.joining.Unlock()
	}
	for i, name := range r.Names {
		record := &g.records[rankOf(name)]
		record.mu.Lock()
		record.next++
		g.tickets[i] = fakeTicket{record: record, name: name, exclusive: r.Exclusive, token: record.next}
		record.queue = append(record.queue, &g.tickets[i])
		record.mu.Unlock()
	}
}

func (t *fakeTicket) blocked(jump bool) bool {
	return slices.ContainsFunc(t.record.queue, func(other *fakeTicket) bool {
		ahead := other.granted || other.token < t.token && !jump
		return ahead && (t.exclusive || other.exclusive)
	})
}

func (g *fakeGrant) ticket(name string) *fakeTicket {
	for i := range g.tickets {
		if g.tickets[i].name == name {
			return &g.tickets[i]
		}
	}
	panic("not held: " + name)
}

func (g *fakeGrant) Value(name string) []byte       { return g.ticket(name).value }
func (g *fakeGrant) NextVersion(name string) uint64 { return g.Version(name) + 1 }
func (g *fakeGrant) Version(name string) uint64     { return g.ticket(name).version }
func (g *fakeGrant) Token(name string) uint64       { return g.ticket(name).token }
func (g *fakeGrant) Set(name string, value []byte)  { g.ticket(name).write = bytes.Clone(value) }
func (g *fakeGrant) Lost() <-chan struct{}          { return g.lost }

func (g *fakeGrant) Release(context.Context) error {
	g.end(0)
	return nil
}

func (g *fakeGrant) Commit(context.Context) error {
	saved, outcome := len(g.tickets), error(nil)
	switch {
	case g.lost != nil:
		return lockledger.ErrLost
	case g.does(dropsCommit):
		saved = 0
	case g.does(savesHalf):
		saved, outcome = 1, lockledger.ErrUnknownOutcome
	case g.does(savesRefused):
		outcome = lockledger.ErrUnavailable
	case g.does(losesAnswers):
		saved, outcome = saved*int(g.tickets[0].token%2), lockledger.ErrUnknownOutcome
	}
	if g.once != "" {
		g.committed.Store(g.once, true)
	}
	g.end(saved)
	if g.flaw != flawless && g.tickets[0].token%2 == 0 {
		time.Sleep(time.Millisecond) // the next holder runs before the writer hears
	}
	return outcome
}

// end saves the first few writes and leaves the queues.
func (g *fakeGrant) end(saved int) {
	for i := range g.tickets {
		t := &g.tickets[i]
		r := t.record
		r.mu.Lock()
		if i < saved && t.write != nil {
			r.version, r.value, r.previous = r.version+1, t.write, r.value
		}
		r.queue = slices.DeleteFunc(r.queue, func(other *fakeTicket) bool { return other == t })
		r.changed.Broadcast()
		r.mu.Unlock()
	}
}
