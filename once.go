package lockledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/once"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// onceID is one of a call's Once ids.
type onceID struct {
	once.Watch
	claim int
	job   wire.Memo
}

// onceIDs are shared by all attempts of one call. A later attempt that began to
// watch afresh could miss a commit that was made, and forgotten, since the call.
type onceIDs []onceID

// idsOf returns new onceIDs, unless the context is for a call that has them.
func idsOf(ctx context.Context) *onceIDs {
	call := patient.Of(ctx)
	if call == nil {
		return new(onceIDs)
	}
	ids, ok := call.IDs.(*onceIDs)
	if !ok {
		ids = new(onceIDs)
		call.IDs = ids
	}
	return ids
}

// drawn counts the grants of a job that has lost its place as looks, for the call's next attempt.
func (ids *onceIDs) drawn(ctx context.Context, g *Grant, job wire.Memo, sent time.Duration) {
	ids.watch(ctx, g.client, g.claims(), job)
	for i, id := range *ids {
		if r := g.record(id.claim); r.Grant.Set() && r.Version == 0 {
			(*ids)[i].Unspent(sent, r.Drawn)
		}
	}
}

// watch begins when the call was made.
func (ids *onceIDs) watch(ctx context.Context, c *Client, claims []wire.Claim, job wire.Memo) {
	if *ids != nil {
		return
	}
	began := patient.Began(ctx)
	// Their names start with a zero byte, so they sort first.
	for i := 0; i < len(claims) && wire.IsOnce(claims[i].Name); i++ {
		*ids = append(*ids, onceID{once.NewWatch(began, c.member.File.Remembers()), i, job})
	}
}

// takeOnce is take for a request with Once ids.
//
// A job that is tried in vain until its id has lapsed is paid again. So the first looks go with the request,
// and the call hears of its ids whatever it waits for. The ledger tells an Apply unasked.
func (g *Grant) takeOnce(ctx context.Context, ids *onceIDs) error {
	if ids == nil {
		ids = idsOf(ctx)
	}
	ids.watch(ctx, g.client, g.claims(), g.draft.memo)
	sent, looks := shell.Now(), newLooks(ctx, *ids)
	defer looks.stop()
	looks.send(g)
	if err := g.start(ctx, looks); err != nil {
		return err
	}
	return g.taken(g.unlessBlocked(ctx, func(ctx context.Context) error { return g.awaitOnce(ctx, looks, sent) }))
}

// looks are those of one attempt: at most one at a time for each id.
type looks struct {
	ids      []onceID
	deadline time.Duration
	open     []*look
	answers  chan *look
}

func newLooks(ctx context.Context, ids []onceID) *looks {
	return &looks{ids, deadlineOf(ctx), make([]*look, len(ids)), make(chan *look, len(ids))}
}

func (ls *looks) send(g *Grant) {
	for i := range ls.ids {
		if ls.open[i] == nil {
			ls.open[i] = g.look(&ls.ids[i], ls.ids[i].job, ls.deadline, ls.answers)
		}
	}
}

func (ls *looks) unanswered() bool {
	return slices.ContainsFunc(ls.open, func(l *look) bool { return l != nil })
}

// stop keeps the looks of calls that give up from piling up in an outage or under overload.
func (ls *looks) stop() {
	for _, l := range ls.open {
		if l != nil {
			l.shard.loop.Do(func() { l.shard.session.Unask(&l.Request) })
		}
	}
}

// look is one look at an id, and the watcher of its request.
type look struct {
	session.Request
	id      *onceID
	shard   *shard
	sent    time.Duration
	err     error
	answers chan<- *look
}

func (*look) Granted() {}
func (*look) Lost()    {}

func (l *look) Ended(err error) {
	l.err = err
	l.answers <- l
}

// awaitOnce is await for a request with Once ids, which it looks at while it waits and under the lock.
func (g *Grant) awaitOnce(ctx context.Context, looks *looks, sent time.Duration) error {
	listener := g.listen()
	heard, err := g.lookUntil(ctx, listener, looks)
	switch g.stopListening(listener, heard); {
	case err != nil:
		return err
	case heard:
		return g.checkOnce(ctx, looks.ids, sent)
	}
	return g.interrupted(ctx)
}

// lookUntil looks at ids until an event is heard, ctx ends or one is found used. A Try is busy only if none is.
func (g *Grant) lookUntil(ctx context.Context, event <-chan struct{}, looks *looks) (heard bool, _ error) {
	again := time.NewTicker(once.LookEvery)
	defer again.Stop()
	for !heard || g.busy() && looks.unanswered() {
		select {
		case <-event:
			heard, event = true, nil
		case <-ctx.Done():
			return heard, nil
		case <-again.C:
			looks.send(g)
		case l := <-looks.answers:
			looks.open[l.id.claim] = nil
			switch {
			case l.err == nil:
				l.id.Unspent(l.sent, shell.Now())
			case !isRepeat(l.err):
			case !l.id.job.Alone():
				return heard, g.spent(l.id.claim, l.err)
			case len(looks.ids) > 1: // one id alone has nothing else to wait for, and its grant says more
				return heard, g.spentAlone(ctx, l.id, l.err)
			}
		}
	}
	return true, nil
}

// spentAlone is spent for a job with no record, which must hear whether its id was called off. A look does not say so,
// but only such an id fits a job with no record and not one with another. An id of format 1 fits any.
func (g *Grant) spentAlone(ctx context.Context, id *onceID, how error) error {
	if !errors.Is(how, ErrAlreadyCommitted) {
		return g.spent(id.claim, how)
	}
	// Marked as refused, the job's own memo is compared like any other. No record has an empty name.
	for i, job := range []wire.Memo{id.job.Refused(), wire.NewMemo([]wire.Claim{{}}, nil)} {
		switch err := g.lookNow(ctx, id, job); {
		case err == nil:
			return g.spent(id.claim, session.ErrLapsed)
		case !isRepeat(err):
			return err
		case errors.Is(err, ErrIDReused) == (i == 0):
			return g.spent(id.claim, how)
		}
	}
	return g.spent(id.claim, ErrCalledOff)
}

// busy reports whether the event that was heard is the refusal of a Try.
func (g *Grant) busy() bool {
	return g.request.Op.Verb == wire.Try && !g.granted && errors.Is(g.err, ErrBusy)
}

func (g *Grant) look(id *onceID, job wire.Memo, deadline time.Duration, answers chan<- *look) *look {
	l := &look{id: id, sent: shell.Now(), answers: answers}
	l.Op, l.Watcher = session.OpOf(wire.Op{Verb: wire.Look, Claims: g.claims()[id.claim:][:1], Job: job}), l
	l.Deadline, l.shard = deadline, g.shardOf(id)
	if !l.shard.loop.Do(func() { l.shard.session.Submit(&l.Request) }) {
		l.Ended(ErrClosed)
	}
	return l
}

func (g *Grant) shardOf(id *onceID) *shard {
	return g.client.shard(g.client.member.File.ShardOf(g.claims()[id.claim].Name))
}

// awaitJobOnce is awaitJob for an Apply that the ledger may leave waiting with a spent id.
func (g *Grant) awaitJobOnce(ctx context.Context, looks *looks) error {
	listener := g.listen()
	heard, spent := g.lookUntil(ctx, listener, looks)
	if g.stopListening(listener, heard); heard {
		g.signal() // for awaitJob
	} else if spent != nil {
		g.drop()
	}
	// The look may have seen this very job, and only its end shows that.
	err := g.awaitJob(ctx)
	if spent != nil && err != nil && !errors.Is(err, ErrUnknownOutcome) {
		return spent
	}
	return err
}

// checkOnce counts a grant as a look, for the call's next attempt.
func (g *Grant) checkOnce(ctx context.Context, ids []onceID, sent time.Duration) error {
	for i := 0; g.granted && i < len(ids); i++ {
		id, r := &ids[i], g.record(ids[i].claim)
		if r.Version > 0 {
			return g.spent(id.claim, repeated(r.Value, id.job))
		}
		for !id.Covers(r.Drawn) {
			if err := g.lookBack(ctx, id, r.Grant.Header().Rules); err != nil {
				return err
			}
		}
		id.Unspent(sent, r.Drawn)
	}
	return nil
}

// redate is for a job within one shard that is sent long after its call. It looks at its ids with
// nothing held, and returns the time of a new call that would be as safe.
func (g *Grant) redate(ctx context.Context, job wire.Memo) (called time.Duration, _ error) {
	ids := idsOf(ctx)
	ids.watch(ctx, g.client, g.claims(), job)
	g.shard, called = g.client.member.File.ShardOf(g.claims()[0].Name), math.MaxInt64
	for i := range *ids {
		id := &(*ids)[i]
		if err := g.renew(ctx, id); err != nil {
			return 0, err
		}
		called = min(called, id.Dated())
	}
	return called, nil
}

// renew extends the watch on an id that has no ticket, and mends it first if it has run out.
func (g *Grant) renew(ctx context.Context, id *onceID) error {
	for {
		sent := shell.Now()
		if err := g.lookNow(ctx, id, id.job); isRepeat(err) {
			return g.spent(id.claim, err)
		} else if err != nil {
			return err
		}
		if now := shell.Now(); id.Covers(now) {
			id.Unspent(sent, now)
			return nil
		}
		s, rules := g.home(), make(chan uint16, 1)
		if !s.loop.Do(func() { rules <- s.session.Rules() }) {
			return ErrClosed
		}
		if err := g.lookBack(ctx, id, <-rules); err != nil {
			return err
		}
	}
}

// lookBack mends a watch if its id has not lapsed while the call could not watch it. An answer that is slow counts for nothing.
func (g *Grant) lookBack(ctx context.Context, id *onceID, rules uint16) error {
	if !wire.LapseTraces.In(rules) { // which would ignore the question, and seem to say no
		return g.spent(id.claim, session.ErrLapsed)
	}
	s, by, cited := g.shardOf(id), id.Dated(), make(chan uint64, 1)
	if !s.loop.Do(func() { cited <- s.session.CertifiedBy(by) }) {
		return ErrClosed
	}
	now := shell.Now()
	err := g.lookNow(ctx, id, wire.LookBack(id.Unseen(now), <-cited))
	switch fresh := once.NewWatch(now, g.client.member.File.Remembers()); {
	case isRepeat(err) && !g.granted: // the next look says by which job
		return nil
	case isRepeat(err), errors.Is(err, session.ErrLate): // the former only if the grant is lost
		return g.spent(id.claim, session.ErrLapsed)
	case err == nil && fresh.Covers(shell.Now()):
		id.Watch = fresh
	}
	return err
}

func (g *Grant) lookNow(ctx context.Context, id *onceID, job wire.Memo) error {
	answer := make(chan *look, 1)
	g.look(id, job, 0, answer)
	select {
	case <-ctx.Done():
		return g.interrupted(ctx)
	case l := <-answer:
		return l.err
	}
}

// isRepeat reports whether an error says that a Once id has been used.
func isRepeat(err error) bool {
	return errors.Is(err, ErrAlreadyCommitted) || errors.Is(err, ErrCondition) || errors.Is(err, ErrIDReused)
}

// repeated is the error of a job whose id has this value.
func repeated(value []byte, job wire.Memo) error {
	if job.Alone() && wire.ReadMemo(value).Alone() {
		return ErrCalledOff
	}
	return session.Repeated(value, job)
}

func (g *Grant) spent(claim int, how error) error {
	if errors.Is(how, ErrCondition) {
		return ErrCondition
	}
	return &idError{how, string(g.claims()[claim].Name[1:])}
}

// idError is what the cluster has said about a Once id.
type idError struct {
	how error
	id  string
}

func (e *idError) Error() string { return fmt.Sprintf("%v: %q", e.how, e.id) }
func (e *idError) Unwrap() error { return e.how }
