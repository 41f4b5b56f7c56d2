package through

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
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
	// Records gets those of a grant or a job that is Done. The caller may give it room.
	Records []session.Record

	glanced  bool          // its proof has passed, but only Records has been kept of it
	studying sync.Once     // see study
	until    atomic.Int64  // see Until
	renewing atomic.Bool   // a renewal has been sent since the last promise
	runBy    time.Duration // as in session.Request
	agents   *Agents
	call     call
}

// New returns a request for its caller to fill in: the call that it is given, and the log's form of that in Op.
// Both are large, and copies of them would double each caller's stack. See journal/workers-stacks.md.
func (a *Agents) New() (*Request, *stream.Call) {
	r := &Request{agents: a}
	return r, &r.call.Call
}

// again returns a request that asks the same.
//
//go:noinline
func (r *Request) again() *Request {
	next, how := r.agents.New()
	next.Op, next.Records, next.runBy, *how = r.Op, r.Records[:0], r.runBy, r.call.Call
	return next
}

// A call that has moved so often, with ever longer pauses, has waited for about as long as a session would.
const maxMoves = 32

// errLie is for an answer that fails its checks.
var errLie = errors.New("has given a false answer")

// Do makes a call, and returns Done or a refusal that has been proved, with the request that has the proof. One that writes is
// sent only once. Any other moves on to the next agent if its own fails or lies. An Acquire's holder may be told of a loss at any time.
// The call is given up at runBy, unless that is zero.
func (r *Request) Do(ctx context.Context, runBy time.Duration, holder Holder) (*Request, wire.Answer, error) {
	if r.runBy = runBy; runBy == 0 {
		return r.do(ctx, holder)
	}
	return r.doInTime(ctx, holder)
}

// Holder has a grant.
type Holder interface{ Lost() }

func (r *Request) doInTime(ctx context.Context, holder Holder) (*Request, wire.Answer, error) {
	inTime, cancel := context.WithCancel(ctx) // a deadline would change how long the call waits in an outage
	defer cancel()
	defer time.AfterFunc(r.runBy-shell.Now(), cancel).Stop()
	r, answer, err := r.do(inTime, holder)
	if err == nil || inTime.Err() == nil || ctx.Err() != nil {
		return r, answer, err
	} else if errors.Is(err, session.ErrUnknownOutcome) {
		return nil, 0, session.Unknown(errors.New("the Apply has reached its limit, and its agent cannot prove that it has not run"))
	}
	return nil, 0, session.ErrLate
}

// errMaybeOwn is for a try that has moved. An agent that has failed keeps what it had granted for a while.
var errMaybeOwn = fmt.Errorf("%w: the call has moved to another agent, and its first attempt may still hold the records", session.ErrUnavailable)

func (r *Request) do(ctx context.Context, holder Holder) (*Request, wire.Answer, error) {
	for a, lies, moves, sentBefore := r.agents, 0, 0, false; ; r, moves = r.again(), moves+1 {
		c, err := a.conn(ctx)
		if err != nil {
			return nil, 0, err
		}
		answer, err := r.try(ctx, c, holder)
		if r.call.sent {
			c.noteOutcome(answer, err)
		}
		if errors.Is(err, errLie) {
			lies++
		}
		switch {
		case err == nil && sentBefore && errors.Is(session.Refusal(r.Verb, answer, nil), session.ErrBusy):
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
		case errors.Is(err, agentlink.ErrFull) && r.Verb != wire.Try: // as when the worker has yet to read other calls' values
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
func (r *Request) try(ctx context.Context, c *conn, holder Holder) (answer wire.Answer, err error) {
	k, a := &r.call, r.agents
	k.conn, k.awaited, k.verdict.request = c, true, r
	c.judging.Add(1)
	defer c.judged()
	if k.Kind == stream.Apply && r.runBy != 0 {
		if k.RunByUs, err = c.timeOfDay(ctx, r.runBy); err != nil {
			return 0, err
		}
	}
	rand.Read(r.Nonce[:])
	k.Nonce = r.Nonce
	k.verdict.then = a.Member.Trusted()
	inTurn := r.InTurn() // from the sending until the wait has ended, the request is its checker's
	if err := c.send(ctx, k); err != nil {
		return 0, err
	} else if inTurn {
		inturn.Sent(ctx)
	}
	if err = k.wait(ctx, true); err == nil {
		answer, err = r.check(ctx, k)
	}
	if err == nil && answer == wire.Done && k.Kind == stream.Acquire {
		err = r.keep(ctx, holder)
	}
	if err != nil || answer != wire.Done {
		k.giveUp()
	}
	return answer, err
}

// verdict is what the proof of a request or its commit shows.
type verdict struct {
	request   *Request
	writes    []wire.Write    // of a commit
	then, now []*cluster.File // as in verify.Trust. Now is nil until the proof has been checked.
	answer    wire.Answer
	err       error
}

// judge checks the proof of an answered call.
func (k *call) judge() {
	v, a := &k.verdict, k.conn.agents
	v.now = a.Member.Trusted()
	trust := verify.Trust{Then: v.then, Now: v.now, Certificates: a.checked.Load()}
	r := v.request
	if k.Kind.EndsGrant() {
		v.answer, v.err = r.CheckCommit(&trust, k.answer.Proof, k.Nonce, v.writes)
		return
	}
	// Most calls only read, and are then released. A refusal is checked again, since its caller needs more of it.
	if (r.Verb == wire.Acquire || r.Verb == wire.Get) && !slices.ContainsFunc(r.Claims, func(c wire.Claim) bool { return c.Writes() }) && len(k.answer.Proof) <= shortProof {
		v.answer, v.err = verify.Glance(&r.Op, &trust, k.answer.Proof, r.take)
		if r.glanced = v.err == nil && v.answer == wire.Done; r.glanced {
			return
		}
	}
	if v.answer, v.err = r.Check(&trust, k.answer.Proof); v.err == nil && v.answer == wire.Done {
		r.take(&r.Call)
	}
}

// take keeps what every caller needs of a call that is Done.
func (r *Request) take(checked *verify.Call) {
	r.agents.noteSessions(checked)
	for i := range checked.Tickets {
		r.Records = append(r.Records, session.RecordOf(&checked.Tickets[i].Grant.Item))
	}
}

// study checks a proof again of which only the records were kept, and now keeps all. The same bytes and files give the same answer.
func (r *Request) study() {
	if v := &r.call.verdict; r.glanced {
		r.studying.Do(func() {
			_, _ = r.Check(&verify.Trust{Then: v.then, Now: v.now, Certificates: r.agents.checked.Load()}, r.call.answer.Proof)
		})
	}
}

// Proof is as in verify.Call.
func (r *Request) Proof(f *cluster.File, writes []wire.Write) *wire.Proof {
	r.study()
	return r.Call.Proof(f, writes)
}

// check returns what the proof of an answered call shows. If that is nothing, the error says what the agent has said.
func (r *Request) check(ctx context.Context, k *call) (wire.Answer, error) {
	a, v := r.agents, &k.verdict
	if v.now == nil {
		k.judge()
	}
	for behind, is := errors.AsType[*verify.Behind](v.err); is; behind, is = errors.AsType[*verify.Behind](v.err) {
		if err := a.followHandOver(ctx, k.conn, v.now, behind.Shard); err != nil && ctx.Err() != nil {
			return 0, new(Interrupted) // the caller's time is up, which is no fault of the agent's
		} else if err != nil {
			k.conn.leave()
			return 0, err
		}
		k.judge()
	}
	answer, err := v.answer, v.err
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
		a.noteSessions(&r.Call)
		if !slices.Contains(denials, answer) {
			k.conn.served.Do(a.served)
		}
		return answer, nil
	case k.writes() && r.Spans():
		return 0, errors.New("the agent says that it is saved, but has no proof from every shard")
	}
	return 0, r.report(k, errors.New("its proof does not show that"))
}

func (a *Agents) noteSessions(checked *verify.Call) {
	for p := range checked.Places {
		if last, short := &a.sessions[p.Header.Shard], uint64(p.Opener.Short); last.Load() != short {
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
	return session.Unknown(r.report(&r.call, errors.New("it has run a job of a batch out of its turn")))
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
