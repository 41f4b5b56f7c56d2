package agent

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

// TCP gives the same FIN for a caller that has gone and for one that still reads. But a caller is on this
// machine, so the kernel knows whether its socket is still open. If that is a forwarder's, which passes a dead
// caller on as a half-close, it closes once it fails to deliver. So it is sent the start of the reply, byte by byte.

// replyStart begins every reply, whatever its status.
const replyStart = "HTTP/1."

// No event tells of the close, so the kernel is asked. The pause doubles, to give a far forwarder time to fail.
const firstLook, longestLook = 10 * time.Millisecond, 320 * time.Millisecond

type tcpListener struct{ net.Listener }

func (l tcpListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &tcpConn{TCPConn: tcp}, nil
	}
	return conn, err
}

// tcpConn can send the start of a reply ahead of it.
type tcpConn struct {
	*net.TCPConn
	mu    sync.Mutex
	due   bool // the next write begins a reply
	ahead int  // bytes of it that have been sent
}

func (c *tcpConn) expectReply() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due = true
}

func (c *tcpConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	sent := min(c.ahead, len(p))
	c.ahead, c.due = c.ahead-sent, c.due && bytes.HasPrefix(p, []byte("HTTP/1.1 100 "))
	c.mu.Unlock()
	n, err := c.TCPConn.Write(p[sent:])
	return sent + n, err
}

// probe sends the next byte of the reply, if that is known. It reports false once the connection has failed.
func (c *tcpConn) probe() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var next []byte
	if c.due && c.ahead < len(replyStart) {
		next = []byte{replyStart[c.ahead]}
	}
	n, err := c.TCPConn.Write(next)
	c.ahead += n
	return err == nil
}

// awaitHangUp returns when the caller or the agent has closed the connection, or ctx has ended.
func (c *tcpConn) awaitHangUp(ctx context.Context) {
	for pause := firstLook; stillReads(c.RemoteAddr(), c.LocalAddr()); pause = min(2*pause, longestLook) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		if !c.probe() {
			return
		}
	}
}
