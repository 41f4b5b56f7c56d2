package shell

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func wantClosed(t *testing.T, c *Conn) {
	t.Helper()
	if m, err := receive(t, c); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the link is still open: %v, %v", m, err)
	}
}

// hold blocks p's core until the function that it returns is called.
func hold(t *testing.T, p *probe) (release func()) {
	ctx, release := context.WithCancel(t.Context())
	held := make(chan struct{})
	p.loop.Do(func() { close(held); <-ctx.Done() })
	next(t, held)
	return release
}

func eventually(t *testing.T, what string, f func() bool) {
	t.Helper()
	for start := time.Now(); !f(); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatal("never: " + what)
		}
	}
}

func TestPeersAreKnownByTheirCertificates(t *testing.T) {
	n := newNetwork(t)
	w, reader := n.serve(n.Witness(0)), n.Client(cluster.Reader, 0)
	for _, c := range []struct {
		member *cluster.Member
		want   core.Peer
	}{
		{n.Witness(2), core.Witness(2)},
		{n.Coordinator(1), core.Coordinator(1)},
		{reader, core.Peer{Role: cluster.Reader, N: 1, Key: reader.Key.Public()}},
		{reader, core.Peer{Role: cluster.Reader, N: 2, Key: reader.Key.Public()}},
	} {
		if err := n.dial(c.member, core.Witness(0)).Send(&wire.Hello{}); err != nil {
			t.Fatal(err)
		}
		if got := next(t, w.got).from; got != c.want {
			t.Errorf("got %v, want %v", got, c.want)
		}
	}
}

func TestRefusalsSayWhy(t *testing.T) {
	n := newNetwork(t)
	n.serve(n.Witness(0))
	n.serve(n.Coordinator(0))
	stranger := cluster.Generate(2, 3, 1, 1).Client(cluster.Operator, 0)
	stranger.File = n.File
	if _, err := Dial(t.Context(), stranger, 0, core.Witness(0)); !errors.Is(err, ErrDenied) {
		t.Errorf("a stranger: %v", err)
	}
	if _, err := Dial(t.Context(), n.Witness(1), 0, core.Coordinator(0)); !errors.Is(err, ErrDenied) {
		t.Errorf("a witness that dials a coordinator: %v", err)
	}
	if _, err := Dial(t.Context(), n.Witness(1), 1, core.Witness(0)); err == nil || !strings.Contains(err.Error(), "not running that shard") {
		t.Errorf("an idle shard: %v", err)
	}
	p := n.start(stranger)
	n.serve(n.Witness(1))
	for i, server := range []core.Peer{core.Coordinator(0), core.Witness(0), core.Witness(1)} {
		p.send(server, &wire.Hello{})
		next(t, p.down)
		if err, most := p.shell.DialError(), i == 2; errors.Is(err, ErrDenied) != most || !strings.Contains(err.Error(), ErrDenied.Error()) {
			t.Errorf("DialError, once %d servers have refused: %v", i+1, err)
		}
	}
}

func TestBadMessageClosesOnlyItsLink(t *testing.T) {
	n := newNetwork(t)
	w, worker := n.serve(n.Witness(0)), n.Client(cluster.Worker, 0)
	good := n.dial(worker, core.Witness(0))
	for _, bad := range [][]byte{
		{0, 0, 0, 0},
		{0, 0, 0, 1, 0xff},
		{0, 0, 0, 2, 1, 0},
		{0x80, 0, 0, 0},
		append(append([]byte{0x80, 1, 0, 0}, make([]byte, core.PieceBytes)...), 0x80, 2, 0, 0),
		binary.BigEndian.AppendUint32(nil, wire.MaxClientMessage+1),
	} {
		c := n.dial(worker, core.Witness(0))
		if err := c.socket.writeThrough(c.tls, bad); err != nil {
			t.Fatal(err)
		}
		wantClosed(t, c)
		next(t, w.down)
		ask(t, good)
	}
}

func TestHangupSendsWhatIsQueued(t *testing.T) {
	n := newNetwork(t)
	n.serve(n.Witness(0))
	c := n.dial(n.Client(cluster.Worker, 0), core.Witness(0))
	if err := c.Send(&wire.Query{Topic: "hang up"}, &wire.Query{}); err != nil {
		t.Fatal(err)
	}
	must(receive(t, c))(t)
	wantClosed(t, c)
}

func TestNewerLinkReplacesOlder(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	old := n.dial(n.Coordinator(0), core.Witness(0))
	ask(t, old)
	fresh := n.dial(n.Coordinator(0), core.Witness(0))
	wantClosed(t, old)
	ask(t, fresh)
	if p := next(t, w.down); p != core.Coordinator(0) || len(w.down) != 0 {
		t.Fatalf("told of %v and %d more", p, len(w.down))
	}
}

func TestLinkReturnsWithItsServer(t *testing.T) {
	n := newNetwork(t)
	w, c := n.serve(n.Witness(0)), n.start(n.Coordinator(0))
	c.send(core.Witness(0), &wire.Hello{Acked: 1})
	next(t, w.got)
	w.shell.Close()
	next(t, c.down)
	c.send(core.Witness(0), &wire.Hello{Acked: 2}) // lost with its dial
	next(t, c.down)

	w = n.start(n.Witness(0))
	if err := w.shell.Listen(); err != nil {
		t.Fatal(err)
	}
	c.send(core.Witness(0), &wire.Hello{Acked: 3})
	if got, _ := next(t, w.got).m.(*wire.Hello); got.Acked != 3 {
		t.Fatalf("got %v", got)
	}
}

func TestHungPeerLosesItsLinkAndDelaysNobody(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	ask(t, n.dial(n.Coordinator(0), core.Witness(0))) // and never reads again
	other := n.dial(n.Coordinator(1), core.Witness(0))
	large, cause := &wire.Response{JSON: make([]byte, 1<<20)}, make(chan error, 1)
	w.loop.Do(func() {
		k := w.loop.linkTo(core.Coordinator(0))
		for range 3 * maxQueued >> 20 {
			w.env.Send(core.Coordinator(0), large)
		}
		cause <- context.Cause(k.ctx)
	})
	if err := next(t, cause); !errors.Is(err, errTooSlow) || next(t, w.down) != core.Coordinator(0) {
		t.Fatalf("the link ended with %v", err)
	}
	ask(t, other)
}

func TestFloodingClientWaitsAndServersGoFirst(t *testing.T) {
	n := newNetwork(t)
	w := n.serve(n.Witness(0))
	client, server := n.dial(n.Client(cluster.Worker, 0), core.Witness(0)), n.dial(n.Coordinator(0), core.Witness(0))
	ask(t, client)
	ask(t, server)
	release := hold(t, w)
	const flood, size = 200, 16 << 10
	var sent atomic.Int64
	go func() {
		for sent.Load() < flood && client.Send(&wire.Response{JSON: make([]byte, size)}) == nil {
			sent.Add(1)
		}
	}()
	in := &w.loop.inbox
	waiting := func() (fromClients int, fromServer bool) {
		in.mu.Lock()
		defer in.mu.Unlock()
		for _, e := range in.pending.first {
			fromServer = fromServer || e.message != nil
		}
		return in.clientBytes, fromServer
	}
	eventually(t, "the client sends twice its share", func() bool {
		used, _ := waiting()
		return used > clientInput && sent.Load()*size > 2*clientInput
	})
	if err := server.Send(&wire.Hello{}); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the server's message is read", func() bool { _, ok := waiting(); return ok })
	if used, _ := waiting(); used > clientInput+2*size {
		t.Errorf("%d bytes wait for the core", used)
	}
	release()
	if first := next(t, w.got).from; first != core.Coordinator(0) {
		t.Errorf("%v came first", first)
	}
	for range flood {
		next(t, w.got)
	}
}

func TestIdleStrangersDoNotKeepMembersOut(t *testing.T) {
	n := newNetwork(t)
	n.serve(n.Witness(0))
	for range maxHandshakes + 10 {
		c := must(net.Dial("tcp", n.ports["witness-0"].Addr().String()))(t)
		t.Cleanup(func() { c.Close() })
	}
	ask(t, n.dial(n.Coordinator(0), core.Witness(0)))
}

func TestConnectionsLeaveFilesForTheStores(t *testing.T) {
	for _, c := range []struct{ limit, shards, handshakes, clients int }{
		{256, 1, 32, 96}, {512, 32, 64, 64}, {1024, 1, 128, 384}, {20_000, 1, 1024, 17_824}, {20_000, 64, 1024, 9760},
	} {
		if handshakes, clients := shareFiles(c.limit, c.shards); handshakes != c.handshakes || clients != c.clients {
			t.Errorf("%+v: got %d and %d", c, handshakes, clients)
		}
	}
}

// Each worker has a key of its own, and the node reads its limit only as it starts to listen.
func TestANodeAtItsLimitOfFilesAdmitsAnOperator(t *testing.T) {
	const limit = 256
	n := newNetwork(t)
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	sh := n.start(n.Witness(0)).shell
	if err := errors.Join(
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: usual.Max}),
		sh.serve(n.ports["witness-0"]),
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual),
	); err != nil {
		t.Fatal(err)
	}
	_, clients := shareFiles(limit, len(n.File.Shards))
	for key := range clients {
		n.dial(n.Client(cluster.Worker, key), core.Witness(0))
	}
	if _, err := Dial(t.Context(), n.Client(cluster.Worker, clients), 0, core.Witness(0)); err == nil || !strings.Contains(err.Error(), crowded.err().Error()) {
		t.Fatalf("one worker too many is told %v", err)
	}
	n.dial(n.Client(cluster.Operator, clients+1), core.Witness(0))
}

func TestCloseEndsEveryGoroutine(t *testing.T) {
	n := newNetwork(t)
	before := runtime.NumGoroutine()
	w, c := n.serve(n.Witness(0)), n.start(n.Coordinator(0))
	c.send(core.Witness(1), &wire.Hello{}) // its handshake is never answered
	c.send(core.Witness(0), &wire.Hello{})
	next(t, w.got)
	c.shell.Close()
	w.shell.Close()
	eventually(t, "the goroutines end", func() bool { return runtime.NumGoroutine() <= before })
}

func TestWhatFailsItsScreeningEndsTheLinkUnheard(t *testing.T) {
	n := newNetwork(t)
	c := n.serve(n.Coordinator(0))
	client := n.dial(n.Client(cluster.Worker, 0), core.Coordinator(0))
	ask(t, client)
	if err := client.Send(&wire.Frame{Number: 2, Ops: []byte("false")}, &wire.Hello{}); err != nil {
		t.Fatal(err)
	}
	next(t, c.down)
	if m, err := receive(t, client); err == nil || len(c.got) > 0 {
		t.Fatalf("the answer is %v, and the core got %d messages more", m, len(c.got))
	}
}

func TestMessageIsFinishedBeforeItLeavesAndKeepsItsPlace(t *testing.T) {
	n := newNetwork(t)
	w, c := n.serve(n.Witness(0)), n.start(n.Coordinator(0))
	c.loop.Do(func() {
		first := new(wire.Offer)
		c.env.SendFinished(core.Witness(0), first, func() { first.Boot = 1 })
		c.env.Send(core.Witness(0), &wire.Offer{Boot: 2})
	})
	for _, want := range []wire.Run{1, 2} {
		if got, _ := next(t, w.got).m.(*wire.Offer); got.Boot != want {
			t.Fatalf("got %d in place of %d", got.Boot, want)
		}
	}
}
