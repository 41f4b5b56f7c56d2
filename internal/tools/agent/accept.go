package agent

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// acceptPause follows an error such as a lack of files.
const acceptPause = 10 * time.Millisecond

// accept serves each connection in a goroutine of its own, until the listener is closed.
func accept(l net.Listener, failed func(), serve func(net.Conn)) error {
	for {
		conn, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			failed()
			time.Sleep(acceptPause)
			continue
		}
		go serve(conn)
	}
}

// httpOnly is a listener without its streams. A stream's first byte is zero, which no HTTP request's is.
type httpOnly struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
	close  func() error
}

func withoutStreams(l net.Listener, open *files, serveStream func(net.Conn)) net.Listener {
	h := &httpOnly{Listener: l, conns: make(chan net.Conn), closed: make(chan struct{})}
	h.close = sync.OnceValue(func() error {
		close(h.closed)
		return l.Close()
	})
	go func() {
		defer h.Close()
		_ = accept(l, func() { open.closeIdle() }, func(conn net.Conn) { // Accept says that it has ended
			switch first, err := firstByte(conn); {
			case err != nil:
				conn.Close()
			case first == 0:
				serveStream(conn)
			default:
				h.pass(conn)
			}
		})
	}()
	return h
}

func (h *httpOnly) pass(conn net.Conn) {
	select {
	case h.conns <- conn:
	case <-h.closed:
		conn.Close()
	}
}

func (h *httpOnly) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *httpOnly) Close() error { return h.close() }

// firstByte leaves it to be read.
func firstByte(conn net.Conn) (byte, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var first [1]byte
	var n int
	_ = conn.SetReadDeadline(time.Now().Add(helloTimeout)) // the read fails too
	if err := raw.Read(func(fd uintptr) bool {
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			n, _, err = syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
		}
		return !errors.Is(err, syscall.EAGAIN)
	}); err != nil {
		return 0, err
	}
	if n != 1 {
		return 0, net.ErrClosed
	}
	return first[0], conn.SetReadDeadline(time.Time{})
}
