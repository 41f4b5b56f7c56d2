package through

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/crew"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

// Interrupted is the error of a call whose context has ended. The caller adds the cause.
type Interrupted struct {
	Outage error // if an answer was overdue
}

func (*Interrupted) Error() string { return "the caller has given up" }

// errMoved is for a call that has not been sent, or writes nothing, and is to go to another agent.
var errMoved = errors.New("the agent takes no more calls")

// A call that is given up waits this long for its answer, which may still prove how it has ended.
const lastWordWithin = 100 * time.Millisecond

// A longer proof is checked by its caller, so that it holds up no other.
const shortProof = 16 << 10

// call is one on a stream. That of an Acquire goes on as its grant.
type call struct {
	stream.Call
	conn     *conn
	sentAt   time.Duration // of a request, by shell.Now
	bytes    int64         // that it has of its stream's, until it is answered
	answered chan struct{}
	answer   stream.Answer // once it is answered,
	err      error         // or the stream has ended
	verdict  verdict

	mu       sync.Mutex
	sent     bool
	arrived  bool // it has its answer, and answered is closed once that has been checked
	awaited  bool // its caller waits for the answer, and leaves the request to whoever checks that
	granted  bool // the agent has a grant for it
	unwanted bool // any grant is to be released
	ending   bool // the call that ends that has been sent
	gone     bool // the grant is lost
	holder   Holder
	renewal  *time.Timer
}

func (k *call) takesRoom() bool { return k.Grant == 0 && k.Kind != stream.HandOver }

func (k *call) writes() bool {
	return k.Kind == stream.Apply || k.Kind == stream.CallOff || k.Kind.EndsGrant()
}

// send waits for room if the call needs that. After an error nothing has been sent.
func (c *conn) send(ctx context.Context, k *call) error {
	k.conn, k.answered = c, make(chan struct{})
	if k.takesRoom() {
		if err := c.admit(ctx); err != nil {
			return err
		} else if err := c.takeRoom(ctx, k); err != nil {
			c.door.leave(false)
			return err
		} else if len(c.room) > 1 && c.agents.checked.Load() == nil {
			c.agents.checked.CompareAndSwap(nil, new(verify.Certificates))
		}
		if k.HasNonce() { // only now, since the wait may have been long
			k.sentAt, k.TimeoutMs = shell.Now(), timeoutOf(ctx)
		}
	}
	if !c.begin(k) {
		if k.takesRoom() {
			<-c.room
			c.bytes.Release(k.bytes)
			c.door.leave(false)
		}
		return errMoved
	}
	k.mu.Lock()
	c.waiting.Add(1)
	k.sent = !k.unwanted && c.link.Send(&k.Call, k) == nil
	sent := k.sent
	k.mu.Unlock()
	if !sent {
		k.waitsNoMore(false)
		c.leave()
		c.ended(k)
		return errMoved
	}
	return nil
}

// takeRoom keeps the stream within what its agent will let wait. Beyond that the agent refuses, which it cannot prove.
func (c *conn) takeRoom(ctx context.Context, k *call) error {
	k.bytes = int64(min(k.Bytes(), stream.MaxUnderWay))
	if err := c.takePlace(ctx); err != nil || c.bytes.TryAcquire(k.bytes) {
		return err
	}
	serving, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		select {
		case <-c.left:
		case <-c.link.Stopping():
		case <-serving.Done():
		}
	}()
	if c.bytes.Acquire(serving, k.bytes) == nil {
		return nil
	} else if <-c.room; ctx.Err() != nil {
		return new(Interrupted)
	}
	return errMoved
}

func (c *conn) takePlace(ctx context.Context) error {
	select {
	case c.room <- struct{}{}:
		return nil
	default:
	}
	select {
	case c.room <- struct{}{}:
		return nil
	case <-c.left:
		return errMoved
	case <-c.link.Stopping():
		return errMoved
	case <-ctx.Done():
		return new(Interrupted)
	}
}

func (k *call) waitsNoMore(overloaded bool) {
	if k.conn.waiting.Add(-1); k.takesRoom() {
		k.conn.bytes.Release(k.bytes)
		k.conn.door.leave(overloaded)
	}
}

// Answered implements agentlink.Receiver.
func (k *call) Answered(a *stream.Answer, err error) {
	k.waitsNoMore(err == nil && a.Failure != nil && agentlink.Overloaded(a.Failure))
	if k.err = err; err == nil {
		k.conn.quiet.Store(0)
		k.answer = stream.Answer{Failure: a.Failure, ValidMs: a.ValidMs, NowUs: a.NowUs, Proof: slices.Clone(a.Proof)}
	} else {
		k.conn.leave()
	}
	granted := err == nil && a.Failure == nil && k.Kind == stream.Acquire
	k.mu.Lock()
	k.granted, k.arrived = granted, true
	unwanted, judges := k.unwanted, k.awaited && err == nil && len(k.answer.Proof) <= shortProof
	k.mu.Unlock()
	switch {
	case !judges:
		close(k.answered)
	case k.conn.waiting.Load() == 0: // no other call waits for the reader
		k.Run()
	default:
		crew.Do(k)
	}
	if !granted {
		k.conn.ended(k)
	} else if unwanted {
		k.giveUp()
	}
}

// Run checks the answer for a caller that waits for it.
func (k *call) Run() {
	k.judge()
	close(k.answered)
}

// withdraw is for a caller that waits no longer. It is false if the answer has come after all.
func (k *call) withdraw() bool {
	k.mu.Lock()
	arrived := k.arrived
	k.awaited = false
	if k.mu.Unlock(); arrived {
		<-k.answered
	}
	return !arrived
}

// Lost implements agentlink.Receiver.
func (k *call) Lost() {
	k.over()
	k.lose()
}

func (k *call) lose() {
	k.mu.Lock()
	k.gone = true
	holder := k.holder
	k.mu.Unlock()
	if holder != nil {
		holder.Lost()
	}
}

// over is told that the agent has no grant for the call any more.
func (k *call) over() {
	k.mu.Lock()
	if k.granted = false; k.renewal != nil {
		k.renewal.Stop()
	}
	k.mu.Unlock()
	k.conn.ended(k)
}

// giveUp cancels a call, and releases the grant that it has or may yet get. It waits for nothing.
func (k *call) giveUp() {
	k.mu.Lock()
	k.unwanted = true
	cancels, granted := k.sent && !k.arrived, k.granted
	k.mu.Unlock()
	if granted {
		k.lose()
		k.release()
	} else if cancels {
		k.conn.link.Cancel(k.Number)
	}
}

// mayEnd is true once, if there is a grant to end. Over must then follow.
func (k *call) mayEnd() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	open := k.granted && !k.ending
	k.ending = true
	return open
}

// drop gives any grant back, with no answer.
func (k *call) drop() {
	if k.mayEnd() {
		k.conn.link.Drop(k.Number)
		k.over()
	}
}

func (k *call) release() *call { return k.end(&call{Call: stream.Call{Kind: stream.Release}}) }

// end sends the call that ends a grant, and returns it. That is nil if there is no grant to end.
func (k *call) end(ending *call) *call {
	if !k.mayEnd() {
		return nil
	}
	defer k.over() // afterwards, or a stream that is closing would be idle in between
	if ending.Grant = k.Number; k.conn.send(context.Background(), ending) == nil {
		return ending
	}
	return nil
}

// wait returns nil once the call has its answer.
func (k *call) wait(ctx context.Context, cancels bool) error {
	left := k.conn.left
	if k.Kind == stream.Release || k.Kind == stream.HandOver { // they belong to calls that stay with this agent
		left = k.conn.hung
	} else if k.writes() {
		left = nil
	}
	select {
	case <-k.answered:
		// The agent has the same deadline, and its timer may be the quicker.
		if deadline, bounded := ctx.Deadline(); bounded && k.answer.Failure != nil && !time.Now().Before(deadline) {
			<-ctx.Done()
		}
		return k.err
	case <-left:
		if !k.withdraw() {
			return k.err
		}
		if cancels {
			k.giveUp()
		}
		return errMoved
	case <-ctx.Done():
	}
	if !cancels {
		k.withdraw()
		return new(Interrupted)
	}
	k.giveUp()
	select {
	case <-k.answered:
		return k.err
	case <-time.After(lastWordWithin):
	}
	if !k.withdraw() {
		return k.err
	}
	return new(Interrupted)
}
