package lockledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A witness that lives says something well within this time.
const listTimeout = time.Second

// What has to be asked again waits this long, which doubles up to listTimeout.
const firstPause = listTimeout / 16

// List yields the names that start with prefix and have a value, in the order of
// their bytes. It has all that were written before the loop began, and may have
// later ones. It waits for no lock, but for a transfer across shards that is saved, makes or deletes
// one of the names, and is not yet written. An error is the last thing that it yields.
//
// The names are one witness's word, and come with no proof. For values that show no half transfer,
// read the names with one [Client.Get]. That misses a record made since the listing, which
// examples/settlement detects with a counter.
//
// One witness of each shard keeps the index. If it fails, the next listing waits for another to build
// one.
func (c *Client) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return c.ListAfter(ctx, prefix, "")
}

// ListAfter is List for the names that come later than after.
func (c *Client) ListAfter(ctx context.Context, prefix, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if err := c.list(ctx, prefix, after, yield); err != nil {
			yield("", err)
		}
	}
}

// cursor is a listing's place in one shard.
type cursor struct {
	shard  uint16
	probe  string
	wanted wire.NamesWanted
	page   [][]byte
	more   bool
}

func (c *Client) list(ctx context.Context, prefix, after string, yield func(string, error) bool) error {
	if longest := max(len(prefix), len(after)); longest > MaxName {
		return fmt.Errorf("%w: a prefix or name of %d bytes; the limit is %d", ErrTooLarge, longest, MaxName)
	}
	if err := c.mayReadUnder(prefix); err != nil {
		return err
	}
	cursors := make([]*cursor, len(c.shards))
	for n, probe := range c.member.File.Probes() {
		cursors[n] = &cursor{shard: n, probe: probe, wanted: wire.NamesWanted{Prefix: []byte(prefix), After: []byte(after)}}
	}
	first := make([]cursor, len(cursors))
	if err := atOnce(cursors, func(k *cursor) (err error) {
		k.wanted.Certified, err = c.newBatch(ctx, k.shard, k.probe)
		first[k.shard] = *k
		return err
	}); err != nil {
		return err
	}
	if err := atOnce(cursors, func(k *cursor) error {
		if len(cursors) > 1 {
			if err := c.awaitTransfers(ctx, k, first); err != nil {
				return err
			}
		}
		return c.nextPage(ctx, k)
	}); err != nil {
		return err
	}
	for {
		cursors = slices.DeleteFunc(cursors, func(k *cursor) bool { return len(k.page) == 0 })
		if len(cursors) == 0 {
			return nil
		}
		k := slices.MinFunc(cursors, func(a, b *cursor) int { return bytes.Compare(a.page[0], b.page[0]) })
		if !yield(string(k.page[0]), nil) {
			return nil
		}
		k.wanted.After, k.page = k.page[0], k.page[1:]
		if len(k.page) == 0 && k.more {
			if err := c.nextPage(ctx, k); err != nil {
				return err
			}
		}
	}
}

func atOnce(cursors []*cursor, f func(*cursor) error) error {
	failures := make([]error, len(cursors))
	var all sync.WaitGroup
	for i, k := range cursors {
		all.Go(func() { failures[i] = f(k) })
	}
	all.Wait()
	return cmp.Or(failures...)
}

// newBatch returns a certified batch with a request that it has just made, so that batch follows all earlier writes.
func (c *Client) newBatch(ctx context.Context, shard uint16, probe string) (wire.Position, error) {
	if c.agents != nil {
		batch, err := c.probeThrough(ctx, c.member.File.ProbeWithin(shard, c.member.Rights()))
		if errors.Is(err, ErrBusy) {
			err = nil
		}
		return batch, err
	}
	if err := c.probe(ctx, probe); err != nil && !errors.Is(err, ErrBusy) {
		return wire.Position{}, err
	}
	s, certified := c.shard(shard), make(chan wire.Position, 1)
	if !s.loop.Do(func() { certified <- s.session.Certified() }) {
		return wire.Position{}, ErrClosed
	}
	return <-certified, nil
}

// probe tries a lock, only to hear from its shard. For a key that is confined to other names, the certified refusal serves as well.
func (c *Client) probe(ctx context.Context, name string) error {
	if c.agents != nil {
		_, err := c.probeThrough(ctx, name)
		return err
	}
	g, err := c.newGrant(wire.Try, []Lock{Shared(name)})
	if err != nil {
		return err
	}
	if err = g.send(ctx, nil); err == nil {
		err = g.taken(g.await(ctx))
	}
	if err == nil {
		g.drop()
	} else if errors.Is(err, session.ErrForbidden) {
		return nil
	}
	return err
}

func (c *Client) nextPage(ctx context.Context, k *cursor) error {
	for {
		page, err := askPatiently[wire.Names](ctx, c, k, wire.NamesTopic, &k.wanted)
		if err != nil || !page.Building {
			k.page, k.more = page.Names, len(page.Names) == wire.NamesPerPage
			return err
		}
	}
}

// askPatiently asks a cursor's shard, and waits out an outage for as long as other calls do.
func askPatiently[Answer any](ctx context.Context, c *Client, k *cursor, topic string, argument codec.Format) (answer Answer, _ error) {
	_, hasDeadline := ctx.Deadline()
	query := wire.Query{Topic: topic, Argument: codec.Append(nil, argument)}
	began, outage := time.Now(), c.askWitnesses(ctx, k, query, &answer)
	if !errors.Is(outage, ErrUnavailable) {
		return answer, outage
	}
	for pause := firstPause; hasDeadline || time.Since(began) < session.Patience; pause = min(2*pause, listTimeout) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
		// A request waits for the shard to serve again, and fails at once if the key has been revoked.
		_, err := c.newBatch(ctx, k.shard, k.probe)
		if err == nil {
			err = c.askWitnesses(ctx, k, query, &answer)
		}
		if err != nil && ctx.Err() != nil {
			return answer, fmt.Errorf("%w (%w)", outage, ended(ctx))
		} else if !errors.Is(err, ErrUnavailable) {
			return answer, err
		}
	}
	return answer, outage
}

// askWitnesses takes the answer from the first that can give it.
func (c *Client) askWitnesses(ctx context.Context, k *cursor, query wire.Query, answer any) (err error) {
	member := c.member.In(k.shard)
	witnesses, lister := len(member.File.Shards[k.shard].Witnesses), &c.shards[k.shard].lister
	passed, link := lister.borrow()
	if link != nil && link.Set() != member.File.Set() { // its witness may have been removed
		link.Close()
		passed, link = 0, nil
	}
	for tries := 0; tries < witnesses && !c.closed.Load(); {
		if link == nil {
			link = ask.To(member, int(k.shard), core.Witness((member.File.FirstLister(k.shard)+passed)%witnesses), listTimeout)
		}
		switch err = link.Query(ctx, query, answer); {
		case err == nil:
			lister.keep(passed, link)
			return nil
		case ctx.Err() != nil:
			link.Close()
			return ended(ctx)
		default:
			link.Close()
			link, passed, tries = nil, (passed+1)%witnesses, tries+1
		}
	}
	if c.closed.Load() {
		lister.keep(passed, link)
		return ErrClosed
	}
	if errors.Is(err, ErrDenied) {
		return fmt.Errorf("lockledger: %w", err)
	}
	return fmt.Errorf("%w: no witness of shard %d lists its names: %w", ErrUnavailable, k.shard, ask.Untimed(ctx, err))
}

// lister is the witness that has last listed a shard's names, and so has an index.
type lister struct {
	mu     sync.Mutex
	passed int       // how far it is from the first
	idle   *ask.Link // to it
	closed bool
}

func (l *lister) borrow() (passed int, link *ask.Link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	link, l.idle = l.idle, nil
	return l.passed, link
}

func (l *lister) keep(passed int, link *ask.Link) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.passed, l.idle, link = passed, link, l.idle
	}
	if link != nil {
		link.Close()
	}
}

func (l *lister) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	if l.idle != nil {
		l.idle.Close()
		l.idle = nil
	}
}
