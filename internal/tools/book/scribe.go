package book

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file makes volumes from a replay. The commits are those of the change feed, and their entries are in the batch's parts.

// scribe is the Recorder of one ledger.
type scribe struct {
	// wanted, if set, has the keys whose commits are kept.
	wanted map[string]bool
	// Batches before from are only replayed.
	from uint64
	// instead, if set, is given each commit, and no page is made.
	instead func(*commit)

	step  *follow.Step
	batch feed.Batch
	// settled seals the last batch whose certificate the log has, and unsettled has the headers since.
	settled   *books.Seal
	unsettled []wire.Header
	open      map[feed.Digest]pin
	parts     parts
	footer    footer
	pages     []byte
	entries   []entry
	scratch   []byte
	err       error
}

// attach starts on a ledger that is about to be replayed.
func (s *scribe) attach(l *ledger.Ledger) { l.RecordChanges(s) }

// Begin implements ledger.Recorder.
func (s *scribe) Begin(b *feed.Batch) {
	s.open, s.settled, s.unsettled = map[feed.Digest]pin{}, nil, nil
	for i := range b.Steps {
		s.notePin(&b.Steps[i], 0)
	}
}

func (s *scribe) notePin(step *feed.Step, now int64) {
	if step.Kind != feed.Pinned {
		return
	}
	p := pin{leg: step.Legs[0].ID, since: now}
	for w := range step.Writes.All {
		if s.wanted == nil || s.wanted[string(w.Name)] {
			p.names = append(p.names, bytes.Clone(w.Name))
		}
	}
	if p.names != nil || s.wanted[string(p.leg[:])] {
		s.open[p.leg] = p
	}
}

// noteLocked counts a wanted id that is locked as an open pin, since its job may end in later log that has no request for it.
func (s *scribe) noteLocked(l *ledger.Ledger) {
	for key := range s.wanted {
		if r, _ := l.Record([]byte(key)); wire.IsOnce(key) && r.After.Oldest != 0 {
			s.open[feed.Digest{}] = pin{}
		}
	}
}

// add takes each step of the replay.
func (s *scribe) add(step *follow.Step) error {
	s.step = step
	s.noteSettled()
	step.Ledger.RecordTip()
	if index, f := step.Header.Index, &s.footer; index >= s.from {
		when := whenOf(step)
		if f.First == 0 {
			*f = footer{cluster: step.File.ID, shard: step.Header.Shard, times: when}
			f.First = index
		}
		f.times = books.When{Earliest: min(f.times.Earliest, when.Earliest), Latest: max(f.times.Latest, when.Latest)}
		f.Last, f.end, f.tip = index, when.Earliest, feed.MarkOf(index, step.Position.Hash)
	}
	return s.err
}

func (s *scribe) noteSettled() {
	if settles := s.step.Parsed.Settles; settles != nil {
		for ; len(s.unsettled) > 0 && s.unsettled[0].Index <= settles.Position.Index; s.unsettled = s.unsettled[1:] {
			if h := s.unsettled[0]; h.Index == settles.Position.Index && h.Epoch == settles.Certificate.Epoch {
				s.settled = &books.Seal{Headers: []wire.Header{h}, Certificate: settles.Certificate}
			}
		}
	}
	s.unsettled = append(s.unsettled, s.step.Header)
	s.unsettled[len(s.unsettled)-1].Signature = sig.Signature{}
}

func whenOf(step *follow.Step) books.When {
	return books.When{Earliest: step.Earliest.UnixNano(), Latest: step.Latest.UnixNano()}
}

// Add implements ledger.Recorder.
func (s *scribe) Add(d *feed.Draft) {
	s.parts.reset()
	var p page
	size := 0
	for i := range d.Fill(&s.batch).Steps {
		step := &s.batch.Steps[i]
		s.notePin(step, s.step.Earliest.UnixNano())
		m := s.commitOf(step)
		if m == nil {
			continue
		} else if s.instead != nil {
			s.instead(m)
			continue
		}
		for key := range m.keys {
			s.entries = append(s.entries, entry{hashOf(key), int64(len(s.pages))})
		}
		start := len(s.scratch)
		s.scratch = codec.Append(s.scratch, m)
		if p.commits, size = append(p.commits, s.scratch[start:]), size+len(s.scratch)-start; size >= pageSize {
			s.addPage(&p)
			size = 0
		}
	}
	if size > 0 {
		s.addPage(&p)
	}
}

func (s *scribe) addPage(p *page) {
	if p.heading == nil {
		h := heading{when: whenOf(s.step)}
		h.seal.Headers, h.seal.Certificate = s.step.Stretch.Certify(s.step.Offset)
		for i := range h.seal.Headers {
			h.seal.Headers[i].Signature = sig.Signature{}
		}
		if !h.seal.IsOwn() {
			h.seal.Earlier = s.settled
		}
		p.heading = codec.Append(nil, &h)
	}
	start := len(s.scratch)
	s.scratch = codec.Append(s.scratch, p)
	s.pages = appendPage(s.pages, s.scratch[start:])
	p.commits, s.scratch = p.commits[:0], s.scratch[:0]
}

// commitOf returns nil for a step that is not to be kept.
func (s *scribe) commitOf(step *feed.Step) *commit {
	m := &commit{pinned: step.Kind == feed.Unpinned, key: step.Key}
	if m.pinned {
		m.since = s.open[step.Legs[0].ID].since
		delete(s.open, step.Legs[0].ID)
	}
	if s.step.Header.Index < s.from || step.Kind != feed.Commit && !m.pinned || m.pinned && len(step.Writes) == 0 || !s.wants(step) {
		return nil
	}
	for _, leg := range step.Legs {
		m.legs = append(m.legs, leg.ID)
	}
	for w := range step.Writes.All {
		proved, place, err := s.prove(step.Key, w)
		if err != nil {
			s.err = cmp.Or(s.err, fmt.Errorf("batch %d of shard %d, the write to %q: %w", s.step.Header.Index, s.step.Header.Shard, w.Name, err))
			return nil
		}
		if m.writes = append(m.writes, proved); len(m.writes) == 1 {
			m.place = books.Place{Stamp: s.step.Result.Parts[place].Stamp, Path: s.step.Result.Tree.Path(place)}
		}
	}
	return m
}

func (s *scribe) wants(step *feed.Step) bool {
	if s.wanted == nil {
		return true
	}
	for w := range step.Writes.All {
		if s.wanted[string(w.Name)] {
			return true
		}
	}
	return slices.ContainsFunc(step.Legs, func(leg feed.Leg) bool { return s.wanted[string(leg.ID[:])] })
}

// prove finds a write's entry, and the part that has it.
func (s *scribe) prove(key sig.PublicKey, w feed.Write) (_ books.Write, part int, _ error) {
	if err := s.parts.parse(s.step.Result, key); err != nil {
		return books.Write{}, 0, err
	}
	if wire.IsOnce(w.Name) { // the feed has no memos
		memo, _ := s.step.Ledger.Memo(w.Name)
		w.Old, w.New = nil, memo[:]
	}
	at, found := s.parts.writes[written{books.ContentOf(w.Name, w.New), w.Version}]
	if !found && wire.IsOnce(w.Name) { // as when an altered client has written something else than a memo
		for _, e := range s.step.Ledger.Steps(w.Name) {
			if e.Kind.Writes() && e.After.Version == w.Version {
				if w.New = nil; e.HasValue {
					w.New = append([]byte{}, e.Value...)
				}
				at, found = s.parts.writes[written{e.After.Content, w.Version}]
			}
		}
	}
	if !found {
		return books.Write{}, 0, errNoEntry
	}
	proved := books.Write{Name: w.Name, Old: w.Old, New: w.New, Entry: *at.entry, Path: at.parsed.Path(at.item)}
	proved.Entry.After.Content = [32]byte{}
	return proved, at.part, nil
}

var errNoEntry = errors.New("no part has its entry")

// parts has the entries of one batch's writes, for the clients whose parts have been parsed.
type parts struct {
	byKey  map[sig.PublicKey][]int // those that have not
	writes map[written]located
	parsed []*wire.Part
	used   int
}

type written struct {
	content [32]byte
	version uint64
}

type located struct {
	part, item int
	parsed     *wire.Part
	entry      *wire.Entry
}

func (p *parts) reset() {
	p.byKey, p.used = nil, 0
	clear(p.writes)
}

func (p *parts) parse(r *ledger.Result, key sig.PublicKey) error {
	if p.writes == nil {
		p.writes = map[written]located{}
	}
	if p.byKey == nil {
		p.byKey = map[sig.PublicKey][]int{}
		for i := range r.Parts {
			p.byKey[r.Parts[i].Key] = append(p.byKey[r.Parts[i].Key], i)
		}
	}
	for _, i := range p.byKey[key] {
		if p.used == len(p.parsed) {
			p.parsed = append(p.parsed, new(wire.Part))
		}
		parsed, unacked := p.parsed[p.used], r.Parts[i].Unacked
		if err := parsed.Parse(unacked[len(unacked)-1].Bytes()); err != nil {
			return err
		}
		p.used++
		for item, it := range parsed.All {
			if it.Answer == 0 && it.Kind.Writes() {
				p.writes[written{it.After.Content, it.After.Version}] = located{i, item, parsed, &it.Entry}
			}
		}
	}
	delete(p.byKey, key)
	return nil
}

// take returns the volume of the batches since the last, or nil if there are none.
func (s *scribe) take() (*footer, []byte) {
	f := s.footer
	if f.First == 0 {
		return nil, nil
	}
	slices.SortFunc(s.entries, entry.compare)
	entries := slices.Compact(s.entries)
	f.pageBytes, f.entries = int64(len(s.pages)), int64(len(entries))
	open := slices.SortedFunc(maps.Values(s.open), func(a, b pin) int { return bytes.Compare(a.leg[:], b.leg[:]) })
	out := bytes.NewBuffer(s.pages)
	_ = finish(out, &f, slices.Values(entries), open) // a buffer takes all
	s.footer, s.pages, s.entries = footer{}, nil, s.entries[:0]
	return &f, out.Bytes()
}
