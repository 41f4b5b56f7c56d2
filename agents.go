package lockledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/through"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// WithAgents has the client make its calls through agents, each given as HOST:PORT, which hold the sessions. Without this option
// or [WithGateways], the client takes them from LOCKLEDGER_AGENTS, with commas between. With no address, it has sessions of its own.
//
// The client still accepts only what the witnesses have certified for its very call. But it trusts its agent to keep
// its locks and to write nothing of its own, so never use one that the provider runs. See docs/workers.md.
//
// The client picks one agent, and moves to another when that dies, hangs, stops or lies. Its grants at the first are then lost,
// and its writes under way give [ErrUnknownOutcome]. So does any failure of a write that has no proof. [WithEarlyCommits] has no effect.
func WithAgents(addresses ...string) Option {
	return func(c *Client) { c.agentAddresses, c.wayGiven = slices.Clone(addresses), true }
}

func (c *Client) connectAgents(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	c.earlyCommits = false
	c.asked = stream.Options{Flags: stream.OneTry}
	if label := c.member.Badge.Label; label != defaultLabel() { // each label costs the agent a session
		c.asked.Label = label
	}
	c.agents, err = through.Open(ctx, through.Config{
		Member: c.member, Addresses: c.agentAddresses, Lease: c.lease, Unsent: &unsent, Evidence: c.evidence.keep, Adopted: c.adopted,
	})
	return withCause(ctx, err)
}

// withCause gives a call through an agent the error that any other has once its context has ended.
func withCause(ctx context.Context, err error) error {
	interrupted, is := errors.AsType[*through.Interrupted](err)
	switch {
	case !is:
		return err
	case interrupted.Outage != nil:
		return fmt.Errorf("%w (%w)", interrupted.Outage, ended(ctx))
	}
	return ended(ctx)
}

// relayed is the watcher of a grant that no session has, but an agent.
type relayed struct {
	*watcher
	request *through.Request
}

// through returns the request that an agent has answered, or nil.
func (g *Grant) through() *through.Request {
	if r, is := g.request.Watcher.(*relayed); is {
		return r.request
	}
	return nil
}

// An agent keeps a grant for at most this long without a renewal.
const longestHold = time.Minute

// takeThrough is take for a client that has agents.
func (g *Grant) takeThrough(ctx context.Context) error {
	c := g.client
	r, how := c.newCall(stream.Acquire)
	how.Locks = g.locks()
	how.HoldMs, how.MaxAgeMs = uint32(min(c.lease, longestHold).Milliseconds()), math.MaxInt64
	if c.lease != defaultLease {
		how.LeaseMs = uint32(c.lease.Milliseconds())
	}
	if g.request.Op.Verb == wire.Try {
		how.Flags |= stream.NoWait
	}
	if ids := g.request.IDs; ids != nil {
		if how.Memo = ids.Job; !ids.Outside {
			how.Flags |= stream.Repeatable
		}
	}
	return g.askAgent(ctx, r, how)
}

func (c *Client) newCall(kind stream.Kind) (*through.Request, *stream.Call) {
	r, how := c.agents.New()
	how.Kind, how.Options = kind, c.asked
	return r, how
}

// readThrough is read or peek for a client that has agents.
func (g *Grant) readThrough(ctx context.Context, flags stream.Option) error {
	r, how := g.client.newCall(stream.Get)
	how.Locks, how.Flags = g.locks(), how.Flags|flags
	return g.askAgent(ctx, r, how)
}

func (g *Grant) locks() []stream.Lock {
	records := g.claims()[wire.IDs(g.claims()):]
	locks := make([]stream.Lock, len(records))
	for i, claim := range records {
		locks[i] = stream.Lock{Mode: claim.Mode, Name: string(claim.Name)}
	}
	return locks
}

// runThrough is run for a client that has agents. The agent gets the caller's own steps, and makes the same plan of them.
func (a *applying) runThrough(ctx context.Context) error {
	r, how := a.grant.client.newCall(stream.Apply)
	r.Plan, how.Changes = &a.job.Plan, a.changes
	if how.Turn = a.job.Plan.Turn; len(how.Changes) == 0 {
		how.Kind, how.Label = stream.CallOff, ""
	}
	if err := a.grant.askAgent(ctx, r, how); err != nil {
		return err
	}
	a.job.Result = a.grant.through().Result
	return nil
}

func onStream(steps []Step) (changes []stream.Change) {
	for _, step := range steps {
		if k, is := step.(Change); is {
			changes = append(changes, k.onStream())
		}
	}
	return changes
}

func (k *Change) onStream() stream.Change {
	change := stream.Change{Action: stream.Put, Name: k.name, Value: k.value, Amount: k.amount, Floor: k.floor, Version: k.version}
	if k.action == wire.Add {
		change.Action = stream.Add
	} else if k.action == wire.Put && k.value == nil {
		change.Value = []byte{}
	}
	if k.floored {
		change.Conditions |= stream.AtLeast
	}
	if k.pinned {
		change.Conditions |= stream.IfVersion
	}
	if k.exists {
		change.Conditions |= stream.IfExists
	}
	return change
}

// askAgent makes the grant's request through an agent, and takes its records from the proof.
func (g *Grant) askAgent(ctx context.Context, r *through.Request, how *stream.Call) error {
	c, request := g.client, &g.request
	if err := c.mayClaim(g.claims()); err != nil {
		return err
	}
	switch {
	case !c.member.Credential.Role.May(cluster.Worker) && request.Op.Exclusive(): // the agent's refusal would have no proof
		return fmt.Errorf("%w: a reader's profile takes only shared locks, and no id", ErrDenied)
	case ctx.Err() != nil:
		return ended(ctx)
	case c.closed.Load():
		return ErrClosed
	}
	if how.Kind != stream.Acquire { // that has asked
		if err := c.agents.Refusal(ctx); err != nil {
			return err
		}
	}
	op := &r.Op
	r.Records = request.Records
	if op.Verb, op.Claims = request.Op.Verb, g.claims(); op.Verb == wire.Peek {
		op.Name = op.Claims[0].Name
	} else if request.IDs != nil {
		op.Job = request.IDs.Job
		for _, id := range request.IDs.List {
			op.Terms, how.IDs = append(op.Terms, id.Terms), append(how.IDs, stream.ID{Name: string(wire.UserName(id.Name)), Issued: id.Issued})
		}
	}
	r, answer, err := r.Do(ctx, request.RunBy, (*watcher)(g))
	if err != nil {
		return withCause(ctx, err)
	} else if request.Watcher = (&relayed{(*watcher)(g), r}); answer != wire.Done {
		return session.Refusal(op.Verb, answer, r.About)
	}
	request.Records = r.Records
	g.granted = true
	return nil
}

// commitThrough is the rest of commit for a client that has agents.
func (g *Grant) commitThrough(ctx context.Context, lost bool) error {
	if err := g.mayCommit(ctx, lost); err != nil {
		return err
	}
	d, claims := g.draft, g.claims()
	kind := [...]stream.Kind{saveWrites: stream.Commit, markDone: stream.MarkDone, markFailed: stream.MarkFailed}[d.intent]
	changes := make([]stream.Change, 0, len(d.asked))
	for _, w := range d.asked {
		change := stream.Change{Name: string(claims[w.Claim].Name), Value: w.Value}
		if !w.Delete && w.Value == nil {
			change.Value = []byte{}
		}
		changes = append(changes, change)
	}
	answer, err := g.through().Commit(ctx, kind, changes, d.writes, d.outside)
	switch {
	case answer == wire.Full && d.outside && g.through().Saved(g.request.IDs.Failure(claims)):
		err = session.ErrFailedForRoom
	case err == nil:
		err = session.Refusal(wire.Commit, answer, nil)
	}
	g.endedThrough(err == nil)
	return err
}

// releaseThrough is the rest of Release for a client that has agents.
func (g *Grant) releaseThrough(ctx context.Context) error {
	g.mu.Lock()
	ending, lost := g.ending, g.gone
	g.ending = true
	g.mu.Unlock()
	if ending {
		return nil
	}
	late, began := g.heldTooLong(), g.client.begin()
	g.endedThrough(false)
	err := withCause(ctx, g.through().Release(ctx))
	if late && !errors.Is(err, ErrClosed) {
		err = errHeldTooLong
	} else if lost && err == nil {
		err = ErrLost
	}
	return g.observedEnd("release", began, err)
}

func (g *Grant) endedThrough(committed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lose()
	g.hold.stop()
	g.committed = committed
}

// proofThrough is Proof for a client that has agents.
func (g *Grant) proofThrough(committed bool) *wire.Proof {
	writes := g.through().Result.Writes
	if g.draft != nil && committed {
		writes = g.draft.writes
	}
	return g.through().Proof(g.client.member.Newest().File, writes)
}

// probeThrough tries a lock through an agent, and returns the batch that has answered.
func (c *Client) probeThrough(ctx context.Context, name string) (batch wire.Position, _ error) {
	g, err := c.newGrant(wire.Try, []Lock{Shared(name)})
	if err != nil {
		return batch, err
	}
	if err = g.take(ctx); g.through() != nil {
		g.drop()
		for p := range g.through().Places {
			batch = p.Header.Position(c.member.File.ID)
		}
	}
	forbidden := g.through() != nil && errors.Is(err, session.ErrForbidden) // to the agent's own key
	keptBack := errors.Is(err, ErrDenied) && !c.member.Rights().Reads([]byte(name)) && !wire.AnyKeyProbes.In(c.member.Newest().File.MaxRules())
	if forbidden || keptBack {
		err = nil
	}
	return batch, err
}
