package span

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file runs an Apply that names a busy record. That record's shard is the home, whatever its number, and at first it opens without a ticket.
// Once the pins are held, one operation there takes the home's locks, makes its changes and decides the transfer. So the busy record is held for no time.
//
// That post may have to wait while it holds pins in higher shards, which could deadlock. So those pins are only lent:
// if a request of another kind wants one while the job waits, the attempt gives way. The rules are those of models/posts.

var (
	// ErrGaveWay ends an attempt that has written nothing, and may be made again.
	ErrGaveWay = fmt.Errorf("%w: the transfer has given way to another request", session.ErrLost)
	// ErrCannotPost ends one that must be made in the order of the shards.
	ErrCannotPost = errors.New("lockledger: the transfer needs all its locks before it can commit")
)

// post is the home's Apply, and its watcher.
type post struct {
	whole   *Request
	job     *session.Job // the caller's
	request session.Request
	rounds  session.Rounds
	share   session.Job // the home's
	tail    wire.Post

	waits     bool // it has not run at once
	withdrawn bool
}

// SubmitToPost takes a request's locks, which are exclusive, but for those in the home's shard. Once it is granted, only Post or Release may follow.
func SubmitToPost(sessions Sessions, shardOf func([]byte) uint16, whole *session.Request, home uint16) *Request {
	r := split(sessions, shardOf, whole, &home)
	open, p := &r.legs[0].request, &post{whole: r, rounds: session.Rounds{Opening: wire.Following, Closing: wire.Following}}
	p.request = *open
	p.request.Op.Verb, p.request.Job, p.request.Watcher, p.request.Rounds = wire.Apply, &p.share, p, &p.rounds
	open.Op.Claims, open.Records, open.IDs, open.Trail = nil, nil, nil, nil
	r.asks, r.post = wire.Acquire, p
	return r.start()
}

// Post runs the job of a granted request. The watcher is told nil once that has run, and j then has its result.
// By then its writes are saved, which are only its Once ids if a condition has failed.
func (r *Request) Post(j *session.Job, deadline time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.phase != held {
		return
	}
	p, home := r.post, r.legs[0]
	if p.job, r.deadline = j, deadline; r.lost {
		r.release(session.ErrLost)
		return
	} else if !p.plan() {
		r.release(ErrCannotPost)
		return
	}
	r.listPins()
	p.tail.Home, p.tail.Legs, p.request.Deadline, p.rounds.Began = home.ref, r.home.Legs, deadline, r.began
	r.phase, r.pledged = posting, true
	if !home.do(func() {
		r.citePins()
		home.session().Submit(&p.request)
	}) {
		r.release(session.ErrClosed)
	}
}

// plan works out the pins' writes, and leaves the rest of the job to the home. It reports whether the home can then finish it.
func (p *post) plan() bool {
	r, all := p.whole, &p.job.Plan
	pinned, claims := wire.Plan{Memo: all.Memo}, make([]int, 0, len(r.places))
	p.share.Plan = wire.Plan{Memo: all.Memo, Post: &p.tail}
	for i, at := range r.places {
		if at.leg == 0 {
			p.share.Plan.Changes = append(p.share.Plan.Changes, all.Changes[i])
		} else {
			pinned.Changes, claims = append(pinned.Changes, all.Changes[i]), append(claims, i)
		}
	}
	// A worker behind an agent believes a job that leaves a record unwritten only if all its locks were held at once.
	if r.trail != nil && slices.ContainsFunc(all.Changes, func(k wire.Change) bool { return k.Action == wire.Delete }) {
		return false
	}
	// Nor can a post save a refusal in its own shard and in a pin's together.
	p.tail.LeavesIDs = r.ids != nil && (r.trail != nil || p.share.Plan.Changes[0].Action == wire.Spend && pinned.Changes[0].Action == wire.Spend)
	var result job.Result
	if result.Run(&pinned, func(n int) job.State { return r.Record(claims[n]).State() }); result.Verdict != job.Done {
		p.tail.Stop = uint16(claims[result.Claim] - result.Claim + 1)
		return result.Verdict.Refused() && !p.tail.LeavesIDs
	}
	for i := range result.Writes {
		result.Writes[i].Claim = uint16(claims[result.Writes[i].Claim])
	}
	r.share(result.Writes)
	return !slices.ContainsFunc(r.legs[1:], func(l *leg) bool { return l.request.ToReserve(l.writes) > 0 })
}

// Ended implements session.Watcher.
func (p *post) Ended(err error) {
	r := p.whole
	r.mu.Lock()
	defer r.mu.Unlock()
	home := r.legs[0]
	home.latest, home.waited = home.session().Latest(), home.waited || p.waits
	r.call.add(home.session().Opening(&p.request))
	switch {
	case err == nil:
		p.ran()
	case errors.Is(err, session.ErrUnknownOutcome):
		home.end(func() { home.session().Release(&home.request) })
		r.decided(err)
	case p.withdrawn && !r.call.left && errors.Is(err, session.ErrClosed):
		r.decided(ErrGaveWay)
	default:
		r.decided(err)
	}
}

// ran follows a post that has passed its records. Unless its plan was done, it has decided nothing.
func (p *post) ran() {
	r, j := p.whole, p.job
	if j.Run(&j.Plan, func(i int) job.State { return r.Record(i).State() }); j.Verdict == job.Done {
		r.decided(nil)
		return
	}
	r.pledged = false
	for _, l := range r.legs {
		l.writes = nil
	}
	switch {
	case len(j.Writes) > 0 && p.tail.LeavesIDs:
		r.undecided(ErrCannotPost)
	case len(j.Writes) == 0 || r.places[j.Writes[0].Claim].leg == 0: // the post has saved the refusal, if there is one to save
		r.answered = true
		r.undecided(nil)
	case r.lost || r.call.left || !r.legs[0].open:
		r.undecided(session.ErrLost)
	default:
		r.prepare(j.Writes)
	}
}

// withdraw takes a post out of its queues, unless it runs first. Its end says which.
func (p *post) withdraw() {
	if home := p.whole.legs[0]; p.whole.phase == posting && !p.withdrawn {
		p.withdrawn = true
		home.do(func() { home.session().Release(&p.request) })
	}
}

// Waits implements session.Leg.
func (p *post) Waits() {
	p.whole.mu.Lock()
	defer p.whole.mu.Unlock()
	p.waits = true
	p.whole.giveWay()
}

// Wanted implements session.Leg.
func (l *leg) Wanted() {
	r := l.whole
	r.mu.Lock()
	defer r.mu.Unlock()
	l.wanted = true
	r.giveWay()
}

// giveWay ends an attempt that waits in one shard while its pin in another is wanted, since that could be a deadlock.
func (r *Request) giveWay() {
	switch n := slices.IndexFunc(r.legs, func(l *leg) bool { return l.wanted && r.lends(l) }); {
	case n < 0:
	case r.post.waits:
		r.post.withdraw()
	case r.phase == acquiring && n < r.reached && r.reached < len(r.legs) && r.legs[r.reached].waits:
		r.release(ErrGaveWay)
	}
}

// lends reports whether a leg is held out of the order of the shards.
func (r *Request) lends(l *leg) bool { return r.post != nil && l.shard > r.legs[0].shard }

// The rules end a post, so it has no grant to hear of or to take back.

func (*post) Granted()                      {}
func (*post) Lost()                         {}
func (*post) Numbered()                     {}
func (*post) Wanted()                       {}
func (*post) Failed()                       {}
func (*post) Recall() bool                  { return false }
func (*post) Broken() bool                  { return false }
func (*post) Postponed(bool) bool           { return false }
func (*post) Pledged() ([]wire.Write, bool) { return nil, false }
