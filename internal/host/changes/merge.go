package changes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file decides whose batch comes next.

// A cited batch nearly always comes within this many pages. After that the Source is asked whether it can exist.
const doubtAfter = 4

type merge struct {
	Reader
	ctx     context.Context
	shards  []*shard
	arrived chan arrival
	pages   int         // that have arrived, which serves as a clock
	inside  feed.Cursor // the last step that was delivered, if its batch has more, and the cursor's Given
	events  []event     // of that batch
	told    time.Time   // when Each was last given a cursor
	transfers
}

type shard struct {
	number uint16
	at     feed.Mark // the last batch that has been delivered
	queue  []queued  // those after it
	err    error     // why no more will come
	pages  int

	more     chan struct{} // asks for a page
	fetching bool
	// advancing is set while its next batch waits for other shards.
	advancing bool
	// Its present, and the merge's count of pages when that was asked for.
	present Present
	asked   int
}

type queued struct {
	*feed.Batch
	page int
}

type arrival struct {
	shard   *shard
	batches []*feed.Batch
	err     error
}

func (r Reader) run(ctx context.Context, after feed.Cursor) (feed.Cursor, error) {
	var fetchers sync.WaitGroup
	defer fetchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m := &merge{Reader: r, ctx: ctx, arrived: make(chan arrival, 2*len(after.Cut.Shards)), inside: after, transfers: newTransfers(after.Given)}
	for n, at := range after.Cut.Shards {
		s := &shard{number: uint16(n), at: at, more: make(chan struct{}, 1), fetching: true}
		m.shards = append(m.shards, s)
		fetchers.Go(func() { m.fetch(s, at) })
	}
	err := m.resume(after)
	if err == nil {
		err = m.goOn()
	}
	if err == nil {
		err = m.tellProgress()
	}
	return m.Cursor(), err
}

// fetch reads one page each time that it is asked to, so a reader that has stopped fetches nothing.
func (m *merge) fetch(s *shard, after feed.Mark) {
	err := m.Source.Read(m.ctx, s.number, after, []byte(m.Prefix), func(batches []*feed.Batch) bool {
		m.arrived <- arrival{shard: s, batches: batches}
		select {
		case <-s.more:
			return true
		case <-m.ctx.Done():
			return false
		}
	})
	if err == nil {
		err = m.ctx.Err()
	}
	m.arrived <- arrival{shard: s, err: err}
}

func (s *shard) askMore() {
	if !s.fetching && s.err == nil {
		s.fetching = true
		s.more <- struct{}{}
	}
}

// await waits for a page of any shard, once it has asked these for theirs.
func (m *merge) await(shards ...*shard) error {
	for _, s := range shards {
		if s.askMore(); s.err != nil {
			return s.err
		}
	}
	if len(m.arrived) == 0 {
		if err := m.idle(); err != nil {
			return err
		}
	}
	m.take(<-m.arrived)
	return nil
}

func (m *merge) idle() error {
	if m.Idle == nil {
		return nil
	}
	return m.Idle()
}

func (m *merge) take(a arrival) {
	s := a.shard
	m.pages++
	s.pages++
	s.fetching, s.err = false, a.err
	if s.pages == 1 && a.err == nil {
		m.open(s, a.batches[0])
		a.batches = a.batches[1:]
	}
	for _, b := range a.batches {
		s.queue = append(s.queue, queued{b, m.pages})
		m.lookAhead(b)
	}
}

// awaitUntil takes a shard's pages until done. Only a reader that follows waits for long while the shard certifies nothing.
func (m *merge) awaitUntil(s *shard, done func() bool) error {
	for since := time.Now(); !done(); {
		pages, queued := s.pages, len(s.queue)
		switch err := m.await(s); {
		case err != nil:
			return err
		case len(s.queue) > queued:
			since = time.Now()
		case s.pages > pages && s.err == nil && m.stalled(s, since) != nil:
			return m.stalled(s, since)
		}
	}
	return nil
}

func (m *merge) stalled(s *shard, since time.Time) error {
	if m.Follow || !outOfPatience(m.ctx, since) {
		return nil
	}
	return fmt.Errorf("%w: shard %d does not certify the end of its log", session.ErrUnavailable, s.number)
}

// resume waits until every shard has accepted the cursor, and then finishes the batch that the cursor is inside.
func (m *merge) resume(after feed.Cursor) error {
	for slices.ContainsFunc(m.shards, func(s *shard) bool { return s.pages == 0 }) {
		a := <-m.arrived
		if m.take(a); a.err != nil {
			return a.err
		}
	}
	m.noteGiven()
	if err := m.tellProgress(); err != nil || after.Step == 0 {
		return err
	}
	s := m.shards[after.Shard]
	if err := m.awaitUntil(s, s.ready); err != nil {
		return err
	}
	return m.deliver(s, after.Step)
}

func (s *shard) ready() bool { return len(s.queue) > 0 }

// goOn lets the shards that have a batch take turns.
func (m *merge) goOn() error {
	unfinished := slices.Clone(m.shards)
	var ends []Present
	var err error
	if !m.Follow {
		ends, err = m.goals(m.ctx)
	}
	for err == nil {
		for len(m.arrived) > 0 {
			m.take(<-m.arrived)
		}
		unfinished = slices.DeleteFunc(unfinished, func(s *shard) bool { return !m.Follow && s.at.Batch >= ends[s.number].Worked })
		switch i := slices.IndexFunc(unfinished, func(s *shard) bool { return s.ready() || s.err != nil }); {
		case len(unfinished) == 0:
			return nil
		case i >= 0:
			s := unfinished[i]
			unfinished = append(slices.Delete(unfinished, i, i+1), s)
			err = m.advance(s)
		case m.Follow:
			err = m.await(unfinished...)
		default:
			err = m.awaitUntil(unfinished[0], unfinished[0].ready)
		}
		for _, s := range unfinished {
			s.fetchAhead()
		}
	}
	return err
}

// fetchAhead asks for the next page once the last is being delivered.
func (s *shard) fetchAhead() {
	if !s.ready() || s.queue[0].page == s.queue[len(s.queue)-1].page {
		s.askMore()
	}
}

// errCircle says that a batch depends on one which is waiting for it. True cites lead back in time, so one of those that wait is in the wrong.
var errCircle = errors.New("the shards' batches cite each other")

// advance delivers a shard's next batch, and first all that it depends on.
func (m *merge) advance(s *shard) error {
	if s.advancing {
		return errCircle
	}
	s.advancing = true
	defer func() { s.advancing = false }()
	if err := m.awaitUntil(s, s.ready); err != nil {
		return err
	}
	s.fetchAhead()
	b := s.queue[0]
	for _, cite := range b.Cites {
		err := m.reach(cite, b)
		if errors.Is(err, errCircle) {
			if exists, failure := m.exists(cite, b); !exists {
				err = failure
			}
		}
		if err != nil {
			return err
		}
	}
	return m.deliver(s, 0)
}

// reach delivers a shard's batches up to one that is cited, or up to the last that can truly be.
func (m *merge) reach(cite feed.Cite, by queued) (err error) {
	s := m.shards[cite.Shard]
	for doubt := s.pages + doubtAfter; err == nil && s.at.Batch < cite.Batch; {
		switch asked := s.asked >= by.page; {
		case asked && cite.Batch > s.present.Worked:
			return nil
		case !asked && s.pages >= doubt:
			err = m.askPresent(s, by)
		case s.ready():
			err = m.advance(s)
		default:
			err = m.await(s)
		}
	}
	return err
}

// askPresent learns how far a shard's log went after a batch of another had arrived.
func (m *merge) askPresent(s *shard, after queued) (err error) {
	if s.asked < after.page {
		s.asked = m.pages
		s.present, err = m.Source.Present(m.ctx, s.number)
	}
	return err
}

// exists reports whether a cited batch, which has yet to be delivered, is in the log.
func (m *merge) exists(cite feed.Cite, by queued) (bool, error) {
	s := m.shards[cite.Shard]
	if i := cite.Batch - s.at.Batch - 1; i < uint64(len(s.queue)) {
		return s.queue[i].Mark == cite.Mark, nil
	}
	if err := m.askPresent(s, by); err != nil || cite.Batch > s.present.Worked {
		return false, err
	}
	err := m.Source.Read(m.ctx, s.number, cite.Mark, []byte(feed.NoRecords), func([]*feed.Batch) bool { return false })
	if errors.Is(err, ErrOtherHistory) {
		return false, nil
	}
	return err == nil, err
}

// deliver gives the commits of a shard's next batch that come after a step. The last one's cursor is the cut after the batch.
func (m *merge) deliver(s *shard, after uint32) error {
	b := s.queue[0]
	m.events = m.events[:0]
	for i := range b.Steps {
		if e := m.follow(s, &b.Steps[i]); e.number > after && e.matters() {
			m.events = append(m.events, e)
		}
	}
	var cut string
	if len(m.events) > 1 {
		cut = m.Cursor().Cut.String()
	}
	given := false // an event may turn out to have no write under the prefix
	var other []feed.Leg
	for i, e := range m.events {
		c, err := m.complete(e)
		if err = cmp.Or(err, m.ctx.Err()); err != nil {
			return err
		}
		if other = append(other, m.settle(e)...); c == nil {
			continue
		}
		if i < len(m.events)-1 {
			m.inside, other = feed.Cursor{Shard: s.number, Step: e.number, Given: slices.Concat(m.inside.Given, other)}, nil
			c.Cursor = m.inside.Before(cut)
		} else {
			m.inside, s.at = feed.Cursor{Given: m.oddLegs()}, b.Mark
			c.Cursor = m.Cursor().String()
		}
		if err := m.Each(c); err != nil {
			return err
		}
		given = true
	}
	m.inside, s.at = feed.Cursor{Given: m.oddLegs()}, b.Mark
	s.queue[0], s.queue = queued{}, s.queue[1:]
	if given {
		m.told = time.Now()
	} else if time.Since(m.told) >= m.Progress {
		return m.tellProgress()
	}
	return nil
}

func (m *merge) tellProgress() error {
	if m.told = time.Now(); m.Progress == 0 {
		return nil
	}
	return m.Each(&Commit{Cursor: m.Cursor().String()})
}

// Cursor covers all that has been delivered.
func (m *merge) Cursor() feed.Cursor {
	at := feed.Cursor{Shard: m.inside.Shard, Step: m.inside.Step, Given: m.inside.Given}
	for _, s := range m.shards {
		at.Cut.Shards = append(at.Cut.Shards, s.at)
	}
	return at
}
