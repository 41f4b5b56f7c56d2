package book

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file makes volumes from a replay. The commits are those of the change feed, and their entries are in the batch's parts.

// The replay waits once the sheets that are being printed have so many bytes.
const mostInPrint = 16 << 20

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
	sheets    []*sheet // that are being printed
	weight    int      // of those
	footer    footer
	pages     []byte
	entries   []entry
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
		when := step.Nanos()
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

// Add implements ledger.Recorder.
func (s *scribe) Add(d *feed.Draft) {
	next := &sheet{header: s.step.Header}
	for i := range d.Fill(&s.batch).Steps {
		step := &s.batch.Steps[i]
		s.notePin(step, s.step.Earliest.UnixNano())
		if m := s.commitOf(step); m != nil {
			next.commits, next.weight = append(next.commits, m), next.weight+len(step.Writes)
		}
	}
	if len(next.commits) == 0 {
		return
	}
	s.copyParts(next)
	if s.instead != nil {
		s.handOver(next)
		return
	}
	next.heading, next.done = s.heading(), make(chan struct{})
	s.sheets, s.weight = append(s.sheets, next), s.weight+next.weight
	go next.print()
	s.collect(mostInPrint)
}

func (s *scribe) handOver(next *sheet) {
	d := desks.Get().(*desk)
	defer desks.Put(d)
	if s.err = cmp.Or(s.err, next.prove(d)); s.err == nil {
		for _, m := range next.commits {
			s.instead(m)
		}
	}
}

// collect takes the pages of the oldest sheets that are done, and waits until the others weigh no more than so much.
func (s *scribe) collect(most int) {
	for ; len(s.sheets) > 0; s.sheets[0], s.sheets = nil, s.sheets[1:] {
		first := s.sheets[0]
		select {
		case <-first.done:
		default:
			if s.weight <= most {
				return
			}
			<-first.done
		}
		for _, e := range first.entries {
			s.entries = append(s.entries, entry{e.hash, e.page + int64(len(s.pages))})
		}
		s.pages, s.weight, s.err = append(s.pages, first.pages...), s.weight-first.weight, cmp.Or(s.err, first.err)
	}
}

func (s *scribe) heading() heading {
	h := heading{when: s.step.Nanos()}
	h.seal.Headers, h.seal.Certificate = s.step.Stretch.Certify(s.step.Offset)
	for i := range h.seal.Headers {
		h.seal.Headers[i].Signature = sig.Signature{}
	}
	if !h.seal.IsOwn() {
		h.seal.Earlier = s.settled
	}
	return h
}

func (s *scribe) copyParts(to *sheet) {
	writers, r := map[sig.PublicKey]bool{}, s.step.Result
	for _, m := range to.commits {
		writers[m.key] = true
	}
	for i := range r.Parts {
		if p := &r.Parts[i]; writers[p.Key] {
			last := p.Unacked[len(p.Unacked)-1]
			to.parts = append(to.parts, sentPart{last.AppendRange(nil, 0, last.Size()), books.Place{Stamp: p.Stamp, Path: r.Tree.Path(i)}})
			to.weight += last.Size()
		}
	}
}

// commitOf returns nil for a step that is not to be kept.
func (s *scribe) commitOf(step *feed.Step) *commit {
	pinned, since := step.Kind == feed.Unpinned, int64(0)
	if pinned {
		since = s.open[step.Legs[0].ID].since
		delete(s.open, step.Legs[0].ID)
	}
	if s.step.Header.Index < s.from || step.Kind != feed.Commit && !pinned || pinned && len(step.Writes) == 0 || !s.wants(step) {
		return nil
	}
	m := &commit{pinned: pinned, since: since, key: step.Key}
	for _, leg := range step.Legs {
		m.legs = append(m.legs, leg.ID)
	}
	for w := range slices.Clone(step.Writes).All {
		if wire.IsOnce(w.Name) {
			w.Old, w.New = nil, s.valueOfID(w)
		}
		m.writes = append(m.writes, books.Write{Name: w.Name, Old: w.Old, New: w.New, Entry: wire.Entry{After: lock.Summary{Version: w.Version}}})
	}
	return m
}

// valueOfID makes up for the feed, which has no memos. The ledger has zeros if an altered client has written something else than a memo.
func (s *scribe) valueOfID(w feed.Write) []byte {
	memo, _ := s.step.Ledger.Memo(w.Name)
	if memo == (wire.Memo{}) {
		for _, e := range s.step.Ledger.Steps(w.Name) {
			if e.Kind.Writes() && e.After.Version == w.Version && e.HasValue {
				return append([]byte{}, e.Value...)
			} else if e.Kind.Writes() && e.After.Version == w.Version {
				return nil
			}
		}
	}
	return memo[:]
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

// draft is a volume whose table has yet to be made.
type draft struct {
	footer
	pages   []byte
	entries []entry
	open    pins
}

// take returns the batches since the last, or nil if there are none.
func (s *scribe) take() (*draft, error) {
	if s.collect(-1); s.err != nil || s.footer.First == 0 {
		return nil, s.err
	}
	d := &draft{s.footer, s.pages, s.entries, slices.SortedFunc(maps.Values(s.open), func(a, b pin) int { return bytes.Compare(a.leg[:], b.leg[:]) })}
	s.footer, s.pages, s.entries = footer{}, make([]byte, 0, len(d.pages)*5/4), nil
	return d, nil
}

// content is the whole volume. It completes the footer.
func (d *draft) content() []byte {
	slices.SortFunc(d.entries, entry.compare)
	entries := slices.Compact(d.entries)
	d.pageBytes, d.footer.entries = int64(len(d.pages)), int64(len(entries))
	out := bytes.NewBuffer(d.pages)
	_ = finish(out, &d.footer, slices.Values(entries), d.open) // a buffer takes all
	return out.Bytes()
}
