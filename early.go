package lockledger

import (
	"context"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file runs Update's function on the leader's receipt, a round before the grant is certified. The receipt may be false.
// So whatever the function does, be it a write, an error or a panic, counts only once the cluster has certified those very values.

// WithEarlyCommits lets [Client.Update] pass a hot record on without waiting for the witnesses. Within one shard,
// its function then gets one extra run, first, on the leader's word alone. That run's writes, error or panic count only if
// the witnesses then certify those very values. With witnesses 10 ms away, a record changes hands about 13 times as often.
//
// It is off by default, because that run holds no lock, and a dishonest leader chooses its values and sees its writes
// (journal/bugs/update-runs-unlocked.md). Turn it on only if each function that the client gives to Update
//
//   - reads what the locks protect only from its Tx, and has no effect outside it;
//   - ends whatever bytes it is given;
//   - writes nothing that the provider may not see.
//
// What a function leaves in the caller's variables is good only once Update has returned nil or the function's own error.
func WithEarlyCommits() Option { return func(c *Client) { c.earlyCommits = true } }

// earlyRun is the watcher of a grant that may be offered a receipt's values.
type earlyRun struct {
	*watcher
	early session.Early
	// offer has those values. The session sets it before it signals, and never again.
	offer []session.Record

	// These are under the grant's mutex.
	unsettled bool // the run on the offer has neither counted nor been dropped, so Granted is kept from the caller
	certified bool // Granted has come

	writes []wire.Write // of the run
}

func (e *earlyRun) grant() *Grant { return (*Grant)(e.watcher) }

// wantEarly asks for an offer, unless the grant is across shards.
func (g *Grant) wantEarly() {
	if !g.client.spans(g.claims()) {
		g.request.Op.Early, g.request.Watcher = true, &earlyRun{watcher: (*watcher)(g)}
	}
}

// offered returns the grant's early run if an offer has ended the wait for it, or else nil.
func (g *Grant) offered() *earlyRun {
	if e, ok := g.request.Watcher.(*earlyRun); ok && e.offer != nil {
		return e
	}
	return nil
}

func (e *earlyRun) Early() *session.Early { return &e.early }

func (e *earlyRun) Offered(records []session.Record) {
	e.mu.Lock()
	e.offer, e.unsettled = records, true
	e.mu.Unlock()
	e.grant().signal()
}

func (e *earlyRun) Granted() {
	if e.offer != nil {
		e.grant().boundHold() // only now, or a false receipt could cost a waiter its place
	}
	e.mu.Lock()
	e.certified = true
	unsettled := e.unsettled
	e.mu.Unlock()
	if !unsettled {
		e.watcher.Granted()
	}
}

func (e *earlyRun) Stale() {
	e.mu.Lock()
	e.unsettled = false
	certified := e.certified
	e.mu.Unlock()
	if certified {
		e.watcher.Granted()
	}
}

// Run commits, in the session's turn.
func (e *earlyRun) Run() { e.grant().home().session.CommitEarly(&e.request, e.writes) }

func (e *earlyRun) isCertified() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.certified
}

// verdict is what has become of a run on an offer.
type verdict int

const (
	runClosed verdict = iota // the values were true, and the cluster has saved the run's writes and released the locks
	runHeld                  // they were true, and the grant came before the run ended, so it is still held
	runStale                 // the run counts for nothing, and the caller holds the certified grant
	runCut                   // the request has ended with an error first
)

// update is one attempt at Update, from the offer on. The wait for that began at asked.
func (e *earlyRun) update(ctx context.Context, f func(*Tx) error, asked time.Duration) (stage, error) {
	g := e.grant()
	r := guess{earlyRun: e, asked: asked, began: g.client.begin()}
	r.shadow.request.Op.Claims, r.shadow.request.IDs, r.shadow.request.Records = g.claims(), g.request.IDs, e.offer
	r.tx.grant = &r.shadow
	r.run(ctx, f)
	switch {
	case r.verdict == runStale && g.heldTooLong():
		g.drop()
		return atAcquire, g.client.observed("acquire", asked, errHeldTooLong)
	case r.verdict == runStale:
		if g.client.observe != nil {
			g.observedGrant(g.client.begin() - asked)
		}
		return g.update(ctx, f)
	case r.verdict == runCut:
		return atAcquire, r.cut
	case r.failed != nil:
		return atFunction, r.failed
	case r.verdict == runHeld:
		r.tx.grant = g
		return atCommit, r.tx.commit(ctx)
	}
	return atCommit, nil
}

// guess is the run of Update's function on an offer.
type guess struct {
	*earlyRun
	shadow       Grant // has the offer's values, and no session knows of it
	tx           Tx
	asked, began time.Duration // for the observer

	failed  error // the function's error, or why its writes are invalid
	commits bool  // it has neither failed nor panicked
	verdict verdict
	cut     error // of runCut
}

// run calls the function and settles its run. A panic goes on, with its own stack, only if the values were true.
func (r *guess) run(ctx context.Context, f func(*Tx) error) {
	returned := false
	defer func() {
		if returned {
			return
		}
		r.settle(ctx)
		// After runtime.Goexit there is nothing to recover, and nobody to use the grant.
		if r.verdict == runClosed || r.verdict == runHeld || recover() == nil {
			r.grant().drop()
		}
	}()
	if r.failed = r.tx.run(f); r.failed == nil {
		r.tx.draft()
		if _, r.failed = r.shadow.beginCommit(saveWrites); r.failed == nil {
			r.writes, r.commits = r.shadow.draft.writes, true
		}
	}
	returned = true
	if r.settle(ctx); r.verdict == runHeld && r.failed != nil {
		r.grant().drop()
	}
}

// settle finds out whether the offer was true. Unless the grant has come meanwhile, it sends the run's writes, or none, on that condition.
func (r *guess) settle(ctx context.Context) {
	g := r.grant()
	certified, ran := r.isCertified(), g.client.begin()
	switch {
	case certified && g.request.AsOffered():
		r.verdict = runHeld
	case certified:
		r.verdict = runStale
	default:
		r.verdict, r.cut = r.commit(ctx)
	}
	if g.client.observe != nil {
		r.observe(ran)
	}
}

func (e *earlyRun) commit(ctx context.Context) (verdict, error) {
	g := e.grant()
	if ctx.Err() != nil {
		g.drop()
		return runCut, ended(ctx)
	}
	if err := g.dropIfForbidden(); err != nil {
		return runCut, err
	}
	home := g.home()
	if !home.loop.Give(e) {
		return runCut, ErrClosed
	}
	if cause := g.await(ctx); cause != nil {
		outcome := make(chan error, 1)
		if !home.loop.Do(func() { home.session.GiveUp(&g.request, cause); outcome <- g.err }) {
			return runCut, session.Unknown(cause)
		}
		return e.closedBy(<-outcome)
	}
	if g.granted {
		return runStale, nil
	}
	return e.closedBy(g.err)
}

// closedBy is the verdict on a run whose request has ended so.
func (e *earlyRun) closedBy(err error) (verdict, error) {
	switch {
	case err != nil:
		return runCut, err
	case !e.request.CommittedEarly():
		return runCut, errHeldTooLong // a release came first, and only takeBack makes one
	}
	return runClosed, nil
}

// observe reports the steps of a settled run, which ended at ran. One that was stale is part of the wait for the grant.
func (r *guess) observe(ran time.Duration) {
	g := r.grant()
	switch c := g.client; {
	case r.verdict == runStale:
	case r.verdict == runHeld:
		g.observedGrant(r.began - r.asked)
	case r.commits:
		took := c.begin() - ran
		c.observe(Event{Step: "acquire", Took: r.began - r.asked})
		c.observe(Event{Step: "hold", Took: ran - r.began})
		c.observe(Event{"commit", took, r.cut})
	default:
		c.observe(Event{"acquire", c.begin() - r.asked, r.cut})
	}
}
