package shell

import (
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A listener whose queue is full drops the first SYN, so the answer takes just over a second, as on a very long link.
func TestAShortLeaseConnectsOverASlowLinkAndStillDropsADeadOne(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	control := func(c any, f func(fd int) error) {
		raw, err := c.(syscall.Conn).SyscallConn()
		check(err)
		check(raw.Control(func(fd uintptr) { check(f(int(fd))) }))
	}
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(err)
	defer l.Close()
	control(l, func(fd int) error { return unix.Listen(fd, 0) })
	first, err := connectTCP(t.Context(), cluster.Worker, l.Addr().String(), 0, 0)
	check(err)
	defer first.Close()
	// On loopback the answer to the second SYN beats any limit, so a dial that gets none must show how long it would wait.
	began := time.Now()
	if _, err := connectTCP(t.Context(), cluster.Worker, l.Addr().String(), 0, time.Second); err == nil || time.Since(began) < connectTimeout {
		t.Errorf("a dial with no answer gave %v after %v", err, time.Since(began))
	}
	time.AfterFunc(200*time.Millisecond, func() {
		if c, err := l.Accept(); err == nil {
			c.Close()
		}
	})
	slow, err := connectTCP(t.Context(), cluster.Worker, l.Addr().String(), 0, time.Second)
	check(err)
	defer slow.Close()
	control(slow, func(fd int) error {
		ms, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		if ms != 1000 {
			t.Errorf("the link is dead after %d ms", ms)
		}
		return err
	})
}
