// Package span runs a request whose records are in several shards, over one
// session in each. It does no I/O and starts no goroutine.
//
// The lowest shard is the home, and the locks on the others are pins, which outlast any
// lease. One commit at home holds all the writes and decides the transfer. The caller hears then,
// and the pins are written afterwards. If the worker stops at any step, the witnesses
// finish the job. The rules are those of models/commit. An Apply that names a busy record has another home: see post.go.
package span

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Sessions are one client's, and share a clock. Any session's turn may call these methods.
type Sessions interface {
	// Do runs f in the turn of a shard's session, after any f passed earlier and
	// never before it returns. It is false if that session has stopped.
	Do(shard uint16, f func()) bool
	// Session returns a session for which Do has been true.
	Session(shard uint16) *session.Session
}

type phase uint8

const (
	acquiring phase = iota
	held
	reserving // the caller has asked to commit, and a pin needs room first
	posting   // the home has been asked to run its share of the job
	deciding  // the home has been asked to commit
	closing   // every leg has been told how to end
)

// Request is one request across shards. Any goroutine or turn may call its methods.
type Request struct {
	sessions     Sessions
	watcher      session.Watcher
	legs         []*leg  // the home, and then ascending by shard
	places       []place // of each claim
	pins         bool    // false if the request only reads
	applies      bool
	asks         wire.Verb
	askBy, runBy time.Duration // the Deadline and RunBy of its locks
	ids          *session.IDs
	trail        *session.Trail
	post         *post // nil unless the home takes its locks last

	mu        sync.Mutex
	phase     phase
	call      call
	began     time.Duration // when the home was asked
	called    time.Duration // see session.Rounds
	deadline  time.Duration // of the Commit or Release
	home      wire.Across
	homed     *wire.Op      // what a pin says of its home
	reached   int           // all legs below this one have been granted
	inOrder   bool          // no more legs are to be tried
	over      chan struct{} // see Over
	result    error
	pledged   bool
	postponed bool // see session.Leg
	withdrawn bool // likewise
	failed    bool // likewise
	committed bool
	answered  bool // its post has run, and there is nothing to commit
	granted   bool // the watcher has heard
	lost      bool // likewise
	ended     bool // likewise
}

// leg is the request's share of one shard, and that share's watcher.
type leg struct {
	whole             *Request
	n                 int // its place in legs
	shard             uint16
	request           session.Request
	rounds            session.Rounds
	timed             bool // the call has its first round
	ref               wire.Ref
	latest            wire.Citation // a batch that has the leg's last step
	writes            []wire.Write
	asked, open, held bool
	tried             bool // it was asked for beside the home, and not to wait
	givenBack         bool // it was tried or refused, and is no part of the request any more
	saved             bool // it has ended as the worker asked
	waited            bool // it, or a try before it, was not granted at once
}

type place struct{ shard, leg, claim uint16 }

// Submit splits an Acquire or a Try, and starts it. For a Get it holds every shard but the last, and
// is granted once that one has been read. With a Trail it holds that one too, since only commits prove how long each was held. The watcher is called as a session's is,
// one call at a time but in any session's turn, and must not call the request.
func Submit(sessions Sessions, file *cluster.File, whole *session.Request) *Request {
	return split(sessions, file.ShardOf, whole, false).start()
}

func (r *Request) start() *Request {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ask(0, r.asks)
	return r
}

// split makes the legs. The home is the lowest shard, or the highest if it is to post.
func split(sessions Sessions, shardOf func([]byte) uint16, whole *session.Request, posts bool) *Request {
	op := &whole.Op
	r := &Request{sessions: sessions, watcher: whole.Watcher, trail: whole.Trail, places: make([]place, len(op.Claims))}
	r.asks, r.applies, r.askBy, r.runBy, r.ids = op.Verb, op.Applies, whole.Deadline, whole.RunBy, whole.IDs
	if whole.Rounds != nil {
		r.called = whole.Rounds.Called
	}
	shards := make([]uint16, 0, 8)
	for i, claim := range op.Claims {
		r.places[i].shard = shardOf(claim.Name)
		shards = append(shards, r.places[i].shard)
		r.pins = r.pins || claim.Mode == lock.Exclusive
	}
	slices.Sort(shards)
	if shards = slices.Compact(shards); posts {
		last := shards[len(shards)-1]
		shards = slices.Insert(shards[:len(shards)-1], 0, last)
	}
	legs := make([]leg, len(shards))
	r.legs = make([]*leg, len(shards))
	claims, records := make([]wire.Claim, 0, len(op.Claims)), make([]session.Record, len(op.Claims))
	for n, shard := range shards {
		first := len(claims)
		for i := range r.places {
			if p := &r.places[i]; p.shard == shard {
				p.leg, p.claim = uint16(n), uint16(len(claims)-first)
				claims = append(claims, op.Claims[i])
			}
		}
		r.legs[n] = &legs[n]
		legs[n].init(r, n, shard, claims[first:])
		legs[n].request.Records = records[first:first:len(claims)]
	}
	legs[0].rounds.Opening = wire.Leading
	if r.call = (call{open: true, kind: wire.CallRead, rounds: make([]session.Interval, 0, 2*len(shards))}); r.pins {
		r.call.kind = wire.CallWrite
	}
	return r
}

func (l *leg) init(r *Request, n int, shard uint16, claims []wire.Claim) {
	l.whole, l.n, l.shard, l.rounds = r, n, shard, session.Rounds{Opening: wire.Following, Closing: wire.Following}
	l.request = session.Request{Op: session.Op{Claims: claims}, IDs: r.ids, Trail: r.trail, Watcher: l, Deadline: r.askBy, RunBy: r.runBy, Rounds: &l.rounds}
}

func (l *leg) session() *session.Session { return l.whole.sessions.Session(l.shard) }

// reads reports whether the leg ends by itself, and so needs no lease.
func (l *leg) reads() bool { return l.request.Op.Verb == wire.Get }

// do may be lost: a session that has stopped has ended its legs itself.
func (l *leg) do(f func()) bool { return l.whole.sessions.Do(l.shard, f) }

// end is do for the leg's last step, which goes by the deadline of the call that asks for it.
func (l *leg) end(f func()) {
	deadline, round := l.whole.deadline, l.closingRound()
	l.do(func() {
		l.request.Deadline, l.rounds.Closing = deadline, round
		f()
	})
}

// Lost implements session.Watcher. If the caller relies on the other legs, they
// stay held for now, since it is owed a margin in which to stop.
func (l *leg) Lost() {
	r := l.whole
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.givenBack {
		return
	}
	if r.lose(); r.phase == acquiring || r.phase == reserving {
		r.release(session.ErrLost)
	} else if r.phase == posting {
		r.post.withdraw()
	}
}

func (r *Request) lose() {
	if r.granted && !r.lost && !r.ended {
		r.lost = true
		r.watcher.Lost()
	}
}

// Pledged implements session.Leg.
func (l *leg) Pledged() ([]wire.Write, bool) {
	l.whole.mu.Lock()
	defer l.whole.mu.Unlock()
	return l.writes, l.whole.pledged && !l.givenBack
}

// Broken implements session.Leg.
func (l *leg) Broken() bool {
	l.whole.mu.Lock()
	defer l.whole.mu.Unlock()
	return l.whole.lost
}

// Postponed implements session.Leg.
func (l *leg) Postponed(waits bool) bool {
	l.whole.mu.Lock()
	defer l.whole.mu.Unlock()
	l.whole.postponed = waits
	return l.whole.withdrawn
}

// Ended implements session.Watcher.
func (l *leg) Ended(err error) {
	r := l.whole
	r.mu.Lock()
	defer r.mu.Unlock()
	if l.open = false; l.givenBack {
		return
	}
	l.closed()
	l.saved, l.latest = err == nil, l.session().Latest()
	switch r.phase {
	case held, reserving:
		// The other shards' locks must last as long as the caller was told.
		r.lose()
		promised := l.request.Promised()
		r.close(0, cmp.Or(err, session.ErrLost), func(l *leg) { l.session().ReleaseAt(&l.request, promised) })
	case acquiring:
		l.endedEarly(err)
	case posting:
		if l.n > 0 || err != nil { // the post's own end says whether it has committed
			r.post.withdraw()
		}
	case deciding:
		if l.n == 0 {
			r.decided(err)
		}
	case closing:
		// Once the home has committed, a pin's trouble only means that the witnesses will write it.
		if !r.committed && !r.answered && !l.triedInVain(err) {
			r.result = cmp.Or(r.result, err)
		}
		r.settle()
	}
}

// Release gives up the locks, granted or not. It does nothing after Commit or Release. After Post it withdraws a job that has yet to run.
func (r *Request) Release(deadline time.Duration) { r.leave(deadline, nil) }

// Dismiss is Release for a caller who has had its answer elsewhere.
func (r *Request) Dismiss(answer error) { r.leave(0, answer) }

func (r *Request) leave(deadline time.Duration, result error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.phase <= held {
		r.deadline, r.call.left = deadline, true
		if r.phase == held {
			r.beginEnd()
		}
		r.release(result)
	} else if r.phase == posting {
		r.call.left = true
		r.post.withdraw()
	}
}

// Withdraw fails a Commit that waits for room, and reports whether it did. Nothing is then written.
// One that is on its way may yet be saved, but is not sent again if the home has no room.
func (r *Request) Withdraw(cause error) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.withdrawn = true; r.phase == reserving {
		r.release(cause)
		return true
	}
	// The pins must cite the home's refusal, so the home ends first.
	if home := r.legs[0]; r.postponed {
		home.do(func() { home.session().Reconsider() })
	}
	return r.postponed
}

// Home is the shard whose commit decides the request.
func (r *Request) Home() uint16 { return r.legs[0].shard }

// Deciding returns the home's request while its commit or post is unanswered, or else nil.
func (r *Request) Deciding() *session.Request {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch r.phase {
	case posting:
		return &r.post.request
	case deciding:
		return &r.legs[0].request
	}
	return nil
}

// release is for when it is certain that the home has not committed, and never will.
func (r *Request) release(result error) {
	r.close(0, result, func(l *leg) {
		if result != nil { // the call has an answer, so it has not given up
			l.session().Unask(&l.request)
		}
		l.session().Release(&l.request)
	})
}

func (r *Request) close(from int, result error, end func(*leg)) {
	if r.phase == acquiring {
		r.giveBack(r.reached + 1) // so that the call waits for no shard that it had not come to
	}
	r.phase, r.result = closing, result
	for _, l := range r.legs[from:] {
		if l.asked {
			l.end(func() { end(l) })
		}
	}
	r.settle()
}

// Withhold precedes Commit, and is a session's Withhold in each shard.
func (r *Request) Withhold(consent session.Consent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.legs {
		l.do(func() { l.session().Withhold(&l.request, consent) })
	}
}

// Commit saves writes, which ascend by claim, on all shards or on none.
func (r *Request) Commit(writes []wire.Write, deadline time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.phase == held {
		r.beginEnd()
	}
	switch r.deadline = deadline; {
	case r.phase != held:
	case r.lost:
		r.release(session.ErrLost)
	case !r.pins:
		r.close(0, nil, func(l *leg) { l.session().Commit(&l.request, nil) })
	default:
		r.prepare(writes)
	}
}

// share gives each leg its writes.
func (r *Request) share(writes []wire.Write) {
	for _, w := range writes {
		p := r.places[w.Claim]
		r.legs[p.leg].writes = append(r.legs[p.leg].writes, wire.Write{Claim: p.claim, Delete: w.Delete, Value: w.Value})
	}
}

func (r *Request) prepare(writes []wire.Write) {
	r.share(writes)
	r.phase = reserving
	r.reserveFrom(1)
}

// reserveFrom has each pin from the nth on reserve what its writes need, one after another, and then decides or posts.
func (r *Request) reserveFrom(n int) {
	for ; n < len(r.legs); n++ {
		l := r.legs[n]
		if bytes := l.request.ToReserve(l.writes); bytes > 0 {
			op := session.OpOf(wire.Op{Verb: wire.Reserve, Across: &wire.Across{Pin: l.ref, Bytes: uint32(bytes)}})
			reserve := &session.Request{Op: op, Deadline: r.deadline, RunBy: l.request.RunBy, Rounds: &session.Rounds{Opening: wire.Following, OfWrite: true}}
			reserve.Watcher = reservation{r, n, reserve}
			if !l.do(func() { l.session().Submit(reserve) }) {
				r.release(session.ErrClosed)
			}
			return
		}
	}
	if r.isToPost() {
		r.post.send()
	} else {
		r.decide()
	}
}

// reservation is the watcher of a leg's Reserve.
type reservation struct {
	whole   *Request
	leg     int
	request *session.Request
}

func (reservation) Granted() {}
func (reservation) Lost()    {}

func (v reservation) Ended(err error) {
	r, l := v.whole, v.whole.legs[v.leg]
	r.mu.Lock()
	defer r.mu.Unlock()
	switch r.call.add(l.session().Opening(v.request)); {
	case r.phase != reserving:
	case errors.Is(err, session.ErrFull) && r.ids != nil && r.ids.Outside:
		r.fail()
		r.decide()
	case errors.Is(err, session.ErrFull) && r.isToPost():
		r.post.sendInVain(err)
	case err != nil:
		r.release(err)
	default:
		l.latest = l.session().Latest()
		r.reserveFrom(v.leg + 1)
	}
}

// Failed implements session.Leg.
func (l *leg) Failed() {
	l.whole.mu.Lock()
	defer l.whole.mu.Unlock()
	l.whole.fail()
	l.whole.listPins()
}

// fail replaces the writes with those that save the job's ids as failed.
func (r *Request) fail() {
	r.failed = true
	for _, l := range r.legs {
		l.writes = r.ids.Failure(l.request.Op.Claims)
	}
}

// LacksRoom is that of any leg of a granted request.
func (r *Request) LacksRoom() bool {
	return !r.all(func(l *leg) bool { return !l.request.LacksRoom() })
}

// listPins puts the pins' writes into the home's commit.
func (r *Request) listPins() {
	pins := r.legs[1:]
	r.home.Legs = make(wire.Legs, len(pins))
	for i := range pins {
		r.home.Legs[i] = wire.Leg{Pin: pins[i].ref, Writes: pins[i].writes}
	}
}

func (r *Request) decide() {
	home := r.legs[0]
	r.listPins()
	r.phase, r.pledged = deciding, true
	home.end(func() {
		r.citePins()
		home.session().Decide(&home.request, home.writes, &r.home)
	})
}

// citePins runs in the home's turn.
func (r *Request) citePins() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := 1; i < len(r.legs); i++ {
		r.legs[0].session().Cite(r.legs[i].shard, r.legs[i].latest)
	}
}

func (r *Request) decided(err error) {
	switch {
	case err == nil:
		r.legs[0].session().AwaitPins()
		r.committed, r.deadline = true, 0 // the answer is known, so no caller need outwait an outage for it
		if r.failed {
			err = session.ErrFailedForRoom
		}
		r.close(1, err, func(l *leg) {
			l.citeHome()
			l.session().Commit(&l.request, l.writes)
		})
	case errors.Is(err, session.ErrUnknownOutcome):
		r.close(1, err, func(l *leg) { l.session().Orphan(&l.request) })
	default:
		r.undecided(err)
	}
}

// undecided is release for a home that has been asked to commit. A batch that has since been dropped may have had the commit.
func (r *Request) undecided(result error) {
	r.close(0, result, func(l *leg) {
		if l.n > 0 {
			l.citeHome()
		}
		l.session().Release(&l.request)
	})
}

// citeHome runs in a pin's turn, once the home has answered. After a post, the home's own end may still come meanwhile.
func (l *leg) citeHome() {
	l.whole.mu.Lock()
	defer l.whole.mu.Unlock()
	home := l.whole.legs[0]
	l.session().Cite(home.shard, home.latest)
}

// settle ends the request at its home's commit, since the pins keep their locks until they are written.
// Any other end waits until every lock is given back, so that anybody's next Try finds them free. Only a failure is reported sooner.
func (r *Request) settle() {
	over := r.isOver()
	if over || r.committed || r.answered {
		r.endCall()
	}
	if home := r.legs[0]; over && r.committed {
		written := r.all(func(l *leg) bool { return l.saved })
		home.do(func() {
			if written {
				r.citePins()
			}
			home.session().PinsEnded(home.ref, written)
		})
	}
	if over && r.over != nil {
		close(r.over)
		r.over = nil
	}
	if !r.ended && (over || r.committed || r.answered || r.result != nil && !errors.Is(r.result, session.ErrBusy)) {
		r.ended = true
		r.watcher.Ended(r.result)
	}
}

func (r *Request) isOver() bool { return r.all(func(l *leg) bool { return !l.open }) }

// Over is for a request that has ended. It returns a channel that is closed once every leg has too, or nil if they all have.
func (r *Request) Over() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.over == nil && !r.isOver() {
		r.over = make(chan struct{})
	}
	return r.over
}

func (r *Request) all(f func(*leg) bool) bool {
	for _, l := range r.legs {
		if !f(l) {
			return false
		}
	}
	return true
}

// Committed reports whether the home's commit is certified. From then on, every
// grant on any of the shards sees the writes, even if the request has not ended.
func (r *Request) Committed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.committed
}

// Record returns what the ith claim was granted. Its Ack may be read once Saved.
func (r *Request) Record(i int) *session.Record {
	at := r.places[i]
	if at.leg == 0 && r.post != nil {
		return &r.post.request.Records[at.claim]
	}
	return &r.legs[at.leg].request.Records[at.claim]
}

// Saved reports whether the ith claim's shard has certified its end.
func (r *Request) Saved(i int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.places[i].leg
	return r.legs[n].saved || n == 0 && r.post != nil && r.committed
}

// TrustedUntil is when the first of a granted request's leases runs out, unless it is renewed.
func (r *Request) TrustedUntil() time.Duration {
	until := r.legs[0].session().TrustedUntil()
	for i := 1; i < len(r.legs) && !r.legs[i].reads(); i++ {
		until = min(until, r.legs[i].session().TrustedUntil())
	}
	return until
}

// Stalled reports whether an answer is overdue on any shard that has been asked.
func (r *Request) Stalled() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.all(func(l *leg) bool { return !l.asked || !l.session().Stalled() })
}
