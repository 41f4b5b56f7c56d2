package shell

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/loopback"
)

const patience = 20 * time.Second

type received struct {
	from core.Peer
	m    wire.Message
}

// probe is a core that answers each Query with a Response of its argument, and
// passes on all else.
type probe struct {
	env   core.Env
	shell *Shell
	loop  *Loop
	got   chan received
	down  chan core.Peer
	step  func() time.Duration
}

func (p *probe) Receive(from core.Peer, m wire.Message) {
	if q, ok := m.(*wire.Query); ok {
		p.env.Send(from, &wire.Response{JSON: q.Argument})
		if q.Topic == "hang up" {
			p.env.Hangup(from)
		}
		return
	}
	p.got <- received{from, m}
}

func (p *probe) Screen(frames []wire.Frame) []bool {
	passed := make([]bool, len(frames))
	for i := range frames {
		passed[i] = string(frames[i].Ops) != "false"
	}
	return passed
}

func (p *probe) Disconnected(peer core.Peer) {
	select {
	case p.down <- peer:
	default:
	}
}

func (p *probe) Step() time.Duration {
	if p.step != nil {
		return p.step()
	}
	return never
}

func (p *probe) send(to core.Peer, m wire.Message) { p.loop.Do(func() { p.env.Send(to, m) }) }

// network is a cluster whose servers have open ports, but do not yet serve.
type network struct {
	*cluster.Fixture
	t     testing.TB
	ports map[string]net.Listener
}

func newNetwork(t testing.TB) *network {
	n := &network{Fixture: cluster.Generate(1, 3, 2, 2), t: t, ports: make(map[string]net.Listener)}
	n.File = n.File.WithAddresses(func(node cluster.Node) string {
		port := must(net.Listen("tcp", loopback.NewHost()+":0"))(t)
		t.Cleanup(func() { port.Close() })
		n.ports[node.Name] = port
		return port.Addr().String()
	})
	return n
}

func (n *network) start(m *cluster.Member) *probe {
	p := &probe{shell: New(m, nil), got: make(chan received, 1<<13), down: make(chan core.Peer, 1024)}
	n.t.Cleanup(p.shell.Close)
	p.loop = p.shell.Run(0, func(env core.Env) core.Core { p.env = env; return p })
	p.loop.crowd.room = 0 // so that clients' links are polled. The other way to read serves all links of servers
	return p
}

func (n *network) serve(m *cluster.Member) *probe {
	p := n.start(m)
	self, _ := n.File.Node(m.Key.Public())
	if err := p.shell.serve(n.ports[self.Name]); err != nil {
		n.t.Fatal(err)
	}
	return p
}

func (n *network) dial(m *cluster.Member, to core.Peer) *Conn {
	c := must(Dial(n.t.Context(), m, 0, to))(n.t)
	n.t.Cleanup(func() { c.Close() })
	return c
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func next[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func receive(t testing.TB, c *Conn) (wire.Message, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return c.Receive(ctx)
}

func ask(t testing.TB, c *Conn) {
	t.Helper()
	if err := c.Send(&wire.Query{Argument: []byte("ping")}); err != nil {
		t.Fatal(err)
	}
	if r, _ := must(receive(t, c))(t).(*wire.Response); r == nil || string(r.JSON) != "ping" {
		t.Fatalf("the answer is %v", r)
	}
}

func TestEveryKindOfLinkCarriesMessagesInOrder(t *testing.T) {
	n := newNetwork(t)
	w0, w1, c1 := n.serve(n.Witness(0)), n.serve(n.Witness(1)), n.serve(n.Coordinator(1))
	client := n.start(n.Client(cluster.Worker, 0))
	for _, pair := range []struct {
		from *probe
		to   core.Peer
	}{{w0, core.Witness(1)}, {w1, core.Witness(1)}, {c1, core.Witness(0)}, {client, core.Witness(0)}, {client, core.Coordinator(1)}} {
		sizes := []int{0, 1, (16 << 10), 3, 600 << 10, 2 << 20, 5}
		for i, size := range sizes {
			pair.from.send(pair.to, &wire.Query{Argument: bytes.Repeat([]byte{byte(i)}, size)})
		}
		for i, size := range sizes {
			r := next(t, pair.from.got)
			response, _ := r.m.(*wire.Response)
			if r.from != pair.to || !bytes.Equal(response.JSON, bytes.Repeat([]byte{byte(i)}, size)) {
				t.Fatalf("answer %d from %v: came from %v with %d bytes", i, pair.to, r.from, len(response.JSON))
			}
		}
	}
}

func TestDoRunsEachAcceptedFunctionOnce(t *testing.T) {
	n := newNetwork(t)
	p := n.start(n.Client(cluster.Worker, 0))
	var (
		accepted atomic.Int64
		ran      int64
		callers  sync.WaitGroup
	)
	busy := make(chan struct{})
	count := func() {
		if ran++; ran == 1000 {
			close(busy)
		}
	}
	for range 8 {
		callers.Go(func() {
			for i := 0; i < 100_000 && p.loop.Do(count); i++ {
				accepted.Add(1)
			}
		})
	}
	next(t, busy)
	p.shell.Close()
	callers.Wait()
	if ran != accepted.Load() {
		t.Fatalf("%d accepted, %d ran", accepted.Load(), ran)
	}
	if p.loop.Do(count) || p.shell.Run(1, nil).Do(count) {
		t.Fatal("Do was accepted after Close")
	}
}

func TestStepRunsAtEachDeadline(t *testing.T) {
	n := newNetwork(t)
	p := n.start(n.Client(cluster.Worker, 0))
	// Were the deadlines ignored, this many wake-ups would outlast the test's patience.
	left, done := 2*patience/MaxSleep, make(chan struct{})
	var due time.Duration
	p.loop.Do(func() {
		p.step = func() time.Duration {
			if now := p.env.Now(); now >= due {
				due = now + time.Millisecond
				if left--; left == 0 {
					close(done)
				}
			}
			return due
		}
	})
	next(t, done)
}

func TestFailStopsTheCoreAtOnce(t *testing.T) {
	n := newNetwork(t)
	p := n.start(n.Witness(0))
	broken, queued := errors.New("broken"), make(chan struct{})
	p.loop.Do(func() {
		p.env.Go(func() {}, func() {
			p.loop.Do(func() { t.Error("the core had a turn after Fail") })
			p.step = func() time.Duration { t.Error("Step ran after Fail"); return never }
			p.env.Fail(broken)
			close(queued)
		})
	})
	next(t, queued)
	if err := next(t, p.shell.Failed()); !errors.Is(err, broken) {
		t.Fatal(err)
	}
	next(t, p.loop.Done())
}

// gatherer could send nothing before until.
type gatherer struct{ until, heavy time.Duration }

func (*gatherer) Receive(core.Peer, wire.Message)                         {}
func (*gatherer) Disconnected(core.Peer)                                  {}
func (*gatherer) Step() time.Duration                                     { return never }
func (g *gatherer) GathersUntil() (light, heavy time.Duration, calls int) { return g.until, g.heavy, 0 }

func TestWorkThatIsLeftRunsInOrderAtTheNextTurn(t *testing.T) {
	s, g := New(newNetwork(t).Client(cluster.Worker, 0), nil), new(gatherer)
	defer s.Close()
	loop, ran := s.Run(0, func(core.Env) core.Core { return g }), make(chan int, 3)
	loop.Leave(Func(func() { g.until = Now() + time.Hour; ran <- 1 }))
	first := next(t, ran)
	loop.Leave(Func(func() { ran <- 2 }))
	loop.Do(func() { ran <- 3 })
	if second, third := next(t, ran), next(t, ran); first != 1 || second != 2 || third != 3 {
		t.Errorf("the order was %d, %d, %d", first, second, third)
	}
}

func TestAClientsCallNeverTakesTheTurn(t *testing.T) {
	for _, u := range []urge{byOwner, ifDue, ifHeavyDue} {
		var in inbox
		in.init()
		in.leave(false, quiet{})
		if _, mine := in.put(event{task: Func(func() {})}, false, u); mine || in.holder != owner {
			t.Errorf("with urge %d the turn goes to holder %d, not to the loop's goroutine", u, in.holder)
		}
	}
}

func TestHeavyWorkThatIsLeftRunsByItsTime(t *testing.T) {
	s, g := New(newNetwork(t).Client(cluster.Worker, 0), nil), new(gatherer)
	defer s.Close()
	loop, ran := s.Run(0, func(core.Env) core.Core { return g }), make(chan int, 1)
	loop.Do(func() { g.heavy = Now() + 100*time.Millisecond; ran <- 1 })
	next(t, ran)
	time.Sleep(10 * time.Millisecond) // for that turn to end
	loop.LeaveHeavy(Func(func() { ran <- 2 }))
	next(t, ran)
}

func TestEachKindOfWorkIsLeftOnlyUntilItsOwnTime(t *testing.T) {
	for _, until := range []quiet{{light: never}, {heavy: never}} {
		for u, left := range map[urge]bool{byOwner: false, ifDue: until.light != 0, ifHeavyDue: until.heavy != 0} {
			var in inbox
			in.init()
			in.leave(false, until)
			if in.put(event{task: Func(func() {})}, false, u); left != (in.holder == nobody) {
				t.Errorf("quiet until %v, urge %d gives the turn to holder %d", until, u, in.holder)
			}
		}
	}
}

func TestLeftWorkStartsATurnOnceEnoughWaits(t *testing.T) {
	for _, duringTheTurn := range []int{0, 2, 3} {
		var in inbox
		in.init()
		for n := range 3 {
			if n == duringTheTurn {
				in.leave(false, quiet{light: never, calls: 3})
			}
			if n >= duringTheTurn && in.holder != nobody {
				t.Errorf("%d of 3 calls start a turn, of which %d came during the last", n, duringTheTurn)
			}
			in.put(event{task: Func(func() {})}, false, ifDue)
		}
		if duringTheTurn == 3 {
			in.leave(false, quiet{light: never, calls: 3})
		}
		if in.holder != owner {
			t.Errorf("3 calls start no turn, of which %d came during the last", duringTheTurn)
		}
	}
}

func TestRequestForLogLeavesBeforeItsTurnEnds(t *testing.T) {
	n := newNetwork(t)
	source, asker := n.serve(n.Witness(0)), n.start(n.Coordinator(0))
	asker.send(core.Witness(0), &wire.Offer{})
	<-source.got
	arrived := make(chan bool)
	asker.loop.Do(func() {
		asker.env.Send(core.Witness(0), &wire.Fetch{})
		select {
		case <-source.got:
			arrived <- true
		case <-time.After(patience):
			arrived <- false
		}
	})
	if !<-arrived {
		t.Error("it waits for the turn, and so for the replay of the last reply")
	}
}

// rester is a gatherer with a deadline.
type rester struct {
	gatherer
	deadline time.Duration
}

func (r *rester) Step() time.Duration { return r.deadline }

func TestAClientThatComesToRestKeepsNoEarlierAlarm(t *testing.T) {
	s, r := New(newNetwork(t).Client(cluster.Worker, 0), nil), new(rester)
	defer s.Close()
	l := newLoop(s, 0)
	l.core, l.alarm, l.alarmAt = r, time.NewTimer(never), never
	for _, wait := range []time.Duration{10 * time.Minute, 20 * time.Minute} {
		r.deadline = Now() + wait
		if l.step(); l.alarmAt != r.deadline {
			t.Errorf("it will be woken %v early", r.deadline-l.alarmAt)
		}
	}
}
