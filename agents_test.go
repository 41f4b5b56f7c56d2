package lockledger_test

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/lab/falseagent"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

var allThroughAgents = flag.Bool("agents", false, "run every test that has a cluster through agents; add -skip 'SessionIs|EvictedHolder|Trail|NeverLeft|EarlierRelease|Outwaits', which need a session of their own")

func throughAgents(t testing.TB) bool {
	return *allThroughAgents || strings.HasPrefix(t.Name(), "TestThroughAgents/")
}

func TestThroughAgents(t *testing.T) {
	lengthy.Test(t)
	for name, test := range map[string]func(*testing.T){
		"jobs": TestJobs, "endings": TestEachEndingOfAJobIsToldApart, "several ids": TestACallIsDoneOnlyIfAllItsIDsAre,
		"marks": TestMarkingNeedsAnIDAndLosesNoWrite, "kinds of job": TestAnIDIsDoneOnlyForItsOwnKindOfJob,
		"a late Apply": TestAnApplyWaitsForItsOtherIDsOnlyUntilItsLimit, "earlier runs": TestACallOffReadsTheMarksOfEarlierRuns,
		"a grown job":  TestTheRepeatOfAJobWhoseRecordsHaveGrownIsToldThatItIsDone,
		"observed ids": TestAnObservedCallMayHaveAUsedAndAnUnusedID,
	} {
		t.Run(name, test)
	}
}

func (b *bank) through(addresses []string, options ...lockledger.Option) *bank {
	b.t.Helper()
	c, err := lockledger.Open(b.ctx, b.cluster.Profile(), append(options, lockledger.WithAgents(addresses...))...)
	b.check(err)
	b.t.Cleanup(func() { c.Close() })
	return &bank{c, b.t, b.ctx, b.cluster, addresses}
}

func (b *bank) falseAgent(profile string) *falseagent.Agent {
	member, err := profiles.LoadMember(profile)
	b.check(err)
	var stolen []*sig.PrivateKey
	for _, n := range []*local.Node{b.cluster.Coordinators[0], b.cluster.Witnesses[0]} {
		key, err := profiles.LoadKey(n.Dir())
		b.check(err)
		stolen = append(stolen, key)
	}
	a, err := falseagent.Start(falseagent.Config{Member: member, Honest: b.cluster.AgentAddresses()[0], Stolen: stolen})
	b.check(err)
	b.t.Cleanup(a.Close)
	return a
}

func TestAWorkerBelievesNoLieOfItsAgent(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Agents: new(1)})
	b.apply(nil, lockledger.Once(falseagent.SpentID), put("spent", 1))
	calls := map[stream.Kind]func(w *bank, id, from, to string) error{
		stream.Acquire: func(w *bank, id, from, to string) error {
			g, err := w.Acquire(w.ctx, lockledger.Once(id), lockledger.Exclusive(from), lockledger.Exclusive(to))
			if err == nil {
				err = g.Release(w.ctx)
			}
			return err
		},
		stream.Get: func(w *bank, _, from, to string) error {
			_, err := w.Get(w.ctx, from, to)
			return err
		},
		stream.Apply: func(w *bank, id, from, to string) error {
			_, err := w.Apply(w.ctx, lockledger.Once(id), lockledger.Add(from, -1), lockledger.Add(to, 1))
			return err
		},
		stream.Commit: func(w *bank, _, from, to string) error {
			g := w.hold(lockledger.Exclusive(from), lockledger.Exclusive(to))
			g.Set(from, []byte("90"))
			g.Set(to, []byte("110"))
			return g.Commit(w.ctx)
		},
	}
	var cases sync.WaitGroup
	for n, lie := range falseagent.Lies {
		for _, kind := range lie.About {
			for shard := range 2 {
				cases.Go(func() {
					t.Run(fmt.Sprint(lie.Name, "/", kind, "/", shard+1, " shards"), func(t *testing.T) {
						own, name := *b, fmt.Sprint(n, kind, shard)
						own.t = t
						// An id goes to the shard of the name between its braces.
						from, to := own.on(0, "from"+name), own.on(shard, "to"+name)
						own.apply(nil, put(from, 100), put(to, 100))
						own.tellLie(lie, kind, func(w *bank, try string) error { return calls[kind](w, try+"{"+from+"}", from, to) }, shard > 0)
					})
				})
			}
		}
	}
	cases.Wait()
}

// tellLie makes a call through an honest agent, and again once that lies.
func (b *bank) tellLie(lie *falseagent.Lie, kind stream.Kind, call func(w *bank, try string) error, spans bool) {
	agent, reports := b.falseAgent(b.cluster.Agents[0].Dir()), b.t.TempDir()
	w := b.through([]string{agent.Address()}, lockledger.WithEvidenceDir(reports), lockledger.WithEvidence(func(lockledger.Evidence) {}))
	b.check(call(w, "honest"))
	agent.Tell(lie.Only(kind))
	want, writes := lockledger.ErrUnavailable, kind == stream.Apply || kind == stream.Commit
	if writes {
		want = lockledger.ErrUnknownOutcome
	}
	err := call(w, "lied to")
	for _, believed := range []error{lockledger.ErrAlreadyCommitted, lockledger.ErrIDReused, lockledger.ErrBusy, lockledger.ErrLost} {
		if errors.Is(err, believed) {
			b.t.Errorf("it believes %v", err)
		}
	}
	if agent.Told() == 0 || !errors.Is(err, want) {
		b.t.Errorf("after %d lies it gives %v, want %v", agent.Told(), err, want)
	}
	w.Close()
	files, err := os.ReadDir(reports)
	b.check(err)
	// Across shards an honest agent too can lack a proof of a write.
	if lie.Reported && len(files) == 0 && (!writes || !spans) {
		b.t.Error("it has saved no report")
	}
	for _, f := range files {
		piece, err := os.ReadFile(reports + "/" + f.Name())
		b.check(err)
		if v, err := evidence.Check(b.cluster.File, piece); err != nil || v.Charge != evidence.BadAgent || v.Accused != agent.Member.Credential.Key {
			b.t.Errorf("its report shows %+v, %v", v, err)
		}
	}
}

func TestAWorkerLeavesALyingAgentForAnHonestOne(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	b.apply(nil, put("a", 100))
	liar := b.falseAgent(b.cluster.Agents[0].Dir())
	liar.Tell(falseagent.Lies[slices.IndexFunc(falseagent.Lies, func(l *falseagent.Lie) bool { return strings.Contains(l.Name, "forged") })])
	for liar.Told() == 0 { // a worker picks its first agent at random
		w := b.through([]string{liar.Address(), b.cluster.AgentAddresses()[0]}, lockledger.WithEvidence(func(lockledger.Evidence) {}))
		w.has("a", "100", "a", "100")
	}
	if liar.Told() != 1 {
		t.Errorf("it was lied to %d times", liar.Told())
	}
}

func TestAGatewaysKeyCannotPoseAsAnAgent(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	profile, err := b.cluster.Enrol("posing", cluster.Gateway)
	b.check(err)
	soon, cancel := context.WithTimeout(b.ctx, 2*time.Second)
	defer cancel()
	_, err = lockledger.Open(soon, b.cluster.Profile(), lockledger.WithAgents(b.falseAgent(profile).Address()))
	if !errors.Is(err, lockledger.ErrUnavailable) || !strings.Contains(err.Error(), "a gateway answers there") {
		t.Errorf("Open gives %v", err)
	}
}

func TestAWorkerBehindAnAgentHasItsOwnProofs(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Agents: new(1)})
	w, from, to := b.through(b.cluster.AgentAddresses()), b.on(0, "from"), b.on(1, "to")
	g := w.hold(lockledger.Exclusive(from), lockledger.Exclusive(to))
	g.Set(to, []byte("25"))
	b.check(g.Commit(b.ctx))
	proof, err := verify.Proof(b.cluster.File, g.Proof())
	b.check(err)
	if last := proof.Entries[len(proof.Entries)-1]; len(proof.Entries) != 4 || last.Kind != lock.Written || string(last.Value) != "25" {
		t.Errorf("the proof has %d entries, and ends in %+v", len(proof.Entries), last.Item)
	}
	for _, mode := range []func(string) lockledger.Lock{lockledger.Shared, lockledger.Exclusive} {
		b.check(w.hold(mode(from), lockledger.Shared(to)).Commit(b.ctx)) // which needs an echo from each shard
	}
	// A read's proof is kept only as bytes, while later reads are checked.
	shared := w.hold(lockledger.Shared(to))
	read, err := w.Read(b.ctx, to)
	b.check(errors.Join(err, shared.Release(b.ctx)))
	w.has(from, "nil")
	for _, encoded := range [][]byte{shared.Proof(), read.Proof()} {
		if proof, err = verify.Proof(b.cluster.File, encoded); err != nil || len(proof.Entries) != 1 || string(proof.Entries[0].Value) != "25" {
			t.Errorf("a read's proof shows %+v, %v", proof, err)
		}
	}
	var names []string
	for name, err := range w.List(b.ctx, "") {
		b.check(err)
		names = append(names, name)
	}
	if !slices.Equal(names, []string{to}) {
		t.Errorf("it lists %q", names)
	}
}

func TestAnAgentProvesThatItHeldSeveralShardsAtOneMoment(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 3, Agents: new(1)})
	w := b.through(b.cluster.AgentAddresses(), lockledger.WithEvidence(func(e lockledger.Evidence) { t.Error("it accuses its agent:", e) }))
	names := []string{b.on(0, "a"), b.on(1, "b"), b.on(2, "c")}
	w.apply(nil, put(names[0], 100), put(names[1], 100), put(names[2], 100), lockledger.Delete(b.on(1, "absent")))
	w.apply(lockledger.ErrCondition, lockledger.Once("too much"), lockledger.Add(names[0], 101), lockledger.Add(names[2], -101).AtLeast(0))
	var callers sync.WaitGroup
	for n := range 30 {
		callers.Go(func() {
			if _, err := b.Apply(b.ctx, lockledger.Add(names[n%3], -1), lockledger.Add(names[(n+1)%3], 1)); err != nil {
				t.Error(err)
			}
			r, err := w.Read(b.ctx, names...)
			var sum int64
			for i := 0; i < len(names) && err == nil; i++ {
				balance, _ := r.Int(names[i])
				sum += balance
			}
			if sum != 300 {
				t.Errorf("the sum is %d, %v", sum, err)
			}
		})
	}
	callers.Wait()
	for len(names) < lockledger.MaxGet {
		names = append(names, fmt.Sprint(len(names)))
	}
	r, err := w.Read(b.ctx, names...)
	b.check(err)
	_, err = verify.Proof(b.cluster.File, r.Proof())
	b.check(err)
}

// atFirstAgent returns a worker that has two agents, and uses the first. It tells them apart by their sessions.
func (b *bank) atFirstAgent(options ...lockledger.Option) *bank {
	addresses := b.cluster.AgentAddresses()
	first := b.through(addresses[:1], options...)
	for first.has("any", "nil"); ; {
		w := b.through(addresses, options...)
		if w.has("any", "nil"); w.Session() == first.Session() {
			return w
		}
	}
}

func (b *bank) awaitWaiters(n int) {
	member, err := profiles.LoadMember(b.cluster.Profile())
	b.check(err)
	for ; ; time.Sleep(10 * time.Millisecond) {
		locks, err := inspect.Locks(b.ctx, member)
		if b.check(err); slices.ContainsFunc(locks.Records, func(l listing.Lock) bool { return l.Waiters == n }) {
			return
		}
	}
}

func TestAWorkerIsToldBeforeItsAgentsLocksPassOn(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, fault := range map[string]func(*local.Node){"killed": (*local.Node).Kill, "hung": (*local.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(2)})
			w, blocker := b.atFirstAgent(), b.hold(lockledger.Exclusive("blocked"))
			g, other := w.hold(lockledger.Exclusive("held")), w.hold(lockledger.Exclusive("other"))
			g.Set("held", []byte("late"))
			waited, paid := make(chan error, 1), make(chan error, 1)
			go func() {
				_, err := w.Get(b.ctx, "blocked")
				waited <- err
			}()
			go func() {
				_, err := w.Apply(b.ctx, lockledger.Add("blocked", 1))
				paid <- err
			}()
			b.awaitWaiters(2)
			fault(b.cluster.Agents[0])
			defer b.cluster.Agents[0].Kill()

			if err := other.Release(b.ctx); !errors.Is(err, lockledger.ErrUnavailable) && !errors.Is(err, lockledger.ErrLost) {
				t.Errorf("a release gives %v", err)
			}
			w.has("free", "nil")
			heir := b.hold(lockledger.Exclusive("held"))
			select {
			case <-g.Lost():
			default:
				t.Error("the heir has the lock, and the worker has not been told")
			}
			if err := g.Commit(b.ctx); !errors.Is(err, lockledger.ErrLost) {
				t.Errorf("its late commit gives %v", err)
			}
			b.check(heir.Release(b.ctx))
			if err := <-paid; !errors.Is(err, lockledger.ErrUnknownOutcome) {
				t.Errorf("the Apply that was under way gives %v", err)
			}
			b.check(blocker.Release(b.ctx))
			b.check(<-waited)
			w.has("held", "nil", "blocked", "nil")
		})
	}
}

func TestAGrantOutlastsItsLeaseAndItsAgentsStop(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(2)})
	w := b.atFirstAgent(lockledger.WithLease(3 * time.Second))
	g := w.hold(lockledger.Exclusive("held"))
	waited := make(chan error, 1)
	go func() {
		heir, err := w.Acquire(b.ctx, lockledger.Exclusive("held"))
		if err == nil {
			heir.Set("held", append(heir.Value("held"), '2'))
			err = heir.Commit(b.ctx)
		}
		waited <- err
	}()
	select {
	case <-g.Lost():
		t.Fatal("the grant was not renewed")
	case <-time.After(4 * time.Second):
	}
	first := w.Session()
	go b.cluster.Agents[0].Stop()
	for w.has("any", "nil"); w.Session() == first; {
		w.has("any", "nil")
	}
	g.Set("held", []byte("1"))
	b.check(g.Commit(b.ctx))
	b.check(<-waited)
	b.has("held", "12")
}

func TestClosingAWorkerFreesItsLocksAtItsAgent(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	w := b.through(b.cluster.AgentAddresses(), lockledger.WithLease(time.Minute))
	g, waited := w.hold(lockledger.Exclusive("held")), make(chan error, 1)
	blocker := b.hold(lockledger.Exclusive("blocked"))
	go func() {
		_, err := w.Acquire(b.ctx, lockledger.Exclusive("blocked"))
		waited <- err
	}()
	b.awaitWaiters(1)
	w.Close()
	<-g.Lost()
	if waiter, commit := <-waited, g.Commit(b.ctx); !errors.Is(waiter, lockledger.ErrClosed) || !errors.Is(commit, lockledger.ErrClosed) {
		t.Errorf("the waiter gets %v, and the commit %v", waiter, commit)
	}
	b.check(blocker.Release(b.ctx))
	soon, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	_, err := b.Get(soon, "held", "blocked")
	b.check(err)
}

func TestACallOffWhoseSessionExpiresGetsItsAgentNoBlame(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	reports := t.TempDir()
	w := b.through(b.cluster.AgentAddresses(), lockledger.WithLease(time.Minute), lockledger.WithEvidenceDir(reports))
	running, calledOff := b.hold(lockledger.Once("job")), make(chan error, 1)
	go func() { calledOff <- w.CallOff(b.ctx, lockledger.Once("job")) }()
	b.awaitWaiters(1)
	b.cluster.Agents[0].Pause()
	b.awaitWaiters(0)
	b.cluster.Agents[0].Resume()
	b.check(running.Release(b.ctx))
	err := <-calledOff
	w.Close()
	if files, _ := os.ReadDir(reports); len(files) > 0 || err != nil && !errors.Is(err, lockledger.ErrUnknownOutcome) {
		t.Errorf("it gives %v, and has saved %d reports", err, len(files))
	}
}

func TestATryThatMovesIsNotToldBusyByItself(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	agent := b.falseAgent(b.cluster.Agents[0].Dir())
	w := b.through([]string{agent.Address()}, lockledger.WithLease(time.Minute))
	defer b.cluster.Agents[0].Kill() // a stop would wait for the first attempt's hold
	agent.Tell(falseagent.Fault(func(stream.Kind) {}, sync.OnceFunc(agent.HangUp), stream.Acquire))
	if _, err := w.TryAcquire(b.ctx, lockledger.Exclusive("free")); !errors.Is(err, lockledger.ErrUnavailable) || errors.Is(err, lockledger.ErrBusy) {
		t.Errorf("a try of a free record gives %v", err)
	}
	b.hold(lockledger.Exclusive("held"))
	if _, err := w.TryAcquire(b.ctx, lockledger.Exclusive("held")); !errors.Is(err, lockledger.ErrBusy) {
		t.Errorf("a try of a held record gives %v", err)
	}
}

func TestAnApplyKeepsItsLimitBehindAnAgent(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	agent := b.falseAgent(b.cluster.Agents[0].Dir())
	w, pay := b.through([]string{agent.Address()}), lockledger.Add("payee", 1)
	b.check(errOf(w.Apply(b.ctx, pay)))

	// The agent hangs with the Apply in its socket, and reads the worker's Cancel only after its answer.
	woken, answered := make(chan struct{}), make(chan struct{})
	wait := map[stream.Kind]chan struct{}{stream.Apply: woken, stream.Cancel: answered}
	agent.Tell(falseagent.Fault(func(k stream.Kind) { <-wait[k] }, func() { close(answered) }, stream.Apply, stream.Cancel))
	err := w.ApplyWithin(b.ctx, 2*time.Second, pay)
	if !errors.Is(err, lockledger.ErrUnknownOutcome) || errors.Is(err, context.Canceled) {
		t.Errorf("one that was sent gives %v", err)
	}
	close(woken)
	<-answered
	b.has("payee", "1")

	agent.Close()
	for !errors.Is(w.ApplyWithin(b.ctx, 100*time.Millisecond, pay), session.ErrLate) { // the first may find the stream open
		b.check(b.ctx.Err())
	}
}

func TestAnAgentThatIsBusyWithHandshakesIsDialledAgain(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	busy, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, shell.ErrBusy }})
	b.check(err)
	defer busy.Close()
	const tries = 3
	ctx, giveUp := context.WithCancel(b.ctx)
	go func() {
		defer giveUp()
		for range tries {
			if conn, err := busy.Accept(); err == nil {
				_, _ = conn.Read(make([]byte, 1))
				conn.Close()
			}
		}
	}()
	if _, err := lockledger.Open(ctx, b.cluster.Profile(), lockledger.WithAgents(busy.Addr().String())); !errors.Is(err, context.Canceled) || errors.Is(err, lockledger.ErrDenied) {
		t.Errorf("Open gives %v", err)
	}
}

func TestADroppedGrantIsFreedAndLost(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 2, Agents: new(1)})
	for _, agents := range [][]string{nil, b.cluster.AgentAddresses()} {
		for _, names := range [][]string{{b.on(0, "a")}, {b.on(0, "a"), b.on(1, "b")}} {
			w := b.through(agents, lockledger.WithLease(time.Minute))
			g := w.hold(lockledger.Exclusive(names[0]), lockledger.Exclusive(names[len(names)-1]))
			g.Set(names[0], []byte("never saved"))
			g.Drop()
			g.Drop()
			<-g.Lost()
			b.check(g.Release(b.ctx))
			if len(names) == 1 { // its last words must still leave
				w.Close()
			}
			soon, cancel := context.WithTimeout(b.ctx, 30*time.Second)
			values, err := b.Get(soon, names...)
			if cancel(); err != nil || values[0] != nil {
				t.Errorf("through %v, %v then have %q, %v", agents, names, values, err)
			}
		}
	}
}

func TestAWorkerLeavesAnAgentThatGetsNothingDone(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	refuser := b.falseAgent(b.cluster.Agents[0].Dir())
	refuser.Tell(falseagent.Refusal)
	for refuser.Told() == 0 { // a worker picks its first agent at random
		w := b.through([]string{refuser.Address(), b.cluster.AgentAddresses()[0]})
		w.ReturnAfter(time.Millisecond)
		for _, err := w.Get(b.ctx, "a"); err != nil; _, err = w.Get(b.ctx, "a") {
			if time.Sleep(50 * time.Millisecond); !errors.Is(err, lockledger.ErrDenied) {
				t.Fatal(err)
			}
		}
		for range 100 {
			w.has("a", "nil")
		}
	}
}

func TestAWorkerReturnsToAnAgentThatIsBack(t *testing.T) {
	t.Parallel()
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Agents: new(1)})
	agents := []*falseagent.Agent{b.falseAgent(b.cluster.Agents[0].Dir()), b.falseAgent(b.cluster.Agents[0].Dir())}
	for _, a := range agents {
		a.Tell(falseagent.Fault(func(stream.Kind) {}, func() {}, stream.Get)) // which counts them
	}
	w := b.through([]string{agents[0].Address(), agents[1].Address()})
	w.ReturnAfter(time.Second)
	if w.has("a", "nil"); agents[0].Told() == 0 {
		slices.Reverse(agents)
	}
	agents[0].HangUp()
	for agents[1].Told() == 0 {
		w.has("a", "nil")
	}
	g := w.hold(lockledger.Exclusive("held"))
	var waiters, readers sync.WaitGroup
	for n, by := range []*bank{w, b} { // the first must keep its place
		waiters.Go(func() {
			heir := by.hold(lockledger.Exclusive("held"))
			heir.Set("held", fmt.Append(nil, n))
			b.check(heir.Commit(b.ctx))
		})
		b.awaitWaiters(n + 1)
	}
	before := agents[0].Told()
	for range 50 {
		readers.Go(func() {
			for agents[0].Told() == before {
				w.has("a", "nil")
			}
		})
	}
	readers.Wait()
	b.check(g.Commit(b.ctx))
	waiters.Wait()
	b.has("held", "1")
}
