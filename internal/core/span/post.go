package span

import (
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file runs an Apply whose highest shard has a busy record. That shard is the home, and at first it opens without a ticket.
// Once the pins are held, one operation there takes the home's locks, makes its changes and decides the transfer. So the busy record is held for no time.
//
// The locks are taken in the order of the shards, so the job keeps its places like any other. The rules are those of models/posts.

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
	orphaned  bool  // its pins are left to the witnesses
	full      error // a pin's shard has no room for its writes
}

// SubmitToPost takes the locks of a job that MayPost, but for those in its highest shard. Once it is granted, only Post or Release may follow.
func SubmitToPost(sessions Sessions, shardOf func([]byte) uint16, whole *session.Request) *Request {
	r := split(sessions, shardOf, whole, true)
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
	if r.post.job, r.deadline = j, deadline; r.lost {
		r.release(session.ErrLost)
		return
	}
	r.post.plan()
	r.phase = reserving
	r.reserveFrom(1)
}

// isToPost reports whether the request has a post that is yet to be sent.
func (r *Request) isToPost() bool { return r.post != nil && r.post.tail.Legs == nil }

// plan works out the pins' writes, and leaves the rest of the job to the home.
func (p *post) plan() {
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
	var result job.Result
	if result.Run(&pinned, func(n int) job.State { return r.Record(claims[n]).State() }); result.Verdict != job.Done {
		p.tail.Stop, p.tail.Refused = uint16(claims[result.Claim]-result.Claim+1), result.Verdict.Refused()
		return
	}
	for i := range result.Writes {
		result.Writes[i].Claim = uint16(claims[result.Writes[i].Claim])
	}
	r.share(result.Writes)
}

func (p *post) send() {
	r, home := p.whole, p.whole.legs[0]
	r.listPins()
	p.tail.Home, p.tail.Legs, p.request.Deadline, p.rounds.Began = home.ref, r.home.Legs, r.deadline, r.began
	p.rounds.Called, r.phase, r.pledged = r.called, posting, true
	if !home.do(func() {
		r.citePins()
		home.session().Submit(&p.request)
	}) {
		r.release(session.ErrClosed)
	}
}

// sendInVain posts a job that a full shard will not take, since a condition that fails at home comes first.
func (p *post) sendInVain(full error) {
	p.full, p.tail.Stop = full, uint16(len(p.share.Plan.Changes)+1)
	p.send()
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
		r.decided(session.ErrLost)
	default:
		r.decided(err)
	}
}

// ran follows a post that has passed its records. Unless its plan was done, it has decided nothing.
func (p *post) ran() {
	r, j := p.whole, p.job
	if j.Run(&j.Plan, func(i int) job.State { return r.Record(i).State() }); j.Verdict == job.Done && p.full == nil {
		r.decided(nil)
		return
	}
	r.pledged = false
	for _, l := range r.legs {
		l.writes = nil
	}
	saved := len(j.Writes) == 0 || r.places[j.Writes[0].Claim].leg == 0 // the refusal, if there is one to save
	switch gone := r.lost || r.call.left || p.orphaned || !r.legs[0].open; {
	case j.Verdict == job.Done:
		r.undecided(p.full)
	case len(j.Writes) == 0 || saved && (r.trail == nil || gone):
		r.answered = true
		r.undecided(nil)
	case gone:
		r.undecided(session.ErrLost)
	case saved: // only a commit leaves the entries that show a worker behind an agent that the pins wrote nothing
		r.prepare(nil)
	default:
		r.prepare(j.Writes)
	}
}

// withdraw takes a post out of its queues, unless it runs first. Its end says which.
func (p *post) withdraw() {
	if home := p.whole.legs[0]; p.whole.phase == posting && !p.withdrawn {
		p.withdrawn = true
		home.do(func() {
			home.session().Release(&p.request)
			p.whole.mu.Lock()
			defer p.whole.mu.Unlock()
			p.orphanIfUnanswered()
		})
	}
}

// WithdrawPost is Release for a caller who goes on waiting to hear whether the post has run.
func (r *Request) WithdrawPost() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.post.withdraw()
}

// orphanIfUnanswered leaves a withdrawn post's pins to the witnesses if its home is silent. They may hear the home when this worker does not.
func (p *post) orphanIfUnanswered() {
	r := p.whole
	if r.phase != posting || !p.withdrawn || p.orphaned || !r.legs[0].session().Stalled() {
		return
	}
	p.orphaned = true
	for _, l := range r.legs[1:] {
		l.do(func() { l.session().Orphan(&l.request) })
	}
}

// Waits implements session.Leg.
func (p *post) Waits() {
	p.whole.mu.Lock()
	defer p.whole.mu.Unlock()
	p.waits = true
	p.orphanIfUnanswered()
}

// Posting implements session.Leg.
func (l *leg) Posting() bool {
	l.whole.mu.Lock()
	defer l.whole.mu.Unlock()
	return l.whole.phase == posting
}

// The rules end a post, so it has no grant to hear of or to take back.

func (*post) Granted()                      {}
func (*post) Lost()                         {}
func (*post) Numbered()                     {}
func (*post) Failed()                       {}
func (*post) Recall() bool                  { return false }
func (*post) Posting() bool                 { return false }
func (*post) Broken() bool                  { return false }
func (*post) Postponed(bool) bool           { return false }
func (*post) Pledged() ([]wire.Write, bool) { return nil, false }
