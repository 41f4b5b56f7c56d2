package changes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// A witness that lives says something well within this time.
	askTimeout = time.Second
	// A reader that has caught up asks no more often than this, so that it takes few of its witness's turns.
	askEvery = 10 * time.Millisecond
	// It waits this long after no witness could answer.
	retryAfter = 100 * time.Millisecond
)

// Witnesses is the Source of a running cluster, as one of its clients sees it.
type Witnesses struct {
	*cluster.Member
	// Hasty takes a majority's word for a gap, for a reader that can look elsewhere.
	Hasty bool
	// Together, if set, is that of all the member's readers.
	Together *Together
}

// Shards implements Source.
func (w Witnesses) Shards() int { return len(w.File.Shards) }

// outOfPatience reports whether a call should give up on an outage that began at some time. One with a deadline waits for that.
func outOfPatience(ctx context.Context, since time.Time) bool {
	_, hasDeadline := ctx.Deadline()
	return !hasDeadline && time.Since(since) > session.Patience
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// refusal reports whether a witness has answered that the reader may not ask.
func refusal(err error) bool {
	_, refused := errors.AsType[ask.Refusal](err)
	return refused || shell.TurnsAway(err) || errors.Is(err, session.ErrDenied)
}

// failures are those of one round of questions.
type failures struct {
	last     error
	refusals []error
}

func (f *failures) add(err error) {
	if f.last = err; refusal(err) {
		f.refusals, f.last = append(f.refusals, err), errors.New("one witness says: "+err.Error())
	}
}

// verdict is a refusal only if a majority has refused, since one witness's clock may be past the reader's expiry.
func (f *failures) verdict(quorum int) error {
	if len(f.refusals) >= quorum {
		return f.refusals[0]
	}
	return f.last
}

// retry waits a little after an outage's latest failure. It returns an error if the call must end.
func retry(ctx context.Context, shard uint16, since time.Time, failure error) error {
	if errors.Is(failure, session.ErrDenied) {
		return fmt.Errorf("lockledger: %w", failure)
	} else if refusal(failure) {
		return fmt.Errorf("%w: %w", session.ErrDenied, failure)
	}
	sleep(ctx, retryAfter)
	if ctx.Err() != nil || outOfPatience(ctx, since) {
		return fmt.Errorf("%w: reading the changes of shard %d: %w", session.ErrUnavailable, shard, ask.Untimed(ctx, failure))
	}
	return nil
}

// Present implements Source. It also tells the witnesses that the shard has a reader.
func (w Witnesses) Present(ctx context.Context, shard uint16) (Present, error) {
	for since := time.Now(); ; {
		present, err := w.Together.present(ctx, shard, func() (Present, error) { return survey(ctx, ask.CatchUpIn(ctx, w.Member, shard), shard) })
		if err == nil {
			return present, nil
		}
		if err := retry(ctx, shard, since, err); err != nil {
			return present, err
		}
	}
}

// Announce tells the witnesses that are within reach of a reader, so that they keep the changes from now on.
func (w Witnesses) Announce(ctx context.Context) {
	if !w.Credential.Role.May(cluster.Reader) {
		return
	}
	var all sync.WaitGroup
	for shard := range uint16(w.Shards()) {
		all.Go(func() { _, _ = survey(ctx, w.In(shard), shard) })
	}
	all.Wait()
}

// survey needs a majority of witnesses in good standing, or else all of them. One of those has each certified batch.
func survey(ctx context.Context, member *cluster.Member, shard uint16) (p Present, _ error) {
	type reply struct {
		*wire.Changes
		err error
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	set := &member.File.Shards[shard]
	replies := make(chan reply, len(set.Witnesses))
	for n := range set.Witnesses {
		asking.Go(func() {
			link := ask.To(member, int(shard), core.Witness(n), askTimeout)
			defer link.Close()
			m, err := ask.For[*wire.Changes](ctx, link, &wire.FetchChanges{})
			replies <- reply{m, err}
		})
	}
	good, failed := 0, failures{}
	for range set.Witnesses {
		r := <-replies
		if r.err != nil {
			failed.add(r.err)
			continue
		}
		if p.Worked, p.Tip = max(p.Worked, r.Worked), max(p.Tip, r.Tip); r.Certified.Batch >= p.Certified.Batch {
			p.Certified = feed.Mark(r.Certified)
		}
		if r.Good {
			good++
		}
		if good == set.Quorum() {
			return p, nil
		}
	}
	return p, failed.verdict(set.Quorum())
}

// Read implements Source.
func (w Witnesses) Read(ctx context.Context, shard uint16, after feed.Mark, prefix []byte, each func([]*feed.Batch) bool) error {
	present, err := w.Present(ctx, shard)
	if err != nil {
		return err
	} else if after.Batch > present.Tip {
		return fmt.Errorf("%w: it has batch %d of shard %d, whose log ends at batch %d", ErrOtherHistory, after.Batch, shard, present.Tip)
	}
	s := w.stream(shard, after, prefix)
	defer s.close()
	for {
		batches, err := s.next(ctx)
		if err != nil || !each(batches) {
			return err
		}
	}
}

// stream reads one shard. It stays with a witness for as long as that has new batches and does not lag.
type stream struct {
	source Witnesses
	shard  uint16
	wanted wire.FetchChanges
	set    uint32      // of the witnesses in links
	links  []*ask.Link // to each
	former []*ask.Link // to those that have left
	asked  int         // the witness, beyond a multiple of their number
	due    time.Time   // of the next question
	begun  parts
	joiner feed.Joiner
}

// parts is the start of a long page. Any witness whose page ends at the same step can go on with it, since all have the same bytes for a batch.
type parts struct {
	page    []byte
	to      uint32
	renewed *cluster.Issued // the reader's certificate, which decides what the page has
}

func (w Witnesses) stream(shard uint16, after feed.Mark, prefix []byte) *stream {
	wanted := wire.FetchChanges{Kind: wire.FirstPage, After: wire.ShortPosition(after), Prefix: prefix}
	return &stream{source: w, shard: shard, wanted: wanted, asked: rand.IntN(1 << 16)}
}

func (s *stream) close() {
	for _, link := range slices.Concat(s.links, s.former) {
		link.Close()
	}
	s.links, s.former = nil, nil
}

// next returns the next page, which is empty if the witnesses have nothing new. The first is never empty.
func (s *stream) next(ctx context.Context) ([]*feed.Batch, error) {
	sleep(ctx, time.Until(s.due))
	var outage error
	for since := time.Now(); ; {
		had, step := len(s.begun.page), s.wanted.Step
		batches, err := s.askEach(ctx)
		if len(s.begun.page) > had {
			since = time.Now()
		}
		switch {
		case len(batches) == 0 && s.wanted.Step > step:
			since, outage = time.Now(), nil
			continue
		case err == nil || errors.Is(err, ErrGap) || errors.Is(err, ErrOtherHistory):
			return batches, err
		case ctx.Err() != nil && outage == nil:
			return nil, ctx.Err()
		case ctx.Err() == nil:
			outage = err
		}
		if err := retry(ctx, s.shard, since, outage); err != nil {
			return nil, err
		}
	}
}

// askEach goes round the witnesses once, until one gives a page.
func (s *stream) askEach(ctx context.Context) ([]*feed.Batch, error) {
	member := s.source.In(s.shard)
	set := &member.File.Shards[s.shard]
	if s.links == nil || s.set != member.File.Set() {
		s.close()
		for n := range set.Witnesses {
			s.links = append(s.links, ask.To(member, int(s.shard), core.Witness(n), askTimeout))
		}
		s.set, s.former = member.File.Set(), ask.Former(member, s.shard, askTimeout)
	}
	var failed failures
	lacks := map[wire.PageLack]int{}
	var unsure []string // the witnesses that may have the page
	for range s.links {
		s.due = time.Now().Add(askEvery)
		m, err := s.ask(ctx, s.links[s.asked%len(s.links)], &s.begun)
		switch {
		case err != nil:
			failed.add(err)
		case m.Lack == wire.OtherHistory:
			return nil, fmt.Errorf("%w: shard %d has no batch %v", otherBatch{m.Page}, s.shard, feed.Mark(s.wanted.After))
		case m.Lack != 0:
			lacks[m.Lack]++
		default:
			return s.take(m)
		}
		if err != nil || m.Lack != wire.NotKept {
			unsure = append(unsure, set.Witnesses[s.asked%len(s.links)].Name)
		}
		s.asked++
	}
	if ask.CatchUpIn(ctx, s.source.Member, s.shard).File.Set() != s.set { // these witnesses have handed over
		return s.askEach(ctx)
	}
	if lacks[wire.NotKept] >= set.Quorum() {
		if m := s.askFormer(ctx); m != nil {
			return s.take(m)
		}
	}
	switch {
	case (len(unsure) == 0 || s.source.Hasty && lacks[wire.NotKept] >= set.Quorum()) && ctx.Err() == nil:
		return nil, fmt.Errorf("%w: the witnesses of shard %d do not have those after batch %d", ErrGap, s.shard, s.wanted.After.Batch)
	case lacks[wire.NotYet] >= set.Quorum() && s.wanted.Kind == wire.NextPage:
		return nil, nil
	case lacks[wire.NotKept] >= set.Quorum():
		return nil, fmt.Errorf("only %s may still have those after batch %d, and gives no answer", strings.Join(unsure, " or "), s.wanted.After.Batch)
	}
	return nil, cmp.Or(failed.verdict(set.Quorum()), errors.New("the witnesses are behind the cursor"))
}

// askFormer returns the page from a witness that has left, or nil. It asks that one first the next time.
func (s *stream) askFormer(ctx context.Context) *wire.Changes {
	pages := make([]*wire.Changes, len(s.former))
	var asking sync.WaitGroup
	for i, link := range s.former {
		asking.Go(func() {
			if m, err := s.ask(ctx, link, new(parts)); err == nil && m.Lack == 0 {
				pages[i] = m
			}
		})
		if i == 0 { // the rest are asked together, since most may be gone
			if asking.Wait(); pages[0] != nil {
				break
			}
		}
	}
	asking.Wait()
	for i, m := range pages {
		if m != nil {
			s.former[0], s.former[i] = s.former[i], s.former[0]
			return m
		}
	}
	return nil
}

// ask gathers a page that takes several messages. It keeps what it has if the witness fails or is too busy.
func (s *stream) ask(ctx context.Context, link *ask.Link, begun *parts) (*wire.Changes, error) {
	for wanted := s.wanted; ; {
		if wanted.Offset = uint32(len(begun.page)); wanted.Offset == 0 {
			begun.renewed = s.source.Renewed()
		}
		m, err := ask.For[*wire.Changes](ctx, link, new(wanted))
		switch {
		case err != nil || m.Lack != 0 || wanted.Offset == 0 && !m.More:
			return m, err
		case len(m.Page) == 0 || s.source.Renewed() != begun.renewed || wanted.Offset > 0 && m.To != begun.to:
			begun.page = nil // this witness's page ends elsewhere, or has other records
		case m.More:
			begun.page, begun.to = append(begun.page, m.Page...), m.To
		default:
			m.Page, begun.page = append(begun.page, m.Page...), nil
			return m, nil
		}
	}
}

func (s *stream) take(m *wire.Changes) ([]*feed.Batch, error) {
	batches, err := feed.Page(m.Page).Batches()
	if err != nil || len(batches) == 0 {
		return nil, cmp.Or(err, errors.New("a witness has sent an empty page"))
	}
	s.wanted.Kind, s.wanted.Step, s.begun = wire.NextPage, m.To, parts{}
	if batches = s.joiner.Join(batches, m.To); len(batches) > 0 {
		s.wanted.After = wire.ShortPosition(batches[len(batches)-1].Mark)
	}
	if s.wanted.After.Batch < m.Certified.Batch {
		s.due = time.Time{}
	} else if m.Lags {
		s.asked++
	}
	return batches, nil
}
