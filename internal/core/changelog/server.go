package changelog

import (
	"bytes"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// A reader waits this long for a new batch, and then tries another witness. An idle shard makes three in that time.
	readerPatience = 400 * time.Millisecond
	// This many questions may wait, one for each link.
	maxReaders = 1024
	// One piece of work answers at most this many, which bounds the memory of their pages.
	readersAtOnce = 16
	// One answer has what a reader needs of about so many pages at most.
	pagesAtOnce = 8
	// Readers are paced, so that no number of them takes the shard's time. Each answer is followed by a rest, and a longer one for each byte
	// that it has, and for the sieve's work. Readers who find the witness resting wait, and then get more batches at once. See journal/many-readers.md.
	restPerAnswer, restPerByte = time.Millisecond, 2 * time.Nanosecond
	// So much rest can be taken beforehand. It lets a few readers have their answers at once, and many those of an idle shard.
	restAhead = 200 * time.Millisecond
)

// View is what a Server can see of its witness.
type View interface {
	Now() time.Duration
	// Today is the time by which credentials expire.
	Today() int64
	// Curtailed reports whether a peer's key has been revoked or narrowed since it had these rights.
	Curtailed(core.Peer) bool
	Tip() wire.Position
	// Worked is the last batch that had anything to do.
	Worked() uint64
	// Good reports whether it is in good standing.
	Good() bool
	// Lags reports whether a majority of witnesses is well ahead of it.
	Lags() bool
}

// Server answers readers. It makes their pages beside the core, on one thread however many they are.
type Server struct {
	*Log
	view    View
	toPeers func(wire.Message)
	told    uint64 // the peers of a reader, at the page that began after this batch
	readers []reader
	served  uint64
	rested  time.Duration // when it may answer again
	sieve   sieve
	long    *longPage // belongs to the work beside the core, while there is any
}

// longPage is the last that took several messages. A crowd of readers asks for the same one.
type longPage struct {
	reader
	page  feed.Page
	to    uint32
	until time.Duration
}

func (p *longPage) suits(r *reader) bool {
	return p != nil && p.Kind == r.Kind && p.After == r.After && p.Step == r.Step && bytes.Equal(p.Prefix, r.Prefix) &&
		(p.peer.Rights == r.peer.Rights || p.peer.Rights.ReadsAll() && r.peer.Rights.ReadsAll())
}

type reader struct {
	*wire.FetchChanges
	peer   core.Peer
	giveUp time.Duration
	kept   page          // if it is in memory
	worked time.Duration // see sieve
	answer *wire.Changes
}

// Attach gives the Server its place in a running witness, whose toPeers sends a message to the shard's other witnesses.
func (s *Server) Attach(view View, env core.Env, toPeers func(wire.Message)) {
	s.view, s.env, s.toPeers, s.sieve.room = view, env, toPeers, s.inMemory/2
}

// Status is how a witness stands with the change feed.
type Status struct {
	Saving bool   `json:"saving"`       // it keeps changes on its disk, and the last write of them has worked
	Served uint64 `json:"served_bytes"` // to readers, since its start
}

// Status must be called in the core's turn.
func (s *Server) Status() Status { return Status{s.wanted > 0 && !s.failing, s.served} }

// Receive is the one place that decides who may read which changes.
func (s *Server) Receive(from core.Peer, m *wire.FetchChanges) {
	switch {
	case from.Role == cluster.Witness:
		s.want()
	case !from.Role.May(cluster.Reader):
		s.env.Send(from, &wire.Response{Problem: "only a client may read changes"})
	case m.Kind != wire.NoPage && string(m.Prefix) != feed.NoRecords && string(m.Prefix) != feed.Readable && !from.Rights.Reads(m.Prefix):
		s.env.Send(from, access.Refusal(from.Rights.CheckPrefix(m.Prefix)))
	default:
		// The reader may need any of the peers later, even one that is down or new now.
		if s.want(); s.told != s.newest().after {
			s.told = s.newest().after
			s.toPeers(&wire.FetchChanges{})
		}
		s.readers = slices.DeleteFunc(s.readers, func(r reader) bool { return r.peer == from })
		if m.Kind == wire.NoPage || len(s.readers) >= maxReaders {
			s.env.Send(from, s.answer(wire.NotYet))
			return
		}
		s.readers = append(s.readers, reader{FetchChanges: m, peer: from, giveUp: s.view.Now() + readerPatience})
	}
}

func (s *Server) answer(lack wire.PageLack) *wire.Changes {
	tip := s.view.Tip().Index
	return &wire.Changes{
		Lack: lack, Certified: wire.ShortPosition(s.certified), Worked: max(s.certified.Batch, min(s.view.Worked(), tip)), Tip: tip,
		Good: s.view.Good(), Lags: s.view.Lags(),
	}
}

// Step answers the readers whose batches have come, and those who have waited long enough.
func (s *Server) Step() {
	s.stepWatchers()
	if !s.working && s.long != nil && s.view.Now() >= s.long.until {
		s.long = nil
	}
	if !s.working && s.view.Now() >= s.rested+restAhead+readerPatience { // the readers have gone
		s.sieve = sieve{room: s.sieve.room}
	}
	resting := s.working || s.view.Now() < s.rested
	if len(s.readers) == 0 || resting && s.view.Now() < s.readers[0].giveUp {
		return
	}
	var due []reader
	s.readers = slices.DeleteFunc(s.readers, func(r reader) bool {
		switch come := r.After.Batch < s.certified.Batch || r.After.Batch == s.certified.Batch && r.Kind == wire.FirstPage; {
		case r.peer.Rights.Expires() != 0 && r.peer.Rights.ExpiredAt(s.view.Today()): // it may have waited through a pause
			s.env.Send(r.peer, access.Refusal(cluster.ErrExpired))
		case s.view.Curtailed(r.peer): // its next question is judged afresh
			s.env.Send(r.peer, s.answer(wire.NotYet))
		case come && !resting && len(due) < readersAtOnce:
			r.kept, r.answer = s.find(r.After.Batch, r.Step), s.answer(0)
			due = append(due, r)
		case s.view.Now() >= r.giveUp || !come && s.view.Lags():
			s.env.Send(r.peer, s.answer(wire.NotYet))
		default:
			return false
		}
		return true
	})
	if len(due) > 0 {
		s.serve(due)
	}
}

func (s *Server) serve(readers []reader) {
	s.working = true
	recent := slices.Concat(s.unsaved, s.pages)
	s.env.Go(func() {
		for i := range readers {
			s.fill(&readers[i], recent)
			readers[i].kept, readers[i].worked, s.sieve.worked = page{}, s.sieve.worked, 0
		}
	}, func() {
		s.working = false
		for _, r := range readers {
			s.served += uint64(len(r.answer.Page))
			s.rested = max(s.rested, s.view.Now()-restAhead) + restPerAnswer + r.worked + time.Duration(len(r.answer.Page))*restPerByte
			s.env.Send(r.peer, r.answer)
		}
	})
}

// fill gives the answer as much of its page as one message holds. The answer keeps none of the rest,
// since a link limits what waits for a slow reader by the messages' sizes.
func (s *Server) fill(r *reader, recent []page) {
	const perMessage = 4 * core.ChangesPerPage
	var page feed.Page
	var lack wire.PageLack
	if r.answer.From = r.Step; s.long.suits(r) {
		page, r.answer.To = s.long.page, s.long.to
	} else {
		kept, end := r.kept.encoded(), r.kept.end()
		if kept == nil {
			kept, end = s.sieve.read(s.store, r.After.Batch, r.Step)
		}
		if page, lack = r.cut(kept, &s.sieve, r.Step == 0 && end.Step == 0); lack == 0 {
			if r.answer.To = end.Step; end.Step == 0 && r.Offset == 0 {
				page = s.extend(r, page, end.Batch, recent)
			}
		}
	}
	if len(page) > perMessage {
		s.long = &longPage{reader{FetchChanges: r.FetchChanges, peer: r.peer}, page, r.answer.To, r.giveUp + readerPatience}
	}
	page = page[min(int(r.Offset), len(page)):]
	r.answer.Lack, r.answer.Page, r.answer.More = lack, slices.Clone(page[:min(len(page), perMessage)]), len(page) > perMessage
}

// extend adds later batches to a short answer. A reader that waits its turn could otherwise get no more than a page in each.
// All go about equally far, so a crowd that is behind stays together, and its first reader sifts for all.
func (s *Server) extend(r *reader, answer feed.Page, after uint64, recent []page) feed.Page {
	answer = slices.Clip(answer) // which may be a kept page itself
	for passed := 0; passed < pagesAtOnce*s.perPage && len(answer) < s.perPage/4 && after < r.answer.Certified.Batch; {
		if next := s.sieve.known(after + 1); next.passes(r.Prefix, r.peer.Rights) {
			answer, after, passed = append(answer, next.rest...), after+1, passed+next.length
			continue
		}
		kept, last := s.batchesAfter(after, recent)
		more := answer
		if len(kept) == 0 || s.sieve.addAll(&more, kept, r.Prefix, r.peer.Rights) != nil {
			break
		}
		answer, after, passed = more, last, passed+len(kept)
	}
	return answer
}

// batchesAfter returns the rest of a page, or nothing if that is gone or long.
func (s *Server) batchesAfter(after uint64, recent []page) (kept feed.Page, last uint64) {
	var end core.PageEnd
	if i := slices.IndexFunc(recent, func(p page) bool { return p.goesOnFrom(after, 0) }); i < 0 {
		kept, end = s.sieve.read(s.store, after, 0)
	} else if recent[i].section == nil {
		kept, end = recent[i].bytes, recent[i].end()
	}
	head, err := kept.Skip()
	if err != nil || head.Batch > after || end.Step != 0 || len(kept) > 2*s.perPage || kept.FirstStep() > 1 {
		return nil, 0
	}
	kept.Cut(after - head.Batch)
	return kept, end.Batch
}

// cut makes the reader's page from the one that is kept, which has whole batches or a section of one.
func (r *reader) cut(kept feed.Page, known *sieve, whole bool) (page feed.Page, _ wire.PageLack) {
	open := feed.Open{}
	if first, _ := new(kept).Skip(); r.Kind == wire.NextPage && first.Batch < r.After.Batch {
		kept.Cut(r.After.Batch - first.Batch)
	}
	for reached := false; !reached; {
		var at feed.Mark
		var err error
		if r.Kind == wire.FirstPage {
			at, err = kept.Follow(open)
		} else {
			at, err = kept.Skip()
		}
		if reached = at.Batch == r.After.Batch; err != nil || at.Batch > r.After.Batch {
			return nil, wire.NotKept
		} else if reached && at.Digest != r.After.Digest {
			page.Add(&feed.Batch{Mark: at})
			return page, wire.OtherHistory
		}
	}
	if kept.FirstStep() > r.Step+1 { // an earlier section is gone
		return nil, wire.NotKept
	}
	if feed.AsksForAll(r.Prefix, r.peer.Rights) {
		if r.Kind == wire.NextPage && r.Step == 0 && kept.AllMatters() {
			return kept, 0
		}
		page = slices.Grow(page, len(kept))
	}
	if r.Kind == wire.FirstPage {
		page.Add(open.After(feed.Mark(r.After)).Under(r.Prefix, r.peer.Rights))
	}
	if whole && known.addAll(&page, kept, r.Prefix, r.peer.Rights) != nil {
		return nil, wire.NotKept
	} else if whole {
		return page, 0
	}
	known.worked += time.Duration(len(kept)) * decodePerByte
	for len(kept) > 0 {
		b, err := kept.Next()
		if err != nil {
			return nil, wire.NotKept
		}
		if b.Batch == r.After.Batch+1 {
			b.Steps = slices.DeleteFunc(b.Steps, func(s feed.Step) bool { return s.Number <= r.Step })
		}
		page.Add(b.Under(r.Prefix, r.peer.Rights))
	}
	return page, 0
}
