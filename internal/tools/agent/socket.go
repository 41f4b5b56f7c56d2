package agent

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// socket is a connection whose Write never waits, so that one desk can serve thousands. What the
// kernel does not take at once goes to a goroutine, which closes the connection if that stays unread.
type socket struct {
	net.Conn
	raw     syscall.RawConn
	unread  atomic.Int64  // bytes of the backlog, with those being written
	timeout time.Duration // for each lot of the backlog
	charge  func(bytes int)

	// While a poller reads for it, Read gives only what that has fed.
	polled bool
	fed    []byte

	mu      sync.Mutex
	backlog net.Buffers
	behind  bool // the goroutine runs
}

// errAgain is temporary, so TLS can go on after it.
var errAgain error = syscall.EAGAIN

func (s *socket) Read(b []byte) (int, error) {
	if !s.polled {
		return s.Conn.Read(b)
	} else if len(s.fed) == 0 {
		return 0, errAgain
	}
	n := copy(b, s.fed)
	s.fed = s.fed[n:]
	return n, nil
}

// shutDown ends all reads and writes, and leaves the closing to the reader.
func (s *socket) shutDown() {
	_ = s.raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) }) // they fail only if it has ended
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := b
	if !s.behind {
		if err := s.raw.Write(func(fd uintptr) bool {
			n, _ := syscall.Write(int(fd), b) // the goroutine meets any lasting error again
			rest = b[max(n, 0):]
			return true
		}); err != nil {
			return 0, err
		}
	}
	if len(rest) > 0 {
		s.backlog = append(s.backlog, append([]byte(nil), rest...))
		s.unread.Add(int64(len(rest)))
		if s.charge(len(rest)); !s.behind {
			s.behind = true
			go s.catchUp()
		}
	}
	return len(b), nil
}

func (s *socket) catchUp() {
	for {
		s.mu.Lock()
		lot, size := s.backlog, s.unread.Load()
		if s.backlog, s.behind = nil, len(lot) > 0; !s.behind {
			_ = s.SetWriteDeadline(time.Time{}) // it fails only on a closed connection
			s.mu.Unlock()
			return
		}
		s.mu.Unlock()
		_ = s.SetWriteDeadline(time.Now().Add(s.timeout)) // likewise
		if _, err := lot.WriteTo(s.Conn); err != nil {
			s.shutDown()
		}
		s.unread.Add(-size)
		s.charge(-int(size))
	}
}
