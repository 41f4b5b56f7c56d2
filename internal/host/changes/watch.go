package changes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lets all of one client's watchers in a shard share one question to one witness.

const (
	// A witness answers a poll within a second.
	pollTimeout = 2 * time.Second
	// A client polls no more often than this, so that it takes few of its witness's turns.
	pollEvery = 20 * time.Millisecond
	// A write that its watcher has left for this long gives way to a later one.
	staleAfter = 250 * time.Millisecond
)

var (
	errGone  = errors.New("the witness has dropped the watched names")
	errStuck = errors.New("the witness has no new certified batch")
)

// Watchers are those of one shard. The zero value is ready.
type Watchers struct {
	mu    sync.Mutex
	names map[string]*watched
	run   *attendance // while there are any
}

// watched is one name.
type watched struct {
	watchers map[*Watcher]bool
	listed   bool // the present witness keeps its writes
}

// Watcher is one loop's.
type Watcher struct {
	all  *Watchers
	name string
	wake chan struct{}

	// Under the mutex of all.
	reread bool
	writes []arrived
	err    error
}

type arrived struct {
	feed.Write
	at time.Time
}

// Watch begins a watcher, which must be closed.
func (all *Watchers) Watch(member *cluster.Member, shard uint16, name string) *Watcher {
	w := &Watcher{all: all, name: name, wake: make(chan struct{}, 1)}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.run == nil {
		ctx, stop := context.WithCancel(context.Background())
		all.names = map[string]*watched{}
		all.run = &attendance{Watchers: all, member: member, shard: shard, names: all.names, stop: stop, changed: map[string]bool{}, edited: make(chan struct{}, 1)}
		go all.run.keepUp(ctx)
	}
	if all.names[name] == nil {
		all.names[name] = &watched{watchers: map[*Watcher]bool{}}
	}
	if all.names[name].watchers[w], w.reread = true, all.names[name].listed; !w.reread {
		all.run.change(name)
	}
	return w
}

// Close hangs up if it was the shard's last.
func (w *Watcher) Close() {
	all := w.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if delete(all.names[w.name].watchers, w); len(all.names[w.name].watchers) > 0 {
		return
	}
	delete(all.names, w.name)
	if all.run.change(w.name); len(all.names) == 0 {
		all.run.stop()
		all.run = nil
	}
}

// Next returns the next write, which may be an old one. It returns nil if the caller must read the record, since
// writes may have been missed until now. It does so first of all. An outage ends it only if ctx has no deadline.
func (w *Watcher) Next(ctx context.Context) (*feed.Write, error) {
	for ctx.Err() == nil {
		write, reread, err := w.take()
		if _, patient := ctx.Deadline(); write != nil || reread || err != nil && (!patient || !errors.Is(err, session.ErrUnavailable)) {
			return write, err
		}
		select {
		case <-w.wake:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

func (w *Watcher) take() (write *feed.Write, reread bool, err error) {
	w.all.mu.Lock()
	defer w.all.mu.Unlock()
	switch w.skipStale(); {
	case w.reread:
		w.reread = false
		return nil, true, nil
	case len(w.writes) > 0:
		write, w.writes = &w.writes[0].Write, w.writes[1:]
		return write, false, nil
	}
	err, w.err = w.err, nil
	return nil, false, err
}

func (w *Watcher) skipStale() {
	for len(w.writes) > 1 && time.Since(w.writes[0].at) > staleAfter {
		w.writes[0], w.writes = arrived{}, w.writes[1:]
	}
}

// tell needs the mutex.
func (n *watched) tell(what func(*Watcher)) {
	for w := range n.watchers {
		what(w)
		signal(w.wake)
	}
}

func signal(event chan struct{}) {
	select {
	case event <- struct{}{}:
	default:
	}
}

// attendance keeps the names listed at one witness after another.
type attendance struct {
	*Watchers
	member *cluster.Member
	shard  uint16
	stop   func()
	edited chan struct{}

	// Under the mutex. An attendance that has stopped keeps its own names, and so disturbs no later one.
	names   map[string]*watched
	changed map[string]bool // since the witness was last told
}

func (a *attendance) change(name string) {
	a.changed[name] = true
	signal(a.edited)
}

func (a *attendance) keepUp(ctx context.Context) {
	var failed failures
	for witness, tried, since := rand.IntN(1<<16), 0, time.Now(); ctx.Err() == nil; witness++ {
		member := a.member.In(a.shard)
		set := &member.File.Shards[a.shard]
		worked, err := a.attend(ctx, member, witness%len(set.Witnesses))
		if worked {
			failed, tried, since = failures{}, 0, time.Now()
		}
		if failed.add(err); tried < len(set.Witnesses)-1 {
			tried++
			continue
		}
		ask.CatchUpIn(ctx, a.member, a.shard)
		if err := retry(ctx, a.shard, since, failed.verdict(set.Quorum())); err != nil {
			a.fail(err)
			sleep(ctx, retryAfter)
		}
		failed, tried = failures{}, 0
	}
}

func (a *attendance) fail(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, n := range a.names {
		n.tell(func(w *Watcher) { w.err = err })
	}
}

// attend lists all names at a witness, and passes their writes on until that fails. It reports whether the witness's log grew meanwhile.
func (a *attendance) attend(ctx context.Context, member *cluster.Member, witness int) (worked bool, _ error) {
	edits, polls := ask.To(member, int(a.shard), core.Witness(witness), askTimeout), ask.To(member, int(a.shard), core.Witness(witness), pollTimeout)
	defer edits.Close()
	defer polls.Close()
	list := rand.Uint64()
	opened, err := askWatch(ctx, edits, &feed.Watch{Kind: feed.OpenWatch, List: list})
	if err != nil {
		return false, err
	}
	a.relist()
	defer a.relist()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.keepEditing(ctx, edits, list) })
	group.Go(func() error {
		for q, certified := (feed.Watch{Kind: feed.PollWatch, List: list}), opened.Certified; ; q.Polled++ {
			due := time.Now().Add(pollEvery)
			answer, err := askWatch(ctx, polls, &q)
			if err != nil {
				return err
			} else if answer.Certified <= certified { // even an idle shard makes batches
				return errStuck
			}
			a.pass(answer.Writes)
			worked, certified = true, answer.Certified
			sleep(ctx, time.Until(due))
		}
	})
	err = group.Wait()
	return worked, err
}

func askWatch(ctx context.Context, link *ask.Link, q *feed.Watch) (answer feed.Watched, err error) {
	err = link.Query(ctx, wire.Query{Topic: feed.WatchTopic, Argument: codec.Append(nil, q)}, &answer)
	if err == nil && answer.Gone {
		err = errGone
	} else if err == nil && answer.Lags {
		err = errStuck
	}
	return answer, err
}

// relist takes every name for one that no witness has.
func (a *attendance) relist() {
	a.mu.Lock()
	defer a.mu.Unlock()
	clear(a.changed)
	for name, n := range a.names {
		n.listed = false
		a.change(name)
	}
}

func (a *attendance) keepEditing(ctx context.Context, link *ask.Link, list uint64) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-a.edited:
		}
		q, added := a.nextEdit(list)
		answer, err := askWatch(ctx, link, q)
		if err != nil {
			return err
		}
		a.mu.Lock()
		for _, i := range answer.Denied {
			if 0 <= i && i < len(added) && added[i] != nil {
				added[i].tell(func(w *Watcher) { w.err = fmt.Errorf("%w: this key may not read %q", session.ErrDenied, q.Add[i]) })
				added[i] = nil
			}
		}
		for _, n := range added {
			if n != nil {
				n.listed = true
				n.tell(func(w *Watcher) { w.reread, w.err = true, nil })
			}
		}
		a.mu.Unlock()
	}
}

func (a *attendance) nextEdit(list uint64) (_ *feed.Watch, added []*watched) {
	a.mu.Lock()
	defer a.mu.Unlock()
	q := &feed.Watch{Kind: feed.EditWatch, List: list}
	for name := range a.changed {
		if len(q.Add)+len(q.Remove) == feed.MaxEdits {
			signal(a.edited)
			break
		}
		if delete(a.changed, name); a.names[name] == nil {
			q.Remove = append(q.Remove, []byte(name))
		} else {
			q.Add, added = append(q.Add, []byte(name)), append(added, a.names[name])
		}
	}
	return q, added
}

func (a *attendance) pass(writes feed.Writes) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	for write := range writes.All {
		if n := a.names[string(write.Name)]; n != nil && n.listed { // or else its watchers have yet to read it
			n.tell(func(w *Watcher) {
				w.writes = append(w.writes, arrived{feed.Write{Version: write.Version, New: bytes.Clone(write.New)}, now})
				w.skipStale()
			})
		}
	}
}
