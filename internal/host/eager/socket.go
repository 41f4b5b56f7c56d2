// Package eager has sockets that never wait for their peers, so that one goroutine can serve thousands.
package eager

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Socket is a connection whose Write never waits. What the kernel does not take at once goes to a goroutine.
type Socket struct {
	net.Conn
	// Timeout, unless it is zero, closes the connection if a lot of the backlog stays unread for so long.
	Timeout time.Duration
	// Charge is told by how many bytes the backlog has changed. It must not call the socket.
	Charge func(bytes int)

	raw    syscall.RawConn
	unread atomic.Int64
	// A closure for each call would be allocated.
	reading, writing attempt

	mu      sync.Mutex
	backlog net.Buffers
	behind  bool    // the goroutine runs
	polled  *polled // takes the place of Conn. Only the reader sets it.
}

// New takes over a connection of package net.
func New(conn net.Conn) (*Socket, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	s := &Socket{Conn: conn, raw: raw, Charge: func(int) {}}
	s.reading.try, s.writing.try = s.reading.read, s.writing.write
	return s, err
}

// attempt is a read or write, as syscall.RawConn makes it.
type attempt struct {
	try   func(fd uintptr) (done bool)
	bytes []byte
	n     int
	err   error
}

func (a *attempt) read(fd uintptr) bool {
	a.n, a.err = ReadNow(fd, a.bytes)
	return a.err != syscall.EAGAIN //nolint:errorlint // it is bare
}

func (a *attempt) write(fd uintptr) bool {
	a.n = write(fd, a.bytes)
	return true
}

func (a *attempt) by(call func(func(uintptr) bool) error, b []byte) (int, error) {
	a.bytes, a.n = b, 0
	err := call(a.try)
	a.bytes = nil
	return max(a.n, 0), err
}

// Unread is how many bytes the kernel has yet to take.
func (s *Socket) Unread() int { return int(s.unread.Load()) }

func (s *Socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := b
	if !s.behind {
		n, err := s.writeNow(b)
		if err != nil {
			return 0, err
		}
		rest = b[n:]
	}
	if len(rest) > 0 {
		s.backlog = append(s.backlog, append([]byte(nil), rest...))
		s.unread.Add(int64(len(rest)))
		if s.Charge(len(rest)); !s.behind {
			s.behind = true
			go s.catchUp()
		}
	}
	return len(b), nil
}

// writeNow fails only on a closed socket. The goroutine meets any other lasting error again.
func (s *Socket) writeNow(b []byte) (int, error) {
	if s.polled != nil {
		return s.polled.write(b)
	}
	return s.writing.by(s.raw.Write, b)
}

// write returns how many bytes the kernel has taken.
func write(fd uintptr, b []byte) int {
	n, _ := WriteNow(fd, b)
	return max(n, 0)
}

// HoldAcks is for a quiet link that will answer its next message. Linux would acknowledge that in a packet of its own.
func (s *Socket) HoldAcks() { s.holdAcks(false) }

// AckNow is for a message that gets no answer. Once Linux has waited for one in vain, it acknowledges the next in a packet of its own too.
func (s *Socket) AckNow() { s.holdAcks(true) }

func (s *Socket) holdAcks(sendDue bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.polled != nil {
		s.polled.holdAcks(sendDue)
		return
	}
	_ = s.raw.Control(func(fd uintptr) { holdAcks(fd, sendDue) }) // it fails only on a closed connection
}

// waiting is a connection whose Write waits.
type waiting interface {
	io.Writer
	SetWriteDeadline(time.Time) error
}

func (s *Socket) catchUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	var to waiting = s.Conn
	if s.polled != nil {
		to = s.polled.waiting()
	}
	for len(s.backlog) > 0 {
		lot, size := s.backlog, s.Unread()
		s.backlog = nil
		s.mu.Unlock()
		if s.Timeout != 0 {
			_ = to.SetWriteDeadline(time.Now().Add(s.Timeout)) // it fails only on a closed connection
		}
		if _, err := lot.WriteTo(to); err != nil {
			s.Close()
		}
		s.unread.Add(int64(-size))
		s.Charge(-size)
		s.mu.Lock()
	}
	s.behind = false
	_ = to.SetWriteDeadline(time.Time{}) // likewise
}

// Read is for one goroutine at a time. It waits for bytes, unless a Poller has the socket.
func (s *Socket) Read(b []byte) (int, error) {
	if s.polled == nil {
		return s.await(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.polled.read(b)
}

func (s *Socket) await(b []byte) (int, error) {
	switch n, err := s.reading.by(s.raw.Read, b); {
	case err != nil:
		return 0, err
	case s.reading.err != nil:
		return 0, os.NewSyscallError("read", s.reading.err)
	case n == 0 && len(b) > 0:
		return 0, io.EOF
	default:
		return n, nil
	}
}

// SetReadDeadline is for the reader. A socket that a Poller has is closed at that time.
func (s *Socket) SetReadDeadline(t time.Time) error {
	if s.polled == nil {
		return s.Conn.SetReadDeadline(t)
	}
	s.polled.closeAt(t)
	return nil
}

// Close drops any backlog.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.polled != nil {
		return s.polled.close()
	}
	return s.Conn.Close()
}

// ErrLater is the error of a Read that would have to wait. TLS can go on after it.
var ErrLater net.Error = later{}

type later struct{}

func (later) Error() string   { return "no bytes have arrived" }
func (later) Timeout() bool   { return true }
func (later) Temporary() bool { return true }
