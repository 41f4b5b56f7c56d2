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

	mu      sync.Mutex
	backlog net.Buffers
	behind  bool // the goroutine runs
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
			s.Close()
		}
		s.unread.Add(-size)
		s.charge(-int(size))
	}
}
