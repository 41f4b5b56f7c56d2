package lockledger

import (
	"context"
	"errors"
	"fmt"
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
func (g *Grant) takeOnce(ctx context.Context, ids *onceIDs) error {
	if ids == nil {
		ids = idsOf(ctx)
	}
	ids.watch(ctx, g.client, g.claims(), g.draft.memo)
	sent := shell.Now()
	if err := g.start(ctx); err != nil {
		return err
	}
	return g.taken(g.unlessBlocked(ctx, func(ctx context.Context) error { return g.awaitOnce(ctx, *ids, sent) }))
}

// look is one look at an id, and the watcher of its request.
type look struct {
	session.Request
	id      *onceID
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
func (g *Grant) awaitOnce(ctx context.Context, ids []onceID, sent time.Duration) error {
	again := time.NewTicker(once.LookEvery)
	defer again.Stop()
	listener, heard := g.listen(), false
	defer func() { g.stopListening(listener, heard) }()
	answers, looking := make(chan *look, len(ids)), make([]bool, len(ids))
	// An id in a later shard has no ticket until the earlier ones are held. If a call with a
	// short deadline did not look now, its job could be tried in vain until the id had lapsed.
	for i := range ids {
		looking[i] = g.span != nil && g.span.Later(ids[i].claim)
		if looking[i] {
			g.look(&ids[i], ids[i].job, answers)
		}
	}
	for {
		select {
		case <-listener:
			heard = true
			return g.checkOnce(ctx, ids, sent)
		case <-ctx.Done():
			return g.interrupted(ctx)
		case <-again.C:
			for i := range ids {
				if !looking[i] {
					looking[i] = true
					g.look(&ids[i], ids[i].job, answers)
				}
			}
		case l := <-answers:
			looking[l.id.claim] = false
			if isRepeat(l.err) && !l.id.job.Alone() { // which needs the id's value, and has no record to wait for
				return g.spent(l.id.claim, l.err)
			} else if l.err == nil {
				l.id.Unspent(l.sent, shell.Now())
			}
		}
	}
}

func (g *Grant) look(id *onceID, job wire.Memo, answers chan<- *look) {
	l := &look{id: id, sent: shell.Now(), answers: answers}
	l.Op, l.Watcher = session.OpOf(wire.Op{Verb: wire.Look, Claims: g.claims()[id.claim:][:1], Job: job}), l
	s := g.client.shard(g.client.member.File.ShardOf(l.Op.Claims[0].Name))
	if !s.loop.Do(func() { s.session.Submit(&l.Request) }) {
		l.Ended(ErrClosed)
	}
}

// checkOnce counts a grant as a look, for the call's next attempt.
func (g *Grant) checkOnce(ctx context.Context, ids []onceID, sent time.Duration) error {
	for i := 0; g.granted && i < len(ids); i++ {
		id, r := &ids[i], g.record(ids[i].claim)
		if r.Version > 0 {
			return g.spent(id.claim, repeated(r.Value, id.job))
		}
		for !id.Covers(r.Drawn) {
			if err := g.lookBack(ctx, id); err != nil {
				return err
			}
		}
		id.Unspent(sent, r.Drawn)
	}
	return nil
}

// lookBack asks whether a held id has lapsed while the call could not watch it. An answer that is slow counts for nothing.
func (g *Grant) lookBack(ctx context.Context, id *onceID) error {
	if g.record(id.claim).Grant.Header().Rules < 2 {
		return g.spent(id.claim, session.ErrLapsed)
	}
	now, answer := shell.Now(), make(chan *look, 1)
	g.look(id, wire.LookBack(id.Unseen(now)), answer)
	select {
	case <-ctx.Done():
		return g.interrupted(ctx)
	case l := <-answer:
		if errors.Is(l.err, session.ErrLate) || isRepeat(l.err) { // the latter only if the grant is lost
			return g.spent(id.claim, session.ErrLapsed)
		}
		if fresh := once.NewWatch(now, g.client.member.File.Remembers()); l.err == nil && fresh.Covers(shell.Now()) {
			id.Watch = fresh
		}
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
	return fmt.Errorf("%w: %q", how, g.claims()[claim].Name[1:])
}
