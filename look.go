package lockledger

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A request for held locks may wait for long before it gets to an id's shard, and a Try that is busy never
// does. So a look at each id goes with the request, and a repeat hears of its id whatever it would wait for.

// takeOnce is take for a request with Once ids.
func (g *Grant) takeOnce(ctx context.Context) error {
	if err := g.admit(ctx); err != nil {
		return err
	}
	looks := g.sendLooks(ctx)
	defer looks.stop()
	if err := g.send(ctx, looks); err != nil {
		return err
	}
	return g.taken(g.unlessBlocked(ctx, looks.await))
}

// lookAgain proves to an agent's caller that an id is used, after a post has been told so. A post's own echo does not show the job's memo.
func (g *Grant) lookAgain(ctx context.Context) { _ = g.lookAtIDs(ctx) } // its caller has the answer

// lookAtIDs returns how the job of any used id has ended, or nil if all are unused.
func (g *Grant) lookAtIDs(ctx context.Context) (err error) {
	looks := g.sendLooks(ctx)
	defer looks.stop()
	for looks.unanswered() {
		select {
		case <-ctx.Done():
			return ended(ctx)
		case l := <-looks.answers:
			if looks.open[l.claim] = nil; endingOf(l.err) != nil {
				return l.err
			}
			err = cmp.Or(err, l.err)
		}
	}
	return err
}

// mayOutgrowItsID reports whether a shard may refuse a repeat as too large, because its records have grown. It does that before it looks at the ids.
func (g *Grant) mayOutgrowItsID() bool {
	return g.request.IDs != nil && len(g.claims()) > wire.MaxGetBytes/wire.MaxValue
}

func (g *Grant) sendLooks(ctx context.Context) *looks {
	n := len(g.request.IDs.List)
	all := &looks{grant: g, deadline: deadlineOf(ctx), open: make([]*look, n), answers: make(chan *look, n)}
	for i := range n {
		all.send(i)
	}
	return all
}

// looks are those of one request: one for each id.
type looks struct {
	grant    *Grant
	deadline time.Duration
	open     []*look
	answers  chan *look
	refused  bool // one was never sent
}

// look is one look at an id, and the watcher of its request.
type look struct {
	session.Request
	claim   int
	shard   *shard
	err     error
	answers chan<- *look
}

func (*look) Granted() {}
func (*look) Lost()    {}

func (l *look) Ended(err error) {
	l.err = err
	l.answers <- l
}

func (ls *looks) send(claim int) {
	c, ids := ls.grant.client, ls.grant.request.IDs
	l := &look{claim: claim, shard: c.shard(c.member.File.ShardOf(ids.List[claim].Name)), answers: ls.answers}
	l.Op = session.OpOf(wire.Op{Verb: wire.Look, Claims: ls.grant.claims()[claim : claim+1], Job: ids.Job})
	l.Trail = ls.grant.request.Trail
	l.IDs, l.Watcher, l.Deadline, ls.open[claim] = ids, l, ls.deadline, l
	if !l.shard.loop.Do(func() { l.shard.session.Submit(&l.Request) }) {
		l.Ended(ErrClosed)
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

// await is Grant.await, but also ends once a look shows that the job is not to run.
func (ls *looks) await(ctx context.Context) error {
	g := ls.grant
	listener := g.listen()
	heard, err := ls.until(ctx, listener)
	if g.stopListening(listener, heard); err == nil && !heard {
		return g.interrupted(ctx)
	}
	if err != nil {
		g.dismiss(err)
	}
	return err
}

// dismiss takes back what is unsent of a request whose call has its answer. A plain release would tell an audit that the call gave up.
func (g *Grant) dismiss(answer error) {
	if g.span != nil {
		g.span.Dismiss(answer)
	} else {
		g.home().loop.Do(func() { g.home().session.Unask(&g.request) })
	}
}

// until waits for an event, for ctx to end, or for a look that shows that the job is not to run. A Try is busy, a shard frozen or a request too large only if none does.
func (ls *looks) until(ctx context.Context, event <-chan struct{}) (heard bool, _ error) {
	for !heard || ls.unanswered() && (ls.grant.busy() || ls.grant.frozen() || ls.grant.tooLarge()) {
		select {
		case <-event:
			heard, event = true, nil
		case <-ctx.Done():
			return heard, nil
		case l := <-ls.answers:
			ls.open[l.claim] = nil
			if _, aboutID := errors.AsType[*session.IDError](l.err); aboutID || errors.Is(l.err, ErrCondition) {
				return heard, l.err
			}
			ls.refused = ls.refused || errors.Is(l.err, session.ErrOverloaded)
		}
	}
	if ls.refused && (ls.grant.busy() || ls.grant.tooLarge()) {
		return true, session.ErrOverloaded
	}
	return true, nil
}

// busy reports whether the event that was heard is the refusal of a Try.
func (g *Grant) busy() bool {
	return g.request.Op.Verb == wire.Try && !g.granted && errors.Is(g.err, ErrBusy)
}

// frozen reports whether that event is a freeze's refusal of a request across shards. Within one, the shard looks at the ids first.
func (g *Grant) frozen() bool {
	return g.client.spans(g.claims()) && !g.granted && errors.Is(g.err, ErrFrozen)
}

// tooLarge reports whether that event is a refusal for the size of the records' values.
func (g *Grant) tooLarge() bool { return !g.granted && errors.Is(g.err, ErrTooLarge) }
