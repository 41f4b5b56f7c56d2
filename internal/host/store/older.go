package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
)

// Up to 2 GiB of log from before the checkpoint is kept for nodes that lag. A start reads only the first
// record of each such segment. The rest is checked and indexed if somebody asks for it, from the newest back.

// olderSegments returns those at the start of files that end before the checkpoint's batch, or with it.
// It returns none if anything is amiss, so that a replay of all of them decides what that means.
func (p *replay) olderSegments(files []vfs.Entry) []*segment {
	var all []*segment
	for i, e := range files {
		g, start, ok := p.readStart(e)
		if !ok && i == len(files)-1 {
			break // the upcoming segment has no records
		} else if !ok || i > 0 && g.number != all[i-1].number+1 {
			return nil
		}
		if i > 0 {
			all[i-1].end = int64(le.Uint64(start.body))
		}
		all = append(all, g)
	}
	if len(all) < 2 {
		return nil
	}
	last := replay{state: new(state), dir: p.dir}
	if last.run(files[len(all)-1:len(all)], 0) != nil {
		return nil
	}
	for i, g := range slices.Backward(all) {
		if g.after <= last.checkpoint.number {
			return all[:i]
		}
	}
	return nil
}

// readStart reads a segment's header and first record.
func (p *replay) readStart(e vfs.Entry) (g *segment, start record, ok bool) {
	f := named{p.dir, e.Name}
	b, err := readAt(f, make([]byte, fileHeaderSize+recordHeaderSize), 0)
	if err != nil {
		return nil, start, false
	}
	h, err := decodeFileHeader(e.Name, b)
	if err != nil || recordSize(b[fileHeaderSize:]) > e.Size {
		return nil, start, false
	}
	b, err = readAt(f, make([]byte, recordSize(b[fileHeaderSize:])), fileHeaderSize)
	start, ok = decodeRecord(b, h.salt, fileHeaderSize)
	g = &segment{fileHeader: h, size: e.Size, after: start.index}
	return g, start, err == nil && ok && start.kind == kindStart && len(start.body) >= startSize && g.name() == e.Name
}

// indexBackTo indexes older segments until they reach a batch, or there are no more.
func (s *Store) indexBackTo(index uint64) error {
	for s.awaitsIndex(index) {
		if err := s.indexOlder(index); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) awaitsIndex(index uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure == nil && s.first() <= index && index < s.firstIndexed()
}

// indexOlder indexes the newest segment that is still unread. If that is damaged, it goes with all before it: the node itself needs none of them.
func (s *Store) indexOlder(index uint64) error {
	s.tidying.Lock() // so that the segment stays
	defer s.tidying.Unlock()
	s.mu.Lock()
	unread := slices.Clone(s.segments[:s.unread+1])
	s.mu.Unlock()
	if !s.awaitsIndex(index) { // another reader has come first
		return nil
	}
	g, next := unread[len(unread)-2], unread[len(unread)-1]
	log := replay{state: new(state), dir: s.dir}
	err := log.run([]vfs.Entry{{Name: g.name(), Size: g.size}}, 0)
	if err == nil && (len(log.segments) == 0 || log.current().end != g.end || log.last != next.after) {
		err = damaged(g.name(), "it does not end where the next segment begins")
	}
	for _, p := range log.repairs {
		if err == nil {
			err = s.fail(s.repair(p))
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case errors.Is(err, core.ErrDamaged):
		s.unread, s.olderDamage = 0, cmp.Or(s.olderDamage, err)
	case err != nil:
		return err
	case s.unread > 0: // or else a peer's checkpoint has replaced the log meanwhile
		log.truncate(s.firstIndexed() - 1)
		for i := range log.spans {
			log.spans[i].segment = g
		}
		if s.spans, s.unread = append(log.spans, s.spans...), s.unread-1; log.emptied {
			s.unread = 0
		}
	}
	return nil
}

// OlderLogError is the damage for which log from before the checkpoint was dropped, if any was.
func (s *Store) OlderLogError() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.olderDamage
}
