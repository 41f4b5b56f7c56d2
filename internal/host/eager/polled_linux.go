package eager

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A socket may read so many bytes in a row of others. With more it goes aside to a goroutine, so that it holds up nobody.
const inRow, aside = 4 << 10, math.MaxInt

// polled is a socket that a poller has.
type polled struct {
	poller  *Poller
	socket  *Socket
	reader  func() (over bool)
	notices atomic.Int32           // not yet served. Whoever adds the first serves them all.
	ending  atomic.Bool            // the kernel has more to tell than bytes
	waiter  atomic.Pointer[waiter] // the last that has had a backlog
	fd      int                    // under the socket's mutex; -1 once it is closed

	// These are the reader's.
	allowance int
	drained   bool
	deadline  *time.Timer
}

// notice reports whether its caller must serve the socket.
func (e *polled) notice(ending bool) bool {
	if ending {
		e.ending.Store(true)
	}
	if w := e.waiter.Load(); w != nil {
		select {
		case w.room <- struct{}{}:
		default:
		}
	}
	return e.notices.Add(1) == 1
}

func (e *polled) serve(allowance int) {
	if e.deadline != nil && allowance != aside { // it is in the middle of a message, which may be long
		go e.serve(aside)
		return
	}
	for e.allowance = allowance; ; {
		seen := e.notices.Load()
		if e.drained = false; e.reader() {
			e.closeAt(time.Time{})
			return
		} else if !e.drained {
			go e.serve(aside)
			return
		} else if e.notices.Add(-seen) == 0 {
			return
		}
	}
}

func (e *polled) read(b []byte) (int, error) {
	if e.fd < 0 {
		return 0, net.ErrClosed
	} else if e.drained || e.allowance <= 0 {
		return 0, ErrLater
	}
	switch n, err := ReadNow(uintptr(e.fd), b); {
	case errors.Is(err, unix.EAGAIN):
		e.drained = true
		return 0, ErrLater
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case n == 0 && len(b) > 0:
		return 0, io.EOF
	default:
		// A short read has emptied the socket, and the next bytes bring a new notice. An end that came with them does not.
		e.drained, e.allowance = n < len(b) && !e.ending.Load(), e.allowance-n
		return n, nil
	}
}

func (e *polled) write(b []byte) (int, error) {
	if e.fd < 0 {
		return 0, net.ErrClosed
	}
	return write(uintptr(e.fd), b), nil
}

func (e *polled) holdAcks(sendDue bool) {
	if e.fd >= 0 {
		holdAcks(uintptr(e.fd), sendDue)
	}
}

func (e *polled) closeAt(t time.Time) {
	if e.deadline != nil {
		e.deadline.Stop()
	}
	if e.deadline = nil; !t.IsZero() {
		e.deadline = time.AfterFunc(time.Until(t), func() { e.socket.Close() })
	}
}

func (e *polled) close() error {
	fd := e.fd
	if e.fd = -1; fd < 0 {
		return net.ErrClosed
	}
	e.poller.remove(fd)
	if e.notice(true) {
		go e.serve(aside)
	}
	return unix.Close(fd)
}

// waiter writes a polled socket's backlog. Any notice may mean that the kernel has room again.
type waiter struct {
	*polled
	room  chan struct{}
	until time.Time
}

func (e *polled) waiting() waiting {
	w := &waiter{polled: e, room: make(chan struct{}, 1)}
	e.waiter.Store(w)
	return w
}

func (w *waiter) SetWriteDeadline(t time.Time) error {
	w.until = t
	return nil
}

func (w *waiter) Write(b []byte) (written int, _ error) {
	var late <-chan time.Time
	if !w.until.IsZero() {
		late = time.After(time.Until(w.until))
	}
	for {
		w.socket.mu.Lock()
		n, err := w.write(b[written:])
		w.socket.mu.Unlock()
		if written += n; err != nil || written == len(b) {
			return written, err
		}
		select {
		case <-w.room:
		case <-late:
			return written, os.ErrDeadlineExceeded
		}
	}
}
