package through

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/inturn"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Request is an Acquire, Get, Apply or CallOff, with what has been proved of it.
type Request struct {
	verify.Call

	until    atomic.Int64  // see Until
	renewing atomic.Bool   // a renewal has been sent since the last promise
	runBy    time.Duration // as in session.Request
	agents   *Agents
	call     *call
}

// A call that has moved so often, with ever longer pauses, has waited for about as long as a session would.
const maxMoves = 32

// errLie is for an answer that fails its checks.
var errLie = errors.New("has given a false answer")

// Do makes a call, of which op is the log's form, and returns Done or a refusal that has been proved. One that writes is
// sent only once. Any other moves on to the next agent if its own fails or lies. Lost may be called at any time for an Acquire.
// The call is given up at runBy, unless that is zero.
func (a *Agents) Do(ctx context.Context, how stream.Call, op wire.Op, runBy time.Duration, lost func()) (*Request, wire.Answer, error) {
	if runBy == 0 {
		return a.do(ctx, how, op, 0, lost)
	}
	inTime, cancel := context.WithCancel(ctx) // a deadline would change how long the call waits in an outage
	defer cancel()
	defer time.AfterFunc(runBy-shell.Now(), cancel).Stop()
	r, answer, err := a.do(inTime, how, op, runBy, lost)
	if err == nil || inTime.Err() == nil || ctx.Err() != nil {
		return r, answer, err
	} else if errors.Is(err, session.ErrUnknownOutcome) {
		return nil, 0, session.Unknown(errors.New("the Apply has reached its limit, and its agent cannot prove that it has not run"))
	}
	return nil, 0, session.ErrLate
}

// errMaybeOwn is for a try that has moved. An agent that has failed keeps what it had granted for a while.
var errMaybeOwn = fmt.Errorf("%w: the call has moved to another agent, and its first attempt may still hold the records", session.ErrUnavailable)

func (a *Agents) do(ctx context.Context, how stream.Call, op wire.Op, runBy time.Duration, lost func()) (*Request, wire.Answer, error) {
	for lies, moves, sentBefore := 0, 0, false; ; moves++ {
		c, err := a.conn(ctx)
		if err != nil {
			return nil, 0, err
		}
		r := &Request{Call: verify.Call{Op: op}, runBy: runBy, agents: a, call: &call{Call: how, conn: c}}
		answer, err := r.try(ctx, c, lost)
		if r.call.sent {
			c.noteOutcome(answer, err)
		}
		if errors.Is(err, errLie) {
			lies++
		}
		switch {
		case err == nil && sentBefore && errors.Is(session.Refusal(op.Verb, answer, nil), session.ErrBusy):
			return nil, 0, errMaybeOwn
		case err == nil:
			return r, answer, nil
		case r.call.sent && r.call.writes():
			return nil, 0, r.call.unknown(ctx, err)
		case a.open.Err() != nil:
			return nil, 0, session.ErrClosed
		case ctx.Err() != nil:
			return nil, 0, r.call.interrupted()
		case lies == len(a.Addresses) || moves == maxMoves:
			return nil, 0, fmt.Errorf("%w: %s", session.ErrUnavailable, err.Error())
		case errors.Is(err, agentlink.ErrFull) && op.Verb != wire.Try: // as when the worker has yet to read other calls' values
			select {
			case <-time.After(min(firstPause<<moves, longestPause)):
			case <-ctx.Done():
				return nil, 0, r.call.interrupted()
			}
			continue
		case !errors.Is(err, errMoved) && !errors.Is(err, agentlink.ErrStopping) && !closed(c.left):
			return nil, 0, err
		}
		if sentBefore = sentBefore || r.call.sent; a.current.Load() == c { // one that has been replaced may be sound, and keeps its waiters
			c.leave()
		}
	}
}

// try makes the call at one agent, under a new nonce. It keeps a grant only if it returns Done.
func (r *Request) try(ctx context.Context, c *conn, lost func()) (answer wire.Answer, err error) {
	k, a := r.call, r.agents
	c.judging.Add(1)
	defer c.judged()
	if k.Kind == stream.Apply && r.runBy != 0 {
		if k.RunByUs, err = c.timeOfDay(ctx, r.runBy); err != nil {
			return 0, err
		}
	}
	rand.Read(r.Nonce[:])
	k.Nonce = r.Nonce
	then := a.Member.Trusted()
	if err := c.send(ctx, k); err != nil {
		return 0, err
	} else if r.InTurn() {
		inturn.Sent(ctx)
	}
	if err = k.wait(ctx, true); err == nil {
		answer, err = r.check(ctx, k, then, func(t *verify.Trust) (wire.Answer, error) { return r.Check(t, k.answer.Proof) })
	}
	if err == nil && answer == wire.Done && k.Kind == stream.Acquire {
		err = r.keep(ctx, lost)
	}
	if err != nil || answer != wire.Done {
		k.giveUp()
	}
	return answer, err
}

// check returns what the proof of an answered call shows. If that is nothing, the error says what the agent has said.
func (r *Request) check(ctx context.Context, k *call, then []*cluster.File, shows func(*verify.Trust) (wire.Answer, error)) (wire.Answer, error) {
	a := r.agents
	trust := verify.Trust{Then: then, Now: a.Member.Trusted(), Certificates: a.checked.Load()}
	answer, err := shows(&trust)
	for behind, is := errors.AsType[*verify.Behind](err); is; behind, is = errors.AsType[*verify.Behind](err) {
		if err = a.followHandOver(ctx, k.conn, trust.Now, behind.Shard); err != nil && ctx.Err() != nil {
			return 0, new(Interrupted) // the caller's time is up, which is no fault of the agent's
		} else if err != nil {
			k.conn.leave()
			return 0, err
		}
		trust.Now = a.Member.Trusted()
		answer, err = shows(&trust)
	}
	switch failed := k.answer.Failure != nil; {
	case errors.Is(err, cluster.ErrLaterRelease):
		return 0, fmt.Errorf("%w: %w", session.ErrDenied, err)
	case verify.Unjudged(err):
		return 0, fmt.Errorf("%w: %w", session.ErrUnavailable, err)
	case err != nil:
		return 0, r.report(k, err)
	case failed && answer == verify.Unproved && k.writes():
		return 0, fmt.Errorf("the agent at %s says, with no proof: %s", k.conn.address(), k.answer.Failure.Message)
	case failed && (answer == verify.Unproved || answer == wire.Done) && !k.writes():
		return 0, k.hearsay()
	case answer != verify.Unproved:
		r.noteSessions()
		if !slices.Contains(denials, answer) {
			k.conn.served.Do(a.served)
		}
		return answer, nil
	case k.writes() && r.Spans():
		return 0, errors.New("the agent says that it is saved, but has no proof from every shard")
	}
	return 0, r.report(k, errors.New("its proof does not show that"))
}

func (r *Request) noteSessions() {
	for p := range r.Places {
		if last, short := &r.agents.sessions[p.Header.Shard], uint64(p.Opener.Short); last.Load() != short {
			last.Store(short)
		}
	}
}

// report keeps the evidence of a lie, and leaves the agent.
func (r *Request) report(k *call, lie error) error {
	k.conn.leave()
	k.conn.shun()
	member := r.agents.Member.Newest()
	shard := member.File.ShardOf(r.Claims[0].Name)
	accusation := evidence.Accusation{Charge: evidence.BadAgent, Shard: shard, Epoch: cluster.FirstEpoch(member.File.Set()), Accused: k.conn.key}
	report := evidence.SignReport(member, accusation, evidence.Particulars{Record: r.Claims[0].Name}, slices.Concat(k.Nonce[:], k.answer.Proof))
	if verdict, err := evidence.Make(member.File, report); err == nil { // or else the worker's own certificate has been retired
		r.agents.Evidence(verdict)
	}
	return k.conn.accused(lie)
}

func (c *conn) accused(lie error) error {
	return fmt.Errorf("the agent at %s %w: %s", c.address(), errLie, lie.Error())
}

func (c *conn) address() string { return c.agents.Addresses[c.n] }

// These say only that the call was not served, which an agent is always free to bring about. A worker acts on any other error.
var needNoProof = []error{
	session.ErrUnavailable, session.ErrOverloaded, session.ErrLost, session.ErrDenied, session.ErrInvalid, session.ErrTooLarge, session.ErrFull,
	agentlink.ErrNoGrant, agentlink.ErrNoCall, context.Canceled, context.DeadlineExceeded,
}

// hearsay is the error of a Failed that has no proof.
func (k *call) hearsay() error {
	err := agentlink.ErrorOf(k.answer.Failure)
	if slices.ContainsFunc(needNoProof, func(refusal error) bool { return errors.Is(err, refusal) }) {
		return err
	}
	return fmt.Errorf("%w: the agent at %s has no proof of its answer (%s)", session.ErrUnavailable, k.conn.address(), err.Error())
}

// CheckTurn returns nil unless the job has run before the one ahead of it in a batch had ended. It then reports the agent.
func (r *Request) CheckTurn(before *Request) error {
	if !r.Passed(&before.Call) {
		return nil
	}
	return session.Unknown(r.report(r.call, errors.New("it has run a job of a batch out of its turn")))
}

func (k *call) broken(why error) string {
	return fmt.Sprintf("the stream to the agent at %s has ended: %v", k.conn.address(), why)
}

// interrupted is the error of a call whose context has ended. As for a session, it is also ErrUnavailable if an answer was overdue.
func (k *call) interrupted() error {
	if k.conn.silent() || closed(k.answered) && k.answer.Failure != nil && errors.Is(agentlink.ErrorOf(k.answer.Failure), session.ErrUnavailable) {
		return &Interrupted{session.ErrUnavailable}
	}
	return new(Interrupted)
}

// unknown is the error of a write that has been sent, and of which nothing has been proved.
func (k *call) unknown(ctx context.Context, why error) error {
	if ctx.Err() != nil {
		why = ctx.Err()
	} else if k.err != nil {
		why = errors.New(k.broken(why))
	}
	return session.Unknown(why)
}

// timeoutOf rounds up, so that the agent does not give up before its caller.
func timeoutOf(ctx context.Context) uint32 {
	deadline, bounded := ctx.Deadline()
	if !bounded {
		return 0
	}
	return uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
}
