package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
)

// The client renews its lease for as long as the agent lives, which says
// nothing of the callers. So each grant has a hold: a lease between a caller
// and the agent. As with the cluster's, the holder is told first, and the locks
// go a tenth of the hold later. A hold never lapses before the latest time that
// its caller was promised, so only Commit and Release can free a lock sooner.

// rememberedLosses is how many lost grants are told apart from unknown ones.
const rememberedLosses = 1 << 16

var (
	// A grant that is unknown may have been committed, so this is never ErrLost.
	errNoGrant  = errors.New("no such grant: it has been committed or released, or the agent has restarted since")
	errStopping = errors.New("the agent is stopping")
	errFull     = errors.New("the agent is full")
	errGrants   = fmt.Errorf("%w: it has as many open grants as --max-grants allows", errFull)
	errLapsed   = fmt.Errorf("%w: the grant was not renewed in time, or reached its maximum age", lockledger.ErrLost)
)

type hold struct {
	id       string
	grant    *lockledger.Grant
	writable writable
	length   time.Duration
	over     chan struct{} // closed when it leaves the table
	taker    int32         // the process that acquired it, if that is known

	// Under the table's mutex.
	lapses   time.Time
	oldest   time.Time     // lapses never passes it
	promised time.Time     // the latest that a caller has been told it can rely on
	margin   time.Duration // from lapses until the locks go
	timer    *time.Timer
	lost     bool
}

type holds struct {
	limits       Limits
	afterDiscard sync.Map // of func(), by grant
	stopping     context.Context
	stop         context.CancelFunc

	mu      sync.Mutex
	open    int        // grants waited for, held or on their way back
	emptied *sync.Cond // open has reached zero
	byID    map[string]*hold
	losses  map[string]bool
	ring    []string // the keys of losses, oldest first
	lapsed  int
}

func newHolds(limits Limits) *holds {
	t := &holds{limits: limits, byID: map[string]*hold{}, losses: map[string]bool{}}
	t.stopping, t.stop = context.WithCancel(context.Background())
	t.emptied = sync.NewCond(&t.mu)
	return t
}

type counts struct{ held, open, lapsed int }

func (t *holds) count() counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	return counts{len(t.byID), t.open, t.lapsed}
}

type acquireFunc func(context.Context, ...lockledger.Lock) (*lockledger.Grant, error)

// wait acquires for a call that has entered. The grant must go to add or discard.
func (t *holds) wait(ctx context.Context, acquire acquireFunc, locks []lockledger.Lock) (*lockledger.Grant, error) {
	ctx, cancel := t.untilStopping(ctx, 0)
	defer cancel()
	g, err := acquire(ctx, locks...)
	if err != nil {
		t.leave()
	}
	return g, err
}

// untilStopping returns a context that ends this long after the agent begins to stop.
func (t *holds) untilStopping(ctx context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(t.stopping, func() { time.AfterFunc(grace, func() { cancel(errStopping) }) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// enter leaves so many open calls out of its count, but never more than the limit.
func (t *holds) enter(leftOut int) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopping.Err() != nil {
		return errStopping
	}
	if t.open-min(leftOut, t.limits.Grants) >= t.limits.Grants {
		return errGrants
	}
	t.open++
	return nil
}

func (t *holds) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open--
	if t.open == 0 {
		t.emptied.Broadcast()
	}
}

// discard releases a grant that is not in the table, and waits for nothing.
func (t *holds) discard(g *lockledger.Grant) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	_ = g.Release(ended) // the locks go back all the same
	if then, ok := t.afterDiscard.LoadAndDelete(g); ok {
		then.(func())()
	}
	t.leave()
}

// add returns the grant's id, and until when its caller can rely on it.
func (t *holds) add(ctx context.Context, g *lockledger.Grant, may writable, length, age time.Duration) (string, time.Time, error) {
	h := &hold{id: rand.Text(), grant: g, writable: may, length: length, over: make(chan struct{}), oldest: time.Now().Add(age)}
	if pid, died := opener(ctx); !died { // else the caller has inherited the connection, as a daemon may
		h.taker = pid
	}
	t.mu.Lock()
	h.timer = time.AfterFunc(length, func() { t.lapse(h) })
	t.byID[h.id] = h
	err := t.extend(h)
	until := h.promised
	if err != nil {
		t.remove(h)
	}
	t.mu.Unlock()
	if err != nil {
		t.discard(g)
	}
	return h.id, until, err
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func (t *holds) extend(h *hold) error {
	now := time.Now() // before Remaining, so that a pause between them promises less
	remaining := h.grant.Remaining()
	if remaining == 0 {
		return lockledger.ErrLost
	}
	if t.stopping.Err() != nil {
		return errStopping
	}
	h.lapseAt(earlier(now.Add(h.length), h.oldest), h.length/10)
	if until := earlier(now.Add(remaining), h.lapses); until.After(h.promised) {
		h.promised = until
	}
	return nil
}

func (h *hold) lapseAt(at time.Time, margin time.Duration) {
	h.lapses, h.margin = at, margin
	h.timer.Reset(time.Until(at))
}

// cutShort leaves a hold only what has been promised, and no long hold's margin.
func (h *hold) cutShort() { h.lapseAt(h.promised, min(h.length, defaultHold)/10) }

func (t *holds) renew(id string) (time.Time, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h, err := t.lookup(id)
	if err != nil {
		return time.Time{}, err
	}
	err = t.extend(h)
	return h.promised, err
}

func (t *holds) find(id string) (*hold, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lookup(id)
}

func (t *holds) lookup(id string) (*hold, error) {
	if h := t.byID[id]; h != nil {
		return h, nil
	}
	if t.losses[id] {
		return nil, errLapsed
	}
	return nil, errNoGrant
}

// remove reports whether the hold was still in the table. If so, the grant is
// now the caller's to end.
func (t *holds) remove(h *hold) bool {
	if t.byID[h.id] != h {
		return false
	}
	delete(t.byID, h.id)
	h.timer.Stop()
	close(h.over)
	return true
}

// end commits or releases, unless the hold is over.
func (t *holds) end(ctx context.Context, h *hold, how func(context.Context) error) error {
	t.mu.Lock()
	_, err := t.lookup(h.id)
	t.remove(h)
	t.mu.Unlock()
	if err != nil {
		return err
	}
	defer t.discard(h.grant) // a commit that the client refuses leaves the locks held
	ctx, cancel := context.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	return how(ctx)
}

func (t *holds) lapse(h *hold) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Now().Before(h.lapses) || !t.remove(h) { // it was renewed or ended as the timer fired
		return
	}
	h.lost, t.losses[h.id] = true, true
	t.lapsed++
	t.ring = append(t.ring, h.id)
	if len(t.ring) > rememberedLosses {
		delete(t.losses, t.ring[0])
		t.ring = t.ring[1:]
	}
	time.AfterFunc(h.margin, func() { t.discard(h.grant) })
}

// watch reports whether the grant was lost, as opposed to ended by its caller.
func (t *holds) watch(ctx context.Context, id string) (lost bool, _ error) {
	h, err := t.find(id)
	if errors.Is(err, lockledger.ErrLost) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	_, timed := ctx.Deadline()
	for look := time.Tick(defaultHold / 5); !h.endsBefore(ctx, look); {
		// A forked child can keep a dead caller's connection open. This is repeated, since a Renew may have been on its way.
		if pid, died := opener(ctx); !timed && died && pid == h.taker {
			t.mu.Lock()
			t.abandon(h)
			t.mu.Unlock()
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if ctx.Err() != nil {
		// A caller that dies hangs up, but so does an HTTP library that tires of a
		// silent call. So the promise stands, and a live caller's next Renew restores
		// the hold. A deadline that passes says nothing of the caller at all.
		if !timed {
			t.abandon(h)
		}
		return false, ctx.Err()
	}
	return h.lost || t.byID[id] == h, nil
}

// endsBefore reports whether the hold or ctx ends before the next tick.
func (h *hold) endsBefore(ctx context.Context, tick <-chan time.Time) bool {
	select {
	case <-h.over:
	case <-h.grant.Lost():
	case <-ctx.Done():
	case <-tick:
		return false
	}
	return true
}

// abandon cuts a hold short, unless it has ended. The caller has the mutex.
func (t *holds) abandon(h *hold) {
	if t.byID[h.id] == h {
		h.cutShort()
	}
}

// drain turns away new requests, and waits until every grant has been ended by
// its caller or has outlived what that caller was promised.
func (t *holds) drain() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stop()
	for _, h := range t.byID {
		h.cutShort()
	}
	for t.open > 0 {
		t.emptied.Wait()
	}
}
