package lockledger

import (
	"cmp"
	"context"
	"errors"

	"github.com/lockledger/lockledger/internal/host/echoed"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Get returns the values that up to [MaxGet] records had at one moment: nil for one that has none.
// It waits its turn like [Shared] locks, and takes one round for each shard.
func (c *Client) Get(ctx context.Context, names ...string) ([][]byte, error) {
	r, err := c.Read(ctx, names...)
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(names))
	for i, name := range names {
		values[i] = r.Value(name)
	}
	return values, nil
}

// Read is Get, and also gives the records' versions and a proof.
func (c *Client) Read(ctx context.Context, names ...string) (*Result, error) {
	began := c.begin()
	r, err := c.newRead(names)
	if err == nil {
		err = r.grant.read(ctx)
	}
	if err := c.observed("acquire", began, err); err != nil {
		return nil, err
	}
	return r, nil
}

func (g *Grant) read(ctx context.Context) error {
	if g.client.agents != nil {
		return g.readThrough(ctx, 0)
	}
	g.request.Trail = echoed.Of(ctx)
	if err := g.start(ctx, nil); err != nil {
		return err
	} else if g.span != nil && g.request.Trail != nil {
		return g.awaitMoment(ctx)
	}
	return g.awaitJob(ctx)
}

// awaitMoment ends an agent's Get across shards with an empty commit in each, which proves to its worker that all were held at once.
func (g *Grant) awaitMoment(ctx context.Context) error {
	if err := g.taken(g.unlessBlocked(ctx, g.await)); err != nil {
		return err
	}
	g.request.Trail.HeldTogether(len(g.claims()), g.record)
	g.span.Commit(nil, deadlineOf(ctx))
	if err := g.await(ctx); err != nil {
		return err
	} else if errors.Is(g.err, ErrUnknownOutcome) { // it wrote nothing
		g.err = ErrLost
	}
	return g.failure()
}

func (c *Client) newRead(names []string) (*Result, error) {
	locks := make([]Lock, 0, 4)
	for _, name := range names {
		locks = append(locks, Shared(name))
	}
	r, room, records := withRoom[Result](len(locks))
	wanted, err := claims(room, locks, MaxGet)
	if err != nil {
		return nil, err
	}
	r.grant.init(c, wire.Get, wanted, records)
	return r, nil
}

// awaitJob waits for the end of a request that ends by itself.
func (g *Grant) awaitJob(ctx context.Context) error {
	err := g.unlessBlocked(ctx, g.await)
	switch {
	case g.span != nil:
		g.drop()
		if err != nil || g.granted {
			return err
		}
	case err != nil && (patient.Of(ctx) == nil || !g.recall(err)):
		g.withdraw(err)
	}
	g.committed = g.err == nil
	if g.mayOutgrowItsID() && errors.Is(g.err, ErrTooLarge) {
		return cmp.Or(g.lookAtIDs(ctx), g.failure())
	}
	return g.failure()
}

// recall takes back an Apply whose caller has given up, and reports whether the cluster has said in time how it ended.
// A command would wait as long for its client to close, so it may as well learn that nothing was written.
func (g *Grant) recall(cause error) bool {
	if g.request.Job == nil && !g.posts() || g.stalled() {
		return false
	}
	g.drop()
	soon, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if !g.wait(soon.Done()) {
		return false
	}
	if errors.Is(g.err, ErrClosed) { // which is how a job ends by its release
		g.err = cause
	}
	return true
}

// withdraw ends a job whose caller has given up. Only the session knows whether it has been sent.
func (g *Grant) withdraw(cause error) {
	s := g.home()
	s.loop.Do(func() { s.session.Withdraw(&g.request, cause) })
	if ended := g.wait(s.loop.Done()); !ended {
		g.request.Abandon(cause)
	}
}
