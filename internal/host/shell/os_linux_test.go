package shell

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// deafPort is a listener that the kernel can be told to drop all packets for,
// on the port and on its first connection. Unlike a proxy it acknowledges none.
type deafPort struct {
	net.Listener
	accepted chan net.Conn
}

func (p *deafPort) Accept() (net.Conn, error) {
	c, err := p.Listener.Accept()
	if err == nil {
		p.accepted <- c
	}
	return c, err
}

// cut starts a partition, and returns the function that ends it.
func (p *deafPort) cut(t testing.TB) (heal func()) {
	sockets := []any{p.Listener, next(t, p.accepted)}
	// No packet has the highest TTL. A socket filter would do too, but some kernels keep those for root.
	dropBelow := func(ttl int) {
		for _, s := range sockets {
			var failed error
			err := must(s.(syscall.Conn).SyscallConn())(t).Control(func(fd uintptr) {
				failed = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, ttl)
			})
			if err := errors.Join(err, failed); err != nil && !errors.Is(err, net.ErrClosed) {
				t.Fatal(err)
			}
		}
	}
	dropBelow(255)
	return func() { dropBelow(0) }
}

func linkedPair(t testing.TB) (witness, coordinator *probe, port *deafPort) {
	n := newNetwork(t)
	n.ports["witness-0"].Close()
	port = &deafPort{must(listen(t.Context(), n.File.Shards[0].Witnesses[0].Address))(t), make(chan net.Conn, 16)}
	n.ports["witness-0"] = port
	witness, coordinator = n.serve(n.Witness(0)), n.start(n.Coordinator(0))
	coordinator.send(core.Witness(0), &wire.Query{})
	next(t, coordinator.got)
	return witness, coordinator, port
}

func TestBothEndsNoticeASilentPartition(t *testing.T) {
	w, c, port := linkedPair(t)
	heal := port.cut(t)
	c.send(core.Witness(0), &wire.Query{})
	next(t, c.down) // its data is not acknowledged
	next(t, w.down) // nor are its keep-alives
	heal()
	c.send(core.Witness(0), &wire.Query{})
	next(t, c.got)
}

func TestServersGiveUpOnSilenceSoonerThanClients(t *testing.T) {
	n := newNetwork(t)
	n.serve(n.Witness(0))
	for member, want := range map[*cluster.Member]int{n.Coordinator(0): 1000, n.Witness(1): 1000, n.Client(cluster.Worker, 0): 4000} {
		raw := must(n.dial(member, core.Witness(0)).socket.Conn.(syscall.Conn).SyscallConn())(t)
		var got int
		if err := raw.Control(func(fd uintptr) {
			got = must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))(t)
		}); err != nil || got != want {
			t.Errorf("a %v waits %d ms, want %d (%v)", member.Credential.Role, got, want, err)
		}
	}
}

func TestAHolderGivesUpOnADeadLinkInTimeToRenew(t *testing.T) {
	n := newNetwork(t)
	n.serve(n.Witness(0))
	for _, lease := range []time.Duration{2 * time.Second, 5 * time.Second, time.Minute} {
		sh := New(n.Client(cluster.Worker, 0), nil)
		sh.Lease = lease
		to, _ := targetOf(rosterOf(sh.member, 0), 0, core.Witness(0))
		c := must(dial(t.Context(), sh.member, to, 0, sh.Lease))(t)
		var ms int
		err := c.socket.raw.Control(func(fd uintptr) {
			ms = must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))(t)
		})
		// A renewal may take 0.7 of the lease.
		if got := time.Duration(ms) * time.Millisecond; err != nil || got == 0 || got > min(lease/2, deadAfter) {
			t.Errorf("with a lease of %v it waits %v (%v)", lease, got, err)
		}
		c.Close()
		sh.Close()
	}
}

func TestALinkIsBackloggedWhileItsPeerTakesNothing(t *testing.T) {
	_, c, port := linkedPair(t)
	backlogged := func() bool {
		answer := make(chan bool)
		c.loop.Do(func() { answer <- c.env.Backlogged(core.Witness(0)) })
		return <-answer
	}
	for backlogged() { // the writer of the first message may not have finished
		time.Sleep(time.Millisecond)
	}
	port.cut(t)
	c.send(core.Witness(0), &wire.Response{JSON: make([]byte, 4<<20)})
	for !backlogged() {
		select {
		case <-c.down:
			t.Fatal("the link has died with no backlog")
		case <-time.After(time.Millisecond):
		}
	}
}

// BenchmarkHeal reports how long a busy link stays dead after a partition ends.
func BenchmarkHeal(b *testing.B) {
	for _, seconds := range []int{2, 4, 8, 15, 29} {
		partition := time.Duration(seconds) * time.Second
		b.Run(fmt.Sprint(partition), func(b *testing.B) {
			var dead time.Duration
			for b.Loop() {
				_, c, port := linkedPair(b)
				heal := port.cut(b)
				tick := func() {
					c.send(core.Witness(0), &wire.Query{})
					time.Sleep(10 * time.Millisecond)
				}
				for end := Now() + partition; Now() < end; {
					tick()
				}
				heal()
				healed := Now()
				for len(c.got) == 0 {
					tick()
				}
				dead += Now() - healed
			}
			b.ReportMetric(dead.Seconds()/float64(b.N), "s-dead")
		})
	}
}
