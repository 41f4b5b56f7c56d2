// Package agentlink is a caller's end of an agent's stream. It numbers the calls and pairs them with their answers, and believes nothing.
package agentlink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lockledger/lockledger/internal/host/crew"
	"github.com/lockledger/lockledger/internal/host/eager"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// maxAnswer has room for the largest Get and its proof.
const maxAnswer = 1 << 30

// Receiver hears what becomes of a call. The link's reader calls it, so it must not block. It may use the link.
type Receiver interface {
	// Answered is called once. The answer and its bytes are valid only until it returns. If the stream has ended, there is only an error.
	Answered(*stream.Answer, error)
	// Lost follows the answer of an Acquire, if the agent ends its grant or the stream ends.
	Lost()
}

// Link is one stream. Any goroutine may use it.
type Link struct {
	conn     net.Conn
	stopping chan struct{}
	done     chan struct{}
	maxCalls int
	eager    *eager.Socket // if it is set, a write never waits
	polled   bool          // the process has many links
	heard    atomic.Bool

	// These are the reader's.
	in     stream.Reader
	answer stream.Answer

	mu        sync.Mutex
	last      uint32
	open      map[uint32]awaited // calls under way, and open grants
	out       []byte
	spare     []byte
	writing   bool // to the socket, without the mutex
	hasWriter bool // a writer has been started for out
	holdAcks  bool // out ends with a lone job's Acquire, whose release can acknowledge the grant
	closing   bool // once all is written
	err       error
}

type awaited struct {
	to      Receiver
	grant   uint32 // that it ends
	records uint16
	kind    stream.Kind
	granted bool
}

// Open greets the agent at the other end of conn. It closes conn if that fails.
func Open(ctx context.Context, conn net.Conn, token string) (*Link, error) {
	l := &Link{conn: conn, stopping: make(chan struct{}), done: make(chan struct{}), open: map[uint32]awaited{}}
	l.in = stream.Reader{From: conn, Max: maxAnswer}
	if t, is := conn.(*tls.Conn); is {
		l.eager, _ = t.NetConn().(*eager.Socket)
	}
	if l.polled = l.eager != nil && links.add(l); !l.polled {
		go l.read()
	}
	defer context.AfterFunc(ctx, func() { l.fail(context.Cause(ctx)) })()
	answer, _, err := l.Ask(context.Background(), &stream.Call{Kind: stream.Hello, Version: stream.Version, Text: token, Program: cluster.ThisProgram})
	if err != nil {
		l.Close()
		return nil, err
	}
	l.maxCalls = int(answer.MaxCalls)
	return l, nil
}

// MaxCalls is how many calls and grants the agent takes at once.
func (l *Link) MaxCalls() int { return l.maxCalls }

// Heard reports whether any byte has come since it was last called.
func (l *Link) Heard() bool { return l.heard.Swap(false) }

// Stopping is closed once the agent takes no new calls.
func (l *Link) Stopping() <-chan struct{} { return l.stopping }

// Done is closed once the stream has ended, and every receiver has heard of that.
func (l *Link) Done() <-chan struct{} { return l.done }

// Err says why the stream has ended, or is nil.
func (l *Link) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

// Close ends the stream, and waits for nothing.
func (l *Link) Close() { l.fail(net.ErrClosed) }

// CloseOnceSent is Close, after all that is queued has gone to the socket.
func (l *Link) CloseOnceSent() {
	l.mu.Lock()
	writing := l.writing || l.hasWriter
	l.closing = true
	l.mu.Unlock()
	if !writing {
		l.Close()
	}
}

func (l *Link) fail(why error) {
	l.mu.Lock()
	first := l.err == nil
	if first {
		l.err = why
	}
	l.mu.Unlock()
	if first {
		go l.conn.Close() // TLS may wait to say goodbye
	}
}

// Send gives a call its number, and queues it. It never blocks. After an error nothing is sent, and the receiver hears nothing.
func (l *Link) Send(call *stream.Call, to Receiver) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return l.err
	}
	for used := true; used || l.last == 0; _, used = l.open[l.last] {
		l.last++
	}
	call.Number = l.last
	entry := awaited{to: to, records: uint16(call.Records()), kind: call.Kind}
	if call.Kind.EndsGrant() {
		entry.grant = call.Grant
	}
	l.open[call.Number] = entry
	l.queue(call)
	return nil
}

// Cancel gives up a call, whose receiver is still answered.
func (l *Link) Cancel(number uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if entry, open := l.open[number]; open && !entry.granted && l.err == nil {
		l.queue(&stream.Call{Kind: stream.Cancel, Number: number})
	}
}

// Drop gives a grant back. Nothing answers that, and its receiver hears no more.
func (l *Link) Drop(grant uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.forgetGrant(grant).granted && l.err == nil {
		l.queue(&stream.Call{Kind: stream.Drop, Number: grant})
	}
}

// queue lets go of the mutex for a while.
func (l *Link) queue(call *stream.Call) {
	l.out = call.Append(l.out)
	lone := l.eager != nil && len(l.open) <= 2 && !l.hasWriter
	l.holdAcks = lone && call.Kind == stream.Acquire
	// A worker with one job has nothing to gather, and saves waking a thread. A renewal waits for no goroutine, which new calls could keep from a core.
	if l.eager != nil && !l.writing && (call.Kind == stream.Renew || lone && !l.polled) {
		l.writeLot()
	}
	if l.hasWriter || l.writing || len(l.out) == 0 && !l.closing {
		return
	}
	if l.hasWriter = true; l.polled {
		crew.Do((*writer)(l))
	} else {
		go (*writer)(l).Run()
	}
}

type writer Link

// Run sends all that is queued in one piece, until nothing is. If another is writing, that one sees to the rest.
func (w *writer) Run() {
	l := (*Link)(w)
	l.mu.Lock()
	for len(l.out) > 0 && !l.writing {
		l.writeLot()
	}
	closing := l.closing && !l.writing
	l.hasWriter = false
	if l.mu.Unlock(); closing {
		l.Close()
	}
}

func (l *Link) writeLot() {
	lot, holdAcks := l.out, l.holdAcks
	l.out, l.spare, l.writing, l.holdAcks = l.spare[:0], nil, true, false
	if l.mu.Unlock(); holdAcks {
		l.eager.HoldAcks()
	}
	if _, err := l.conn.Write(lot); err != nil {
		l.fail(err)
	}
	l.mu.Lock()
	if l.writing = false; cap(lot) <= 1<<20 {
		l.spare = lot
	}
}

// read takes answers until the stream ends, which it reports. On a socket that is polled it also returns when no more have come.
func (l *Link) read() (over bool) {
	for {
		m, err := l.in.Next()
		if m != nil {
			err = l.receive(m, &l.answer)
		} else if err == nil {
			if err = l.in.Fill(); err == eager.ErrLater { //nolint:errorlint // TLS passes it on as it is
				return false
			}
			l.heard.Store(true)
		}
		if err != nil {
			l.end(err)
			return true
		}
	}
}

func (l *Link) end(why error) {
	l.fail(why)
	l.mu.Lock()
	open, err := l.open, l.err
	l.open = nil
	l.mu.Unlock()
	for _, entry := range open {
		if entry.granted {
			entry.to.Lost()
		} else {
			entry.to.Answered(nil, err)
		}
	}
	if l.eager != nil {
		links.remove()
	}
	close(l.done)
}

func (l *Link) receive(m stream.Message, answer *stream.Answer) error {
	switch m.Kind() {
	case stream.Done, stream.Failed:
		to, err := l.pair(m, answer)
		if err == nil {
			to.Answered(answer, nil)
		}
		return err
	case stream.Lost:
		l.mu.Lock()
		entry := l.forgetGrant(m.Number())
		l.mu.Unlock()
		if entry.granted {
			entry.to.Lost()
		}
	case stream.Stopping:
		select {
		case <-l.stopping:
		default:
			close(l.stopping)
		}
	}
	return nil
}

func (l *Link) forgetGrant(number uint32) awaited {
	entry := l.open[number]
	if entry.granted {
		delete(l.open, number)
	}
	return entry
}

// pair reads an answer, and returns who waits for it.
func (l *Link) pair(m stream.Message, answer *stream.Answer) (Receiver, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	entry, open := l.open[m.Number()]
	switch err := answer.Parse(m, entry.kind, int(entry.records)); {
	case err != nil:
		return nil, fmt.Errorf("the agent's answer is %w", err)
	case m.Number() == 0 && answer.Failure != nil:
		return nil, ErrorOf(answer.Failure)
	case !open || entry.granted:
		return nil, errors.New("the agent has answered a call that was not made")
	case entry.kind == stream.Acquire && answer.Failure == nil:
		entry.granted = true
		l.open[m.Number()] = entry
	default:
		delete(l.open, m.Number())
		if f := answer.Failure; entry.grant != 0 && (f == nil || f.Code != invalidArgument && f.Code != resourceExhausted) {
			l.forgetGrant(entry.grant)
		}
	}
	return entry.to, nil
}

// Ask makes a call and waits for its answer, also once ctx has ended and the call is cancelled. A Failed gives both
// an answer and its error. For an Acquire, lost is closed if the agent ends the grant or the stream ends.
func (l *Link) Ask(ctx context.Context, call *stream.Call) (_ *stream.Answer, lost <-chan struct{}, _ error) {
	w := &waiter{answered: make(chan struct{}), lost: make(chan struct{})}
	if err := l.Send(call, w); err != nil {
		return nil, nil, err
	}
	select {
	case <-w.answered:
	case <-ctx.Done():
		l.Cancel(call.Number)
		<-w.answered
	}
	if w.err == nil && w.answer.Failure != nil {
		w.err = ErrorOf(w.answer.Failure)
	}
	return w.answer, w.lost, w.err
}

type waiter struct {
	answer         *stream.Answer
	err            error
	answered, lost chan struct{}
}

func (w *waiter) Lost() { close(w.lost) }

func (w *waiter) Answered(a *stream.Answer, err error) {
	defer close(w.answered)
	if w.err = err; err != nil {
		return
	}
	w.answer = new(*a)
	w.answer.Proof, w.answer.Records = slices.Clone(a.Proof), slices.Clone(a.Records)
	for i, r := range a.Records {
		w.answer.Records[i].Value = slices.Clone(r.Value)
	}
	if f := a.Failure; f != nil {
		for i, u := range f.Unmet {
			f.Unmet[i].Value = slices.Clone(u.Value)
		}
	}
}
