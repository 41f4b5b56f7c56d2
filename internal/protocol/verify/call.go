package verify

import (
	"errors"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file works out what an agent's proof says about a call. Nothing else that the agent says counts. See docs/checks.md.

// ErrNotThisCall refuses a certified entry.
var ErrNotThisCall = errors.New("it shows an entry of another request, or one that the call did not ask for")

// Unproved is the answer of a proof that is true, but does not show how the call has ended.
const Unproved wire.Answer = 0

// Call is what a worker has asked of an agent, and what it has been shown.
type Call struct {
	// Op is an Acquire, Try, Get, Peek or Apply with a nonce, in any number of shards. Its Job is what it asks about its ids with.
	wire.Op

	// Tickets has one for each claim.
	Tickets []Ticket
	// Result is what an Apply's plan gives for the granted values.
	Result job.Result
	// Sight is what a Peek has found, and Sighted proves it.
	Sight   wire.Sight
	Sighted Seen
	// About has the ids of which an answer is about one.
	About []wire.Claim

	legs   []leg // ascending by shard
	echoes []echo
	shown  wire.Answer     // what Check has returned
	room   *wire.Clippings // for its one proof, or nil
}

var glances = sync.Pool{New: func() any { return &Call{room: new(wire.Clippings)} }}

// Glance is Check for an operation of which little needs keeping, and makes almost no garbage. If the answer is Done,
// it first shows the checked call to keep, which may hold on to nothing but the bytes of the proof.
func Glance(op *wire.Op, t *Trust, proof []byte, keep func(*Call)) (wire.Answer, error) {
	c := glances.Get().(*Call) //nolint:forcetypeassert // New makes them
	defer glances.Put(c)
	*c = Call{Op: *op, Tickets: c.Tickets[:0], echoes: c.echoes[:0], room: c.room}
	answer, err := c.Check(t, proof)
	if err == nil && answer == wire.Done {
		keep(c)
	}
	return answer, err
}

// Ticket has the entries that have granted and closed a claim. Each is unset until it has been shown.
type Ticket struct{ Grant, End Seen }

// Seen is a certified item.
type Seen struct {
	*wire.Leaf
	Place *wire.Place
}

// State is the record as a grant found it.
func (s Seen) State() job.State {
	found := s.Shows()
	return job.State{Version: found.Version, HasValue: s.HasValue, Value: s.Value, Unwritten: job.Unwritten(found.Floor)}
}

func (s Seen) ref() wire.Ref {
	return wire.Ref{Shard: s.Place.Header.Shard, Session: s.Place.Stamp.Session, Op: s.Op}
}

// leg is the call's request in one shard.
type leg struct {
	shard  uint16
	claims []int // their places in the call
	echo   *echo
	// hasMemo is set if the echo's tag has the job's memo. Otherwise the agent chose the memo that the log compared with a used id's.
	hasMemo bool
}

type echo struct {
	request wire.Ref
	answer  wire.Answer
	tag     wire.Tag
	place   *wire.Place
}

// Check returns what a proof shows: Done, Unproved or a refusal. Done means that all is granted, that a Get's values are of one moment,
// and that an Apply has written its Result. After a Behind, the same proof may be checked again. After any other error the agent has lied.
func (c *Call) Check(t *Trust, proof []byte) (_ wire.Answer, err error) {
	c.shown, err = c.check(t, proof)
	return c.shown, err
}

func (c *Call) check(t *Trust, proof []byte) (wire.Answer, error) {
	if c.Verb == wire.Peek {
		return c.checkPeek(t, proof)
	} else if err := c.take(t, proof); err != nil {
		return Unproved, err
	}
	for i, id := range c.Claims[:wire.IDs(c.Claims)] {
		if grant := c.Tickets[i].Grant; grant.Leaf != nil && grant.Shows().Version > 0 {
			c.About = []wire.Claim{id}
			return wire.ReadMemo(grant.Value).RepeatOfKind(c.Job), nil
		}
	}
	switch {
	case !c.granted():
		return c.refusal(t.Now[0]), nil
	case c.Verb == wire.Get && c.Spans():
		return c.judgeJob(nil), nil
	case c.Verb != wire.Apply:
		return wire.Done, nil
	}
	c.Result.Run(c.Plan, func(i int) job.State { return c.Tickets[i].Grant.State() })
	switch {
	case c.Result.Bytes() > wire.MaxRequest:
		return wire.TooLarge, nil
	case c.Result.Verdict != job.Done && len(c.Result.Writes) == 0:
		return wire.Done, nil // the values show that it had nothing to write
	}
	answer := c.judgeJob(c.Result.Writes)
	if answer == wire.Done && c.Job == wire.CallOff && c.Plan.Memo == wire.Unclear {
		c.About = c.Claims
		return wire.TooOld, nil
	}
	return answer, nil
}

// judgeJob says whether a granted Get or Apply has ended with these writes. Across shards, one that only
// reads some record must have held all its locks at one moment, or that value need not go with the others.
// A refusal rests on one record's value alone, so it needs no such moment.
func (c *Call) judgeJob(writes []wire.Write) wire.Answer {
	nonce := c.Nonce
	if c.Spans() {
		nonce = nonce.Moment(len(c.Tickets), func(i int) *wire.Certificate { return &c.Tickets[i].Grant.Place.Certificate })
	}
	if !c.Saved(writes) {
		return c.commitRefusal(nonce, writes)
	}
	for n := range c.legs {
		if c.Spans() && len(writes) < len(c.Claims) && !c.Result.Verdict.Refused() && !c.heldUntil(&c.legs[n], nonce, writes) {
			return Unproved
		}
	}
	return wire.Done
}

// heldUntil reports whether a leg has ended by a commit with a nonce, and so kept its locks until that was known.
func (c *Call) heldUntil(l *leg, nonce wire.Nonce, writes []wire.Write) bool {
	e := c.commitEcho(l, nonce, l.share(writes))
	return e != nil && e.answer == 0
}

// CheckCommit is Check for the commit of a granted Acquire or Try, which has a new nonce. Done means that every shard
// has saved its share of the writes, and that each record which was only read was still held when that nonce was drawn.
func (c *Call) CheckCommit(t *Trust, proof []byte, nonce wire.Nonce, writes []wire.Write) (wire.Answer, error) {
	if err := c.take(t, proof); err != nil {
		return Unproved, err
	} else if !c.Saved(writes) {
		return c.commitRefusal(nonce, writes), nil
	}
	for n := range c.legs {
		// Its entries alone could be those of a commit that the agent made early, and the record may have changed since.
		if l := &c.legs[n]; len(l.share(writes)) < len(l.claims) && !c.heldUntil(l, nonce, writes) {
			return Unproved, nil
		}
	}
	return wire.Done, nil
}

// Spans reports whether a call that has been checked is in several shards.
func (c *Call) Spans() bool { return len(c.legs) > 1 }

// Places yields the part that has echoed each shard's request.
func (c *Call) Places(yield func(*wire.Place) bool) {
	for _, l := range c.legs {
		if l.echo != nil && !yield(l.echo.place) {
			return
		}
	}
}

func (c *Call) granted() bool {
	return !slices.ContainsFunc(c.Tickets, func(t Ticket) bool { return t.Grant.Leaf == nil })
}

// Saved reports whether each ticket has been shown to end with its write, or with none if it has none.
func (c *Call) Saved(writes []wire.Write) bool {
	for i, t := range c.Tickets {
		var write *wire.Write
		if len(writes) > 0 && int(writes[0].Claim) == i {
			write, writes = &writes[0], writes[1:]
		}
		if t.End.Leaf == nil {
			return false
		} else if found := t.Grant.Shows(); !Ends(&t.End.Entry, c.Claims[i].Name, write, max(found.Version, found.Floor)+1) {
			return false
		}
	}
	return true
}

// leaves checks a proof, keeps its echoes, and returns the rest.
func (c *Call) leaves(t *Trust, proof []byte) (entries []Seen, _ error) {
	room := c.room
	if room == nil {
		room = new(wire.Clippings)
	}
	*room = (*room)[:0]
	clippings, err := t.clippings(proof, room)
	if err != nil {
		return nil, err
	}
	for i := range clippings {
		for n := range clippings[i].Leaves {
			if s := (Seen{&clippings[i].Leaves[n], &clippings[i].Place}); s.Answer == wire.Echoed {
				c.echoes = append(c.echoes, echo{s.ref(), s.Echo().Answer, s.Echo().Tag, s.Place})
			} else {
				entries = append(entries, s)
			}
		}
	}
	return entries, nil
}

// take checks a proof, and gives each of its items its place in the call.
func (c *Call) take(t *Trust, proof []byte) error {
	entries, err := c.leaves(t, proof)
	if err != nil {
		return err
	}
	if len(c.Tickets) == 0 {
		c.Tickets = append(c.Tickets, make([]Ticket, len(c.Claims))...)
		c.split(t.Now[0])
		c.findRequests()
	}
	for _, s := range entries {
		if err := c.takeEntry(s); err != nil {
			return &EntryError{s.Item, err}
		}
	}
	return nil
}

func (c *Call) split(f *cluster.File) {
	for i, claim := range c.Claims {
		shard := f.ShardOf(claim.Name)
		n, found := slices.BinarySearchFunc(c.legs, shard, func(l leg, shard uint16) int { return int(l.shard) - int(shard) })
		if !found {
			c.legs = slices.Insert(c.legs, n, leg{shard: shard})
		}
		c.legs[n].claims = append(c.legs[n].claims, i)
	}
}

// findRequests gives each leg the echo of the call's nonce with just that shard's claims. An Apply may have run as an Acquire and a commit.
func (c *Call) findRequests() {
	for n := range c.legs {
		l := &c.legs[n]
		if !c.Spans() {
			l.echo = c.echoOf(l.shard, &c.Op)
			l.hasMemo = l.echo != nil && c.Verb == wire.Apply
		}
		if l.echo == nil && c.Job != wire.CallOff && !c.InTurn() { // only an Apply keeps its turn, or is told that its id may have been forgotten
			l.echo = c.echoOf(l.shard, new(c.some(wire.Acquire, l.claims...)))
		}
	}
	// A call-off that is told Forgotten goes on to save its id as unclear.
	if c.Job == wire.CallOff && c.legs[0].echo == nil {
		c.Plan = &wire.Plan{Changes: c.Plan.Changes, Memo: wire.Unclear}
		c.legs[0].echo, c.legs[0].hasMemo = c.echoOf(c.legs[0].shard, &c.Op), true
	}
}

// some returns an operation on some of the call's claims.
func (c *Call) some(verb wire.Verb, claims ...int) wire.Op {
	op := wire.Op{Verb: verb, Nonce: c.Nonce, Job: c.Job}
	for _, i := range claims {
		if op.Claims = append(op.Claims, c.Claims[i]); i < len(c.Terms) {
			op.Terms = append(op.Terms, c.Terms[i])
		}
	}
	return op
}

func (c *Call) echoOf(shard uint16, asked *wire.Op) *echo {
	tag := asked.Tag()
	for i := range c.echoes {
		if e := &c.echoes[i]; e.tag == tag && e.request.Shard == shard {
			return e
		}
	}
	return nil
}

// takeEntry takes a grant or an end, if it belongs to an echoed request.
func (c *Call) takeEntry(s Seen) error {
	n := slices.IndexFunc(c.legs, func(l leg) bool { return l.echo != nil && l.echo.request == s.ref() })
	if n < 0 || s.Answer != 0 || int(s.Claim) >= len(c.legs[n].claims) {
		return ErrNotThisCall
	}
	i := c.legs[n].claims[s.Claim]
	switch t := &c.Tickets[i]; {
	case !Fits(c.Claims[i], &s.Item), s.Kind.Passes() && !c.Verb.IsJob():
		return ErrNotThisCall
	case s.Kind.Grants() && t.Grant.Leaf == nil:
		if t.Grant = s; s.Kind.Passes() {
			t.End = s
		}
		return item(&s.Item, false)
	case (s.Kind == lock.Written || s.Kind == lock.Released) && t.Grant.Leaf != nil && t.End.Leaf == nil && s.Ticket == t.Grant.Ticket:
		t.End = s
		return nil
	}
	return ErrNotThisCall
}

// commitRefusal returns the answer with which the lowest shard has refused its share of the writes.
func (c *Call) commitRefusal(nonce wire.Nonce, writes []wire.Write) wire.Answer {
	home := &c.legs[0]
	if e := c.commitEcho(home, nonce, home.share(writes)); e != nil && slices.Contains(refusals, e.answer) {
		return e.answer
	}
	return Unproved
}

// commitEcho returns the echo of a commit of the leg's own request, or nil.
func (c *Call) commitEcho(l *leg, nonce wire.Nonce, writes []wire.Write) *echo {
	if e := c.echoOf(l.shard, &wire.Op{Verb: wire.Commit, Nonce: nonce, Writes: writes}); e != nil && e.request == l.echo.request {
		return e
	}
	return nil
}

// share returns the leg's writes, each with its place in the leg.
func (l *leg) share(writes []wire.Write) (own []wire.Write) {
	for _, w := range writes {
		if at, found := slices.BinarySearch(l.claims, int(w.Claim)); found {
			w.Claim = uint16(at)
			own = append(own, w)
		}
	}
	return own
}

// Proof returns what `lockledger verify` checks offline: the grants and, but for a Get, the ends that have been shown, which had these writes.
func (c *Call) Proof(f *cluster.File, writes []wire.Write) *wire.Proof {
	p := &wire.Proof{Cluster: f.ID}
	for i, t := range c.Tickets {
		grant := wire.Shown{Item: t.Grant.Item, Path: t.Grant.Path.Decode(), Place: *t.Grant.Place}
		left := grant.Content
		if at, written := slices.BinarySearchFunc(writes, i, wire.Write.Compare); written {
			left = *writes[at].Content(grant.Name)
		}
		if grant.Kind == lock.Applied {
			grant.Wrote = left
		}
		if p.Entries = append(p.Entries, grant); c.Verb != wire.Get && t.End.Leaf != nil && t.End != t.Grant && t.End.After.Content == left.Hash() {
			end := wire.Shown{Item: t.End.Item, Path: t.End.Path.Decode(), Place: *t.End.Place}
			end.Content = left
			p.Entries = append(p.Entries, end)
		}
	}
	Mend(f, p)
	return p
}
