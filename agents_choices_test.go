package lockledger_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/echoed"
	"github.com/lockledger/lockledger/internal/host/inturn"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// The agents here forge nothing. They lie by what they ask of the log under a worker's nonce, and by what they show of its answers.

func pick[T any](r *rand.Rand, of ...T) T { return of[r.IntN(len(of))] }

// chooser has a session in which it can make any single request.
type chooser struct {
	*bank
	member  *cluster.Member
	session *session.Session
	do      func(func()) bool
}

type events chan error

func (e events) Granted()        { e <- nil }
func (events) Lost()             {}
func (e events) Ended(err error) { e <- err }

func (c *chooser) submit(r *session.Request) events {
	heard := make(events, 4)
	r.Watcher = heard
	c.do(func() { c.session.Submit(r) })
	return heard
}

func adding(claims []wire.Claim, amount uint64) (p wire.Plan) {
	for _, claim := range claims {
		change := wire.Change{Action: wire.Add, Amount: amount, Floor: math.MinInt64}
		if wire.IsOnce(claim.Name) {
			change = wire.Change{Action: wire.Spend}
		}
		p.Changes = append(p.Changes, change)
	}
	p.Memo = wire.NewMemo(claims, wire.EncodeChanges(p.Changes...)).Done()
	return p
}

// use gives an id any of its endings, or leaves it unused.
func (c *chooser) use(r *rand.Rand, id lockledger.Lock, name string) (used bool) {
	switch r.IntN(7) {
	case 0:
		return false
	case 1, 2:
		c.apply(nil, id, lockledger.Add(name, 1+r.Int64N(2)))
	case 3:
		c.apply(lockledger.ErrCondition, id, lockledger.Add(name, -1).AtLeast(0))
	case 4:
		c.check(c.CallOff(c.ctx, id))
	case 5:
		c.check(c.hold(id, lockledger.Exclusive(name)).Commit(c.ctx))
	default:
		c.check(c.hold(id, lockledger.Exclusive(name)).MarkFailed(c.ctx))
	}
	return true
}

// anyCall is what a worker may ask with an id and a record.
func anyCall(r *rand.Rand, claims []wire.Claim) wire.Op {
	op := wire.Op{Verb: pick(r, wire.Acquire, wire.Try, wire.Apply, wire.Apply), Claims: claims, Terms: []wire.Terms{{}}, Nonce: wire.Nonce{1}}
	if op.Job = wire.NewMemo(claims, wire.UnknownChanges(claims)).Done(); op.Verb == wire.Apply {
		op.Plan = new(adding(claims, 1))
		if op.Job = op.Plan.Memo.OfApply(); r.IntN(3) == 0 {
			op.Claims, op.Plan, op.Job = claims[:1], &wire.Plan{Changes: op.Plan.Changes[:1], Memo: wire.CallOff}, wire.CallOff
		}
	}
	return op
}

// anyRequest is what an agent may make of that call: under its nonce, or else as a holder that stands in its way.
func anyRequest(r *rand.Rand, call *wire.Op, claims []wire.Claim) *session.Request {
	q := &session.Request{Op: session.Op{Verb: pick(r, wire.Acquire, wire.Try, wire.Look, wire.Apply, wire.Apply), Claims: pick(r, call.Claims, call.Claims, claims[:1], claims[1:])}}
	plan := adding(q.Op.Claims, pick[uint64](r, 1, 1, 2))
	plan.Memo = pick(r, plan.Memo, plan.Memo, adding(claims, 2).Memo, wire.CallOff, wire.Unclear, wire.Memo{}, wire.NewMemo(claims, wire.UnknownChanges(claims)))
	asks := pick(r, call.Job, plan.Memo.OfApply())
	switch q.Op.Verb {
	case wire.Look:
		q.Op = session.OpOf(wire.Op{Verb: wire.Look, Claims: claims[:1], Job: asks})
	case wire.Apply:
		if form := r.IntN(3); form == 0 {
			plan.Post = &wire.Post{Home: wire.Ref{Op: 1}, Legs: wire.Legs{{Pin: wire.Ref{Shard: 1, Op: 1}}}}
		} else if form == 1 && wire.IDs(q.Op.Claims) == 1 {
			plan.Turn = wire.Turn{Line: 1 + r.Uint64N(1000), Place: r.Uint32N(2)}
		}
		q.Job = &session.Job{Plan: plan}
	}
	if q.Op.Verb != wire.Acquire || r.IntN(2) == 0 {
		if q.Trail = session.NewTrail(call.Nonce); wire.IDs(q.Op.Claims) > 0 {
			q.IDs = &session.IDs{Job: asks, List: []session.ID{{Name: claims[0].Name}}}
		}
	}
	return q
}

// gather makes a few requests. It returns each certified item as a clipping of its own, and what the id then remembers.
func (c *chooser) gather(r *rand.Rand, call *wire.Op, claims []wire.Claim) (items wire.Clippings, memo []byte) {
	var made []*session.Request
	for range 1 + r.IntN(5) {
		made = append(made, anyRequest(r, call, claims))
		c.submit(made[len(made)-1])
		look := &session.Request{Op: session.OpOf(wire.Op{Verb: wire.Look, Claims: claims[:1]})}
		<-c.submit(look) //nolint:errcheck // it is answered after that request, and never waits
	}
	for _, q := range made {
		c.do(func() { c.session.Release(q) })
	}
	last := &session.Request{Op: session.Op{Verb: wire.Acquire, Claims: claims[:1]}}
	c.check(<-c.submit(last))
	memo = last.Records[0].Value
	c.do(func() { c.session.Release(last) })
	for _, q := range made {
		var all wire.Clippings
		if q.Trail != nil {
			c.check(codec.Decode(q.Trail.AppendNew(nil), &all))
		}
		for _, k := range all {
			for _, leaf := range k.Leaves {
				items = append(items, wire.Clipping{Place: k.Place, Leaves: []wire.Leaf{leaf}})
			}
		}
	}
	return items, memo
}

// try shows a worker any of those items in any order, and returns how many proofs it has believed.
func (c *chooser) try(seed uint64) (believed int64) {
	r, id, name := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("id", seed), fmt.Sprint("record", seed)
	wasUsed := c.use(r, lockledger.Once(id), name)
	claims := []wire.Claim{{Mode: lock.Exclusive, Name: []byte(wire.OncePrefix + id)}, {Mode: lock.Exclusive, Name: []byte(name)}}
	op := anyCall(r, claims)
	items, memo := c.gather(r, &op, claims)
	trust := &verify.Trust{Then: c.member.Trusted(), Now: c.member.Trusted(), Certificates: new(verify.Certificates)}
	for range 24 {
		r.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
		call := &verify.Call{Op: op}
		answer, err := call.Check(trust, codec.Append(nil, new(items[:r.IntN(len(items)+1)])))
		switch {
		case err != nil || answer == verify.Unproved:
			continue
		case len(call.About) > 0 && (memo == nil || answer != wire.ReadMemo(memo).RepeatOfKind(op.Job)), len(call.About) == 0 && wasUsed,
			answer == wire.Done && op.Verb == wire.Apply && call.Result.Verdict == job.Done && wire.ReadMemo(memo) != op.Plan.Memo:
			c.t.Errorf("seed %d: the verb %v is told %v, and its id has the memo %x", seed, op.Verb, answer, memo)
			return believed
		}
		believed++
	}
	return believed
}

func TestNoChoiceOfAnAgentProvesAFalseAnswerAboutAnID(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := &chooser{bank: newBank(t, local.Options{Witnesses: 3, Coordinators: 1})}
	var err error
	c.member, err = profiles.LoadMember(c.cluster.Profile())
	c.check(err)
	host := shell.New(c.member, nil)
	defer host.Close()
	c.do = host.Run(0, func(env core.Env) core.Core {
		c.session = session.New(env, session.Config{Member: c.member, ID: 1, Lease: time.Minute, Signer: sig.GenerateKey(), ShutOut: host.ShutOut})
		return c.session
	}).Do
	const lanes, seeds = 32, 1600
	var believed atomic.Int64
	var trying sync.WaitGroup
	for lane := range uint64(lanes) {
		trying.Go(func() {
			for seed := lane; seed < seeds; seed += lanes {
				believed.Add(c.try(seed))
			}
		})
	}
	if trying.Wait(); believed.Load() < seeds {
		t.Errorf("only %d proofs showed anything", believed.Load())
	}
}

// scriptedAgent serves one stream, and gives take each call that has a nonce.
func (b *bank) scriptedAgent(take func(call *stream.Call) (answers []byte)) string {
	member, err := profiles.LoadMember(b.cluster.Agents[0].Dir())
	b.check(err)
	config, err := profiles.ServerTLS(member)
	b.check(err)
	l, err := tls.Listen("tcp", "127.0.0.1:0", config)
	b.check(err)
	go func() {
		conn, err := l.Accept()
		if l.Close(); err != nil {
			return
		}
		defer conn.Close()
		for in := (stream.Reader{From: conn, Max: stream.MaxCall}); err == nil; {
			var m stream.Message
			call := new(stream.Call)
			switch m, err = in.Next(); {
			case err == nil && m == nil:
				err = in.Fill()
			case err != nil || call.Parse(bytes.Clone(m)) != nil || call.Kind.IsNotice():
			case call.HasNonce():
				_, err = conn.Write(take(call))
			default:
				_, err = conn.Write((&stream.Answer{Version: stream.Version, MaxCalls: 100, NowUs: uint64(time.Now().UnixMicro())}).Append(nil, call.Kind, call.Number))
			}
		}
	}()
	return l.Addr().String()
}

func TestAWorkerReportsAnAgentThatRunsABatchOutOfOrder(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	opening := []lockledger.Step{lockledger.Once("opening"), lockledger.Add("a", 5)}
	jobs := [][]lockledger.Step{
		{lockledger.Once("first"), lockledger.Add("a", -5).AtLeast(0), lockledger.Add("b", 5)},
		{lockledger.Once("second"), lockledger.Add("b", -5).AtLeast(0), lockledger.Add("c", 5)},
	}
	b.apply(nil, opening...)
	run := func(call *stream.Call) []byte {
		trail, answer := session.NewTrail(call.Nonce), new(stream.Answer)
		if _, err := b.Apply(echoed.With(inturn.With(b.ctx, inturn.Job{Turn: call.Turn}), trail), jobs[call.Turn.Place]...); err != nil {
			answer.Failure = agentlink.FailureOf(err)
		}
		return answer.AppendWith(nil, call.Kind, call.Number, trail.AppendNew)
	}
	var first *stream.Call
	address := b.scriptedAgent(func(call *stream.Call) []byte {
		if call.Turn.Place == 0 {
			first = call
			return nil
		}
		// The repeat of any old job writes nothing, and moves the line on.
		_, _ = b.Apply(inturn.With(b.ctx, inturn.Job{Turn: first.Turn}), opening...)
		return append(run(call), run(first)...)
	})
	reported := make(chan lockledger.Evidence, 1)
	outcomes, err := b.through([]string{address}, lockledger.WithEvidence(func(e lockledger.Evidence) { reported <- e })).Batch(b.ctx, jobs)
	if !errors.Is(err, lockledger.ErrUnknownOutcome) || outcomes[0].Err != nil || outcomes[1].Ended() {
		t.Fatalf("the batch gives %v, and its jobs %v", err, outcomes)
	}
	select {
	case <-reported:
	case <-b.ctx.Done():
		t.Error("the agent is not reported")
	}
}

// The look that goes with a post finds the id unused, and the post finds it done by the other worker.
func TestAnHonestAgentProvesThatAPostHasLostItsID(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Agents: new(1)})
	const last = "{last-8452112}/"
	w, fees := b.through(b.cluster.AgentAddresses()), last+"fees"
	payer := b.on(0, "payer")
	b.apply(nil, lockledger.Add(fees, 0))
	held := b.hold(lockledger.Exclusive(payer))
	steps := []lockledger.Step{lockledger.Once(last + "job"), lockledger.Add(payer, -1), lockledger.Add(fees, 1)}
	told := make(chan error)
	go func() { _, err := w.Apply(b.ctx, steps...); told <- err }()
	b.awaitWaiterOn(payer)
	b.check(b.CallOff(b.ctx, lockledger.Once(last+"job")))
	busy := b.hold(lockledger.Exclusive(fees)) // so that the post is answered without a grant
	b.check(held.Release(b.ctx))
	if err := <-told; !errors.Is(err, lockledger.ErrCalledOff) {
		t.Errorf("the job is told %v", err)
	}
	b.check(busy.Release(b.ctx))
}
