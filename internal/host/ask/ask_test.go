package ask_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const silence = time.Second

// server answers any query but "nothing" with 30 KiB.
type server struct{ env core.Env }

func (s server) Disconnected(core.Peer) {}
func (s server) Step() time.Duration    { return s.env.Now() + time.Hour }

func (s server) Receive(from core.Peer, m wire.Message) {
	if m.(*wire.Query).Topic != "nothing" {
		s.env.Send(from, &wire.Response{JSON: make([]byte, 30<<10)})
	}
}

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// connect returns a link to a witness, through a proxy that pauses after each KiB, and the proxy's connections.
func connect(t *testing.T, pause time.Duration) (*ask.Link, <-chan net.Conn) {
	return connectRenewing(t, pause, nil)
}

func connectRenewing(t *testing.T, pause time.Duration, load func(*cluster.Member) *cluster.Issued) (*ask.Link, <-chan net.Conn) {
	t.Parallel()
	x, front, back := cluster.Generate(1, 3, 1, 1), listen(t), listen(t)
	x.File = x.File.WithAddresses(func(cluster.Node) string { return back.Addr().String() })
	sh := shell.New(x.Witness(0), nil)
	t.Cleanup(sh.Close)
	sh.Run(0, func(env core.Env) core.Core { return server{env} })
	back.Close()
	if err := sh.Listen(); err != nil {
		t.Fatal(err)
	}
	conns := make(chan net.Conn, 8)
	go func() {
		for {
			in, err := front.Accept()
			if err != nil {
				return
			}
			conns <- in
			go relay(in, back.Addr().String(), pause)
		}
	}()
	x.File = x.File.WithAddresses(func(cluster.Node) string { return front.Addr().String() })
	member := x.Client(cluster.Reader, 0)
	if load != nil {
		member.Renewals = &cluster.Renewals{Load: func() (*cluster.Issued, error) { return load(member), nil }}
	}
	link := ask.To(member, 0, core.Witness(0), silence)
	t.Cleanup(link.Close)
	return link, conns
}

func relay(in net.Conn, address string, pause time.Duration) {
	defer in.Close()
	out, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer out.Close()
	go func() { _, _ = io.Copy(out, in) }()
	for b := make([]byte, 1<<10); ; time.Sleep(pause) {
		n, err := out.Read(b)
		if _, failed := in.Write(b[:n]); err != nil || failed != nil {
			return
		}
	}
}

func query(t *testing.T, link *ask.Link, topic string) error {
	_, err := ask.For[*wire.Response](t.Context(), link, &wire.Query{Topic: topic})
	return err
}

func TestAReplyThatKeepsComingMayTakeAnyTime(t *testing.T) {
	link, _ := connect(t, silence/20)
	if err := query(t, link, "much"); err != nil {
		t.Fatal(err)
	}
}

func TestASilentWitnessIsGivenUpOnce(t *testing.T) {
	link, conns := connect(t, 0)
	if err := query(t, link, "much"); err != nil {
		t.Fatal(err)
	}
	if err := query(t, link, "nothing"); !errors.Is(err, os.ErrDeadlineExceeded) || len(conns) != 1 {
		t.Fatalf("after %d dials: %v", len(conns), err)
	}
}

func TestALinkThatDiedWhileIdleIsDialledAgain(t *testing.T) {
	link, conns := connect(t, 0)
	for range 3 {
		if err := query(t, link, "much"); err != nil {
			t.Fatal(err)
		}
		(<-conns).Close()
	}
}

func TestADialOutlivesItsQuestionButNotItsLink(t *testing.T) {
	link, conns := connect(t, 0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, closed := range []bool{true, false} {
		if _, err := ask.For[*wire.Response](ctx, link, &wire.Query{}); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
		<-conns
		if closed {
			link.Close()
		}
		if err := query(t, link, "much"); err != nil || (len(conns) == 1) != closed {
			t.Fatalf("closed: %v, and %d more dials: %v", closed, len(conns), err)
		}
		if link.Close(); closed {
			<-conns
		}
	}
}

func TestALinkThatIsNeverRefusedTakesUpANewCertificate(t *testing.T) {
	var copied atomic.Bool
	link, conns := connectRenewing(t, 0, func(m *cluster.Member) *cluster.Issued {
		if copied.Swap(false) {
			return new(m.Current())
		}
		return nil
	})
	if err := query(t, link, "much"); err != nil {
		t.Fatal(err)
	}
	copied.Store(true)
	time.Sleep(shell.RereadCertificate)
	if err := query(t, link, "much"); err != nil || len(conns) != 2 {
		t.Fatalf("after %d dials: %v", len(conns), err)
	}
}

func TestACrowdOfCallersSharesAFewLinks(t *testing.T) {
	link, conns := connect(t, 0)
	pool := &ask.Pool{PerServer: 2}
	ctx, done := pool.Share(t.Context())
	var callers sync.WaitGroup
	var answered atomic.Int64
	for range cap(conns) {
		own := *link
		callers.Go(func() {
			defer own.Close()
			if _, err := ask.For[*wire.Response](ctx, &own, &wire.Query{}); err == nil {
				answered.Add(1)
			}
		})
	}
	callers.Wait()
	done()
	// On a stalled machine a question may time out, which costs its link.
	if failed := cap(conns) - int(answered.Load()); len(conns) > pool.PerServer+failed || failed == cap(conns) {
		t.Errorf("%d answers took %d links", answered.Load(), len(conns))
	}
}
