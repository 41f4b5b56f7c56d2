package eager

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// echo is a polled socket that sends back what it reads.
type echo struct {
	*Socket
	peer  *net.TCPConn
	ended chan error
}

// newEchoes returns a function that makes them. Each calls its hook after it has read.
func newEchoes(t *testing.T) func(hook func(*Socket)) *echo {
	poller, listener := must(NewPoller(t.Context())), must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return func(hook func(*Socket)) *echo {
		peer := must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))
		e, b := &echo{must(New(must(listener.Accept()))), peer, make(chan error, 1)}, make([]byte, 1000)
		t.Cleanup(func() { _ = errors.Join(peer.Close(), e.Close()) })
		if !poller.Add(e.Socket, func() bool {
			for {
				n, err := e.Read(b)
				if errors.Is(err, ErrLater) {
					return false
				} else if err != nil {
					e.ended <- err
					return true
				}
				_, _ = e.Write(b[:n])
				hook(e.Socket)
			}
		}) {
			t.Fatal("the poller does not take the socket")
		}
		return e
	}
}

func (e *echo) expect(t *testing.T, size int) {
	sent, got := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	must(e.peer.Write(sent))
	if _, err := io.ReadFull(e.peer, got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes come back changed, or with %v", size, err)
	}
}

func TestEachByteIsReadOnceAndInOrder(t *testing.T) {
	newEcho := newEchoes(t)
	var peers sync.WaitGroup
	for n := range 4 * socketsInRow {
		e := newEcho(func(*Socket) {})
		peers.Go(func() {
			for _, size := range []int{1, 999, 1000, 1001, inRow, 5000, 1 + n*n} {
				e.expect(t, size)
			}
		})
	}
	peers.Wait()
}

func TestAPeerThatDoesNotReadHoldsUpNoOther(t *testing.T) {
	newEcho := newEchoes(t)
	deaf, other := newEcho(func(*Socket) {}), newEcho(func(*Socket) {})
	deaf.expect(t, 16<<20) // more than the kernel keeps
	deaf.expect(t, 1)
	for deaf.Unread() < 8<<20 {
		must(deaf.peer.Write(make([]byte, 1<<20)))
	}
	other.expect(t, 1)
	deaf.Close()
	if err := <-deaf.ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("its reader gets %v", err)
	}
	for deaf.Unread() > 0 {
		time.Sleep(time.Millisecond)
	}
}

func TestAnEndThatComesWithTheLastBytesIsSeen(t *testing.T) {
	newEcho := newEchoes(t)
	for range 200 {
		e := newEcho(func(*Socket) {})
		must(e.peer.Write([]byte("last")))
		e.peer.Close()
		if err := <-e.ended; err != io.EOF && !errors.As(err, new(*os.SyscallError)) { //nolint:errorlint // a reader must get it as it is
			t.Fatalf("its reader gets %v", err)
		}
	}
}

func TestADeadlineClosesAPolledSocket(t *testing.T) {
	e := newEchoes(t)(func(s *Socket) { _ = s.SetReadDeadline(time.Now().Add(time.Millisecond)) })
	must(e.peer.Write([]byte("half")))
	if err := <-e.ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("its reader gets %v", err)
	}
	if got, err := io.ReadAll(e.peer); string(got) != "half" || err != nil {
		t.Errorf("its peer gets %q and %v", got, err)
	}
}

func TestABacklogThatStaysUnreadClosesAPolledSocket(t *testing.T) {
	e := newEchoes(t)(func(*Socket) {})
	e.Timeout = time.Millisecond
	must(e.Write(make([]byte, 32<<20)))
	if err := <-e.ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("its reader gets %v", err)
	}
}

// Each byte comes just as the poller ends its beat and finds nothing, and no other follows that could wake it.
func TestAByteThatComesAsThePollerGoesToSleepIsRead(t *testing.T) {
	var pollers sync.WaitGroup
	for range 4 {
		e := newEchoes(t)(func(*Socket) {})
		_ = e.peer.SetDeadline(time.Now().Add(2 * time.Minute)) // only a hang takes so long
		pollers.Go(func() {
			for n := 0; n < 2000 && !t.Failed(); n++ {
				e.expect(t, 1)
				for began := time.Now(); time.Since(began) < beat-50*time.Microsecond+time.Duration(n%200)*time.Microsecond; {
					runtime.Gosched()
				}
			}
		})
	}
	pollers.Wait()
}
