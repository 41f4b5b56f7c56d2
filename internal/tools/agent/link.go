package agent

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/eager"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

const (
	// A new connection has this long to say what it is.
	helloTimeout = 10 * time.Second
	// A refused stream stays open this long, since to close it with unread bytes could destroy the refusal.
	linger = time.Second
	// A link with this many bytes of requests under way gets no more admitted. One with as many unread gets no more values,
	// and one on the network that holds as many no more grants.
	linkBytes = stream.MaxUnderWay
	// A link keeps no larger buffer for its answers.
	keptBuffer = 1 << 20
)

var (
	errLinkBytes = fmt.Errorf("%w: this caller has %d MiB of requests under way", errFull, linkBytes>>20)
	errBehind    = fmt.Errorf("%w: this caller has not read %d MiB of answers", errFull, linkBytes>>20)
	errKept      = fmt.Errorf("%w: this caller holds %d MiB of values", errFull, linkBytes>>20)
)

// link is the agent's end of one stream. A goroutine or the poller reads it, and its desk writes it.
type link struct {
	table
	socket *eager.Socket
	in     arrivals
	conn   io.ReadWriter // the socket, or TLS over it
	bytes  atomic.Int64  // its part of links.bytes
	cutOff atomic.Bool

	// Under the table's mutex.
	out      []byte
	queued   bool // the desk is yet to write out
	flushing bool
	checks   bool // it has sent a nonce
	requests int  // bytes of the large ones under way
	kept     int  // bytes of its large grants
}

func (a *Agent) newLink(conn net.Conn) (*link, error) {
	socket, err := eager.New(conn)
	l := &link{socket: socket, conn: socket}
	socket.Timeout, socket.Charge = a.links.transferTimeout, l.charge
	l.init(a, l)
	return l, err
}

func (l *link) charge(bytes int) { l.agent.links.charge(l, bytes) }

// cut ends the stream from any goroutine.
func (l *link) cut() {
	if !l.cutOff.Swap(true) {
		go l.socket.Close() // the caller may be in a write of its own
	}
}

// serveLocal serves a stream on the agent's socket or loopback address.
func (a *Agent) serveLocal(conn net.Conn, token string, filesUsed float64) {
	l, err := a.newLink(conn)
	if err != nil {
		conn.Close()
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if unix, ok := conn.(*net.UnixConn); ok {
		go l.watchOpener(ctx, unix)
	}
	l.open(func(hello *stream.Call) (maxCalls int, _ error) {
		if token != "" && subtle.ConstantTimeCompare([]byte(hello.Text), []byte(token)) != 1 {
			return 0, agentlink.ErrNoToken
		} else if filesUsed > waitersShare {
			return 0, errNoFiles
		}
		return a.limits.Grants, nil
	})
	l.read()
}

// watchOpener cuts the holds of a dead caller short, whose forked child can keep the connection open.
func (l *link) watchOpener(ctx context.Context, conn *net.UnixConn) {
	for look := time.Tick(lookForDeath); ; {
		select {
		case <-ctx.Done():
			return
		case <-look:
		}
		if _, died := opener(conn); died {
			l.mu.Lock()
			for _, c := range l.calls {
				if c.state == held {
					c.cutShort()
				}
			}
			l.mu.Unlock()
		}
	}
}

// open waits for the stream's Hello, on which the function decides. Read must follow.
func (l *link) open(welcome func(hello *stream.Call) (maxCalls int, _ error)) {
	l.agent.links.add(l)
	l.in = arrivals{Reader: stream.Reader{From: l.conn, Max: stream.MaxText + 16}, link: l}
	l.in.err = l.greet(&l.in, welcome)
	l.in.Max = stream.MaxCall
}

// read takes calls until the stream ends, which it reports. On a socket that is polled it also returns when no more have come.
func (l *link) read() (over bool) {
	in := &l.in
	for in.err == nil {
		m, err := in.next()
		if err == eager.ErrLater { //nolint:errorlint // TLS passes it on as it is
			return false
		} else if in.err = err; err == nil {
			in.err = l.receive(m, in.at)
		}
	}
	if refused, is := errors.AsType[refusal](in.err); is {
		l.dismiss(refused.error)
		if _, err := io.Copy(io.Discard, l.socket); errors.Is(err, eager.ErrLater) {
			return false
		}
	}
	l.mu.Lock()
	l.close()
	l.mu.Unlock()
	in.count(0)
	l.cut()
	l.agent.links.remove(l)
	if g := l.guest; g != nil && g.key != nil {
		g.keys.leave(l, g.key)
	}
	return true
}

// refusal ends a stream whose caller can still be told why.
type refusal struct{ error }

func invalid(err error) error { return fmt.Errorf("%w: %w", lockledger.ErrInvalid, err) }

// dismiss tells the caller why its stream ends. Any goroutine may call it.
func (l *link) dismiss(why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.agent.metrics.refused(why)
		l.write(&stream.Answer{Failure: agentlink.FailureOf(why)}, 0, 0)
		l.close()
		time.AfterFunc(linger, l.cut)
	}
}

func (l *link) greet(in *arrivals, welcome func(*stream.Call) (int, error)) error {
	in.awaitUntil(time.Now().Add(helloTimeout))
	m, err := in.next()
	if err != nil {
		return err
	}
	var hello stream.Call
	if m.Kind() != stream.Hello || hello.Parse(m) != nil || hello.Version != stream.Version {
		return refusal{invalid(fmt.Errorf("a stream begins with a Hello of version %d", stream.Version))}
	}
	maxCalls, err := welcome(&hello)
	if err != nil {
		return refusal{err}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.write(&stream.Answer{Version: stream.Version, MaxCalls: uint32(maxCalls)}, stream.Hello, hello.Number)
	if l.agent.room.stopping.Err() != nil {
		l.notice(stream.Stopping, 0)
	}
	return nil
}

// arrivals are a link's messages. One that has begun must end in time, and counts towards the link's bytes.
type arrivals struct {
	stream.Reader
	link    *link
	at      time.Duration // of the last read
	timed   bool
	counted int
	err     error // that has ended them
}

func (in *arrivals) next() (stream.Message, error) {
	for {
		m, err := in.Next()
		if err != nil {
			return nil, refusal{invalid(err)}
		} else if m != nil {
			if in.timed {
				in.awaitUntil(time.Time{})
			}
			return m, nil
		}
		if in.count(in.Partial()); in.counted > 0 && !in.timed {
			in.awaitUntil(time.Now().Add(in.link.socket.Timeout))
		}
		if err := in.Fill(); err != nil {
			return nil, err
		}
		in.at = clock()
		in.link.hear()
	}
}

func (in *arrivals) awaitUntil(t time.Time) {
	in.timed = !t.IsZero()
	_ = in.link.socket.SetReadDeadline(t) // it fails only on a closed connection
}

func (in *arrivals) count(bytes int) {
	if bytes != in.counted {
		in.link.charge(bytes - in.counted)
		in.counted = bytes
	}
}

func (l *link) receive(m stream.Message, at time.Duration) error {
	if m.Kind().IsNotice() && new(stream.Call).Parse(m) == nil {
		l.heed(m.Kind(), m.Number())
		return nil
	}
	c, err := parse(m)
	if errors.Is(err, codec.ErrMalformed) {
		return refusal{invalid(fmt.Errorf("the %v with the number %d is %w", c.Kind, c.Number, err))}
	}
	c.table, c.asked = &l.table, at
	l.mu.Lock()
	defer l.mu.Unlock()
	switch l.checks = l.checks || c.HasNonce(); {
	case l.closed:
	case c.Number == 0 || l.calls[c.Number] != nil:
		return refusal{invalid(fmt.Errorf("the number %d is zero or in use", c.Number))}
	case err != nil:
		c.answer(nil, err)
	default:
		l.take(c)
	}
	return nil
}

// heed takes a Cancel or a Drop. Its call or grant may have ended meanwhile.
func (l *link) heed(notice stream.Kind, number uint32) {
	l.mu.Lock()
	switch c := l.calls[number]; {
	case l.closed || c == nil:
	case notice == stream.Cancel:
		c.giveUp(context.Canceled)
	case c.state == held:
		c.drop()
	}
	idle := len(l.calls) == 0
	l.mu.Unlock()
	if idle && l.guest != nil {
		l.socket.AckNow()
	}
}

// parse returns a call that outlasts its message, except for a commit's values.
func parse(m stream.Message) (c *call, _ error) {
	switch m.Kind() {
	case stream.Apply, stream.Other:
		m = bytes.Clone(m)
		fallthrough
	case stream.Acquire, stream.Get, stream.CallOff:
		c = newRequest()
		c.size = len(m)
	default:
		c = new(call)
	}
	if err := c.Parse(m); err != nil {
		return c, err
	} else if err := c.CheckOptions(); err != nil {
		return c, invalid(err)
	}
	switch c.Kind {
	case stream.Hello:
		return c, invalid(errors.New("a second Hello"))
	case stream.Other:
		return c, c.parseOther()
	}
	return c, nil
}

// hear notes that bytes have come.
func (l *link) hear() {
	if g := l.guest; g != nil {
		g.heard.Store(int64(shell.Now()))
	}
}

func (l *link) catchUp() {
	if g := l.guest; g != nil {
		g.caughtUp = shell.Now()
	}
}

func (l *link) admit(c *call) error {
	if c.size > smallBody && l.requests >= linkBytes {
		return errLinkBytes
	}
	if l.guest != nil {
		if err := l.guest.admit(c); err != nil {
			return err
		}
	}
	if c.size > smallBody {
		l.requests += c.size
		l.charge(c.size)
	}
	return nil
}

func (l *link) left(c *call) {
	if l.guest != nil {
		l.guest.weigh(-weightOf(c))
	}
	l.rest()
	if c.kept > 0 {
		l.kept -= c.kept
		l.charge(-c.kept)
	}
	if c.size > smallBody {
		l.requests -= c.size
		l.charge(-c.size)
	}
}

func (l *link) mayRead(c *call) error {
	switch {
	case len(l.out)+l.socket.Unread() >= linkBytes:
		return errBehind
	case c.Kind == stream.Acquire && l.kept >= linkBytes:
		return errKept
	}
	return nil
}

func (l *link) answer(c *call, a *stream.Answer, err error) {
	if l.agent.metrics.count(c.method(), clock()-c.asked, err); a == nil {
		a = new(stream.Answer)
	}
	if err != nil {
		a.Failure = agentlink.FailureOf(err)
		if e, ok := errors.AsType[*lockledger.ConditionError](err); ok {
			a.Failure.Unmet = []stream.Unmet{{Name: e.Name, Record: stream.Record{Version: e.Version, Value: e.Value}}}
		}
	}
	before := len(l.out)
	if c.trail == nil {
		l.write(a, c.Kind, c.Number)
	} else if !l.closed {
		l.out = a.AppendWith(l.out, c.Kind, c.Number, c.trail.AppendNew)
		l.queue()
	}
	if size := len(l.out) - before; size > smallBody && c.state == held && l.guest != nil {
		c.kept, l.kept = size, l.kept+size
		l.charge(size)
	}
}

func (l *link) ended(grant *call, lost bool) {
	if lost {
		l.notice(stream.Lost, grant.Number)
	}
}

func (l *link) write(a *stream.Answer, to stream.Kind, number uint32) {
	if !l.closed {
		l.out = a.Append(l.out, to, number)
		l.queue()
	}
}

func (l *link) notice(kind stream.Kind, number uint32) {
	if !l.closed {
		l.out = stream.AppendNotice(l.out, kind, number)
		l.queue()
	}
}

func (l *link) queue() {
	if !l.queued {
		l.queued = true
		l.desk.send(l)
	}
}

// flush is the desk's. It swaps the link's buffer for a spare one, and returns the next spare.
func (l *link) flush(spare []byte) []byte {
	l.mu.Lock()
	out := l.out
	if l.out, l.queued, l.flushing = spare[:0], false, true; len(out) <= smallBody { // so that no quiet link is left with a busy one's buffer
		spare = append(spare[:0], out...)
		l.out, out = out[:0], spare
		if cap(l.out) > 2*smallBody && len(l.calls) == 0 {
			l.out = nil
		}
	}
	l.mu.Unlock()
	if _, err := l.conn.Write(out); err != nil {
		l.cut()
	}
	l.mu.Lock()
	l.flushing = false
	l.mu.Unlock()
	if cap(out) > keptBuffer {
		return nil
	}
	return out
}

// mayNeedProofs reports whether its caller may yet send a call that it could not bear to have refused.
func (l *link) mayNeedProofs() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.closed && (l.checks || l.guest != nil)
}

func (l *link) unsent() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.cutOff.Load() && (l.queued || l.flushing || l.socket.Unread() > 0)
}
