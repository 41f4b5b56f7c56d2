package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/runmarks"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// Found is a job's exhibit, with the limits of the search for it.
type Found struct {
	exhibit.Exhibit
	// Gaps could not be searched, and neither could the end of a log that has Stalled.
	Gaps    []Gap
	Stalled bool
	// MayHaveRun is set if the job was called off though a `run --once` had started it, as a client of 0.6.0 could do.
	MayHaveRun bool
	// ArchiveEnds is the last batch that was searched, if the witnesses were not asked for later ones.
	ArchiveEnds uint64
	// Forged is the first batch in the search with a false signature on a frame.
	Forged *follow.Fault
	// Ticketless are in the order of the log, and not in the exhibit.
	Ticketless []Ticketless
	// Undated has a time by which witnesses saw each batch whose time the exhibit withholds.
	Undated []Undated

	unread error // why the first of the Gaps that the archive lists could not be replayed
}

// Undated is a batch that too few witnesses date, and nothing else without showing values.
type Undated struct {
	Batch       uint64    `json:"batch"`
	NoLaterThan time.Time `json:"no_later_than"`
}

// Save writes the exhibit to a new file.
func (f *Found) Save(path string) error {
	if len(f.Parts) == 0 {
		return errors.New("no attempt in the log that could be read drew a ticket, so an exhibit would prove nothing. Give --archive, or leave out --out")
	}
	return durable.WriteNew(path, codec.Append(nil, &f.Exhibit), 0o644)
}

// Gap is batches that neither the archive nor the witnesses have.
type Gap struct {
	First uint64 `json:"first_batch"`
	Last  uint64 `json:"last_batch"`
}

// Job makes the exhibit of the job with a Once id. It needs an archive, a member or both.
func Job(ctx context.Context, file *cluster.File, member *cluster.Member, kept *archive.Archive, id string) (*Found, error) {
	f, err := findJob(ctx, file, member, kept, id)
	switch {
	case err != nil:
		return nil, err
	case len(f.Parts)+len(f.Ticketless) == 0:
		return nil, errors.Join(f.absent(id, file.ShardOf(f.Job)), f.unread)
	case !slices.ContainsFunc(f.Memos, isCallOff):
		return f, nil
	}
	mark, err := findJob(ctx, file, member, kept, runmarks.Name(id, 1))
	if err != nil {
		return nil, err
	}
	f.MayHaveRun = slices.ContainsFunc(mark.Memos, func(memo []byte) bool { return !isCallOff(memo) })
	if !f.MayHaveRun && mark.unread != nil {
		return nil, mark.unread
	}
	return f, nil
}

func isCallOff(memo []byte) bool { return wire.ReadMemo(memo).Ending() == wire.JobCalledOff }

func findJob(ctx context.Context, file *cluster.File, member *cluster.Member, kept *archive.Archive, id string) (_ *Found, err error) {
	name := []byte(wire.OncePrefix + id)
	if id == "" || len(name) > wire.MaxName {
		return nil, fmt.Errorf("a Once id has 1 to %d bytes", wire.MaxName-1)
	}
	shard := file.ShardOf(name)
	var places, held, searched []archive.Batches
	if kept != nil {
		// In this order, what a keeper adds meanwhile is not taken for searched.
		if held, err = kept.Held(shard); err == nil {
			places, err = kept.Job(name)
		}
		if err != nil {
			return nil, err
		}
	}
	if member != nil { // for what is not archived yet
		rest := archive.Batches{First: 1, Last: math.MaxUint64}
		if n := len(held); n > 0 {
			rest.First = held[n-1].Last + 1
		}
		places = append(places, rest)
	}
	f := &finder{file: file, open: map[ref]int{}, owed: map[wire.SessionID]uint64{}, uncovered: map[wire.SessionID][]wire.Excerpt{}}
	f.Cluster, f.Job = file.ID, name
	for len(places) > 0 {
		place, before := places[0], f.seen
		if place.Last <= f.seen {
			places = places[1:]
			continue
		}
		scope := follow.Scope{File: file, Member: member}
		if kept != nil {
			scope.Archive = kept.After(max(place.First-1, f.seen))
		}
		walked, err := scope.Steps(ctx, shard, func(step *follow.Step) error { return f.step(step, place.Last) })
		switch {
		case !errors.Is(err, archive.ErrUnreadable):
			places = places[1:]
		case f.seen > before:
			err = f.passOver(kept, shard, f.seen+1, err)
		default:
			err = f.passOver(kept, shard, max(place.First, f.seen+1), err)
		}
		if err != nil {
			return nil, err
		}
		for _, run := range walked.Runs {
			searched = append(searched, archive.Batches{First: run.First, Last: run.Last})
		}
		f.Forged, f.Stalled = cmp.Or(f.Forged, walked.Forged), member != nil && !walked.Current
	}
	if kept != nil {
		// Nor is what it has dropped meanwhile.
		left, err := kept.Held(shard)
		if err != nil {
			return nil, err
		}
		searched = append(searched, common(held, left)...)
	}
	if file.Incarnation > 0 { // a restored log has no batch 1
		searched = append(searched, archive.Batches{First: 1, Last: 1})
	}
	if member == nil {
		for _, run := range searched {
			f.ArchiveEnds = max(f.ArchiveEnds, run.Last)
		}
	}
	f.Gaps = append(f.Gaps, gaps(searched)...)
	slices.SortFunc(f.Gaps, func(a, b Gap) int { return cmp.Compare(a.First, b.First) })
	return &f.Found, nil
}

// passOver notes a gap from a batch that cannot be replayed up to the next saved state, where the search can go on.
// It returns the cause if the archive has no such batch.
func (f *finder) passOver(kept *archive.Archive, shard uint16, batch uint64, cause error) error {
	spans, err := kept.Spans(shard)
	i := slices.IndexFunc(spans, func(s archive.Span) bool { return s.Last >= batch })
	if i < 0 {
		return cmp.Or(err, cause)
	}
	f.Gaps, f.seen, f.unread = append(f.Gaps, Gap{batch, spans[i].Last}), spans[i].Last, cmp.Or(f.unread, cause)
	return nil
}

// absent says where a job that was not found may still be.
func (f *Found) absent(id string, shard uint16) error {
	var unread string
	for _, gap := range f.Gaps {
		unread += fmt.Sprintf("It may be in batches %d to %d of shard %d, which could not be searched. ", gap.First, gap.Last, shard)
	}
	if f.Stalled {
		unread += fmt.Sprintf("It may be in the last batches of shard %d, which has stalled. ", shard)
	}
	if f.ArchiveEnds != 0 {
		unread += fmt.Sprintf("It may be after batch %d of shard %d, where the archive ends. ", f.ArchiveEnds, shard)
	}
	return fmt.Errorf("no request in the log that could be read has the Once id %q. %s"+
		"Give the whole id, and --archive unless the job has only just run. Log of format 1 is not searched", id, unread)
}

func common(these, those []archive.Batches) (both []archive.Batches) {
	for _, a := range these {
		for _, b := range those {
			if first, last := max(a.First, b.First), min(a.Last, b.Last); first <= last {
				both = append(both, archive.Batches{First: first, Last: last})
			}
		}
	}
	return both
}

func gaps(searched []archive.Batches) (missing []Gap) {
	slices.SortFunc(searched, func(a, b archive.Batches) int { return cmp.Compare(a.First, b.First) })
	var reached uint64
	for _, run := range searched {
		if run.First > reached+1 {
			missing = append(missing, Gap{reached + 1, run.First - 1})
		}
		reached = max(reached, run.Last)
	}
	return missing
}

// finder picks one job out of a replay.
type finder struct {
	Found
	file  *cluster.File
	seen  uint64                    // the last batch
	open  map[ref]int               // tickets, by attempt
	owed  map[wire.SessionID]uint64 // the last part of the job whose arrival is unreported
	since stopwatch                 // its last step
	// uncovered has a session's frames since a light one that reports on the job, until one that had to be signed.
	uncovered map[wire.SessionID][]wire.Excerpt
	extended  extension // the last
}

func (f *finder) step(step *follow.Step, until uint64) error {
	if step.Header.Index <= f.seen {
		return nil
	}
	f.seen = step.Header.Index
	named := slices.ContainsFunc(step.Result.Frames, func(frame wire.Frame) bool { return bytes.Contains(frame.Ops, f.Job) })
	if named {
		f.attempts(step)
	}
	for i := range step.Result.Parts {
		if named {
			if err := f.ticketless(step, i); err != nil {
				return err
			}
		}
		session := step.Result.Parts[i].Session
		involved := f.owed[session] != 0 || f.uncovered[session] != nil
		for r := range f.open {
			involved = involved || r.session == session
		}
		if involved {
			if err := f.part(step, i); err != nil {
				return err
			}
		}
	}
	if waited := f.since.at(step.Ledger); f.seen >= until && len(f.open) == 0 && (len(f.owed)+len(f.uncovered) == 0 || waited > reportedWithin) {
		return follow.ErrEnough
	}
	return nil
}

// attempts goes by the tickets that are drawn on the id. Any key can name it in a request that the rules refuse.
func (f *finder) attempts(step *follow.Step) {
	for _, s := range step.Ledger.Steps(f.Job) {
		if s.Kind.Draws() {
			f.open[ref{s.Session, s.Op}] = 0
		}
	}
}

// steps returns a session's steps in the job, and notes which of its attempts they end.
func (f *finder) steps(l *ledger.Ledger, session wire.SessionID) (steps []ledger.Step) {
	if len(f.open) == 0 {
		return nil
	}
	for _, s := range l.Steps(nil) {
		r := ref{s.Session, s.Op}
		if _, ours := f.open[r]; !ours || s.Session != session {
			continue
		}
		steps = append(steps, s)
		if s.Kind.Draws() && !s.Kind.Passes() {
			f.open[r]++
		} else if s.Kind.Closes() {
			f.open[r]--
		}
	}
	for r, tickets := range f.open {
		if r.session == session && tickets == 0 {
			delete(f.open, r)
		}
	}
	return steps
}

// part adds the batch's ith part, if it has a step of the job or reports on one.
func (f *finder) part(step *follow.Step, i int) error {
	whole := &step.Result.Parts[i]
	parsed, err := wire.ParsePart(whole.Unacked[len(whole.Unacked)-1].Bytes())
	if err != nil {
		return err
	}
	p := exhibit.Part{Stamp: whole.Stamp, Root: parsed.Root, Path: step.Result.Tree.Path(i), Frames: f.uncovered[whole.Session]}
	reports := len(p.Frames) > 0
	for j := range step.Result.Frames {
		if frame := &step.Result.Frames[j]; frame.Session == whole.Session {
			p.Frames, reports = append(p.Frames, frame.Excerpt()), f.reports(frame) || reports
		}
	}
	if delete(f.uncovered, whole.Session); reports && p.Frames[len(p.Frames)-1].Head.Light {
		f.uncovered[whole.Session], reports = p.Frames, false
	}
	steps := f.steps(step.Ledger, whole.Session)
	for at, it := range parsed.All {
		if j := slices.IndexFunc(steps, func(s ledger.Step) bool { return it.Answer == 0 && s.Entry == it.Entry }); j >= 0 {
			p.Entries = append(p.Entries, exhibit.Entry{Entry: it.Entry, Name: bytes.Clone(steps[j].Name), Value: steps[j].ValueHash(), Path: parsed.Path(at)})
			f.owed[whole.Session], f.since.total = whole.Seq, 0
			f.memo(&steps[j].Content)
		}
	}
	if reports || len(p.Entries) > 0 {
		p.Headers, p.Certificate = step.Stretch.Certify(step.Offset)
		if len(p.Entries) > 0 {
			f.date(step, &p)
		}
		f.Parts = append(f.Parts, p)
	}
	return nil
}

// memo adds a value of the id, unless the exhibit has it.
func (f *finder) memo(k *wire.Content) {
	if k.HasValue && bytes.Equal(k.Name, f.Job) && !slices.ContainsFunc(f.Memos, func(m []byte) bool { return bytes.Equal(m, k.Value) }) {
		f.Memos = append(f.Memos, bytes.Clone(k.Value))
	}
}

func whenHandled(step *follow.Step) (exhibit.When, bool) {
	return exhibit.WhenHandled(step.Stretch.Dates(step.Offset), &step.File.Shards[step.Header.Shard])
}

// extension is a part whose headers go on to the end of a stretch, with those that it would have otherwise.
type extension struct {
	stretch     *follow.Stretch
	part        int
	headers     []wire.Header
	certificate wire.Certificate
}

// date adds the witnesses' times for the next part's batch, if a majority has them. They name a later batch of the stretch, so headers
// must lead there. Those may be thousands, so a later part takes them over from an earlier one.
func (f *finder) date(step *follow.Step, p *exhibit.Part) {
	s := step.Stretch
	when, dated := whenHandled(step)
	if !dated {
		f.outline(s.Batches[step.Offset:][1:len(p.Headers)], p)
		return
	}
	if x := f.extended; x.stretch == s && !slices.ContainsFunc(s.Times, func(t wire.Times) bool {
		return x.headers[0].Index <= t.Last.Index && t.Last.Index < step.Header.Index
	}) {
		f.Parts[x.part].Headers, f.Parts[x.part].Certificate = x.headers, x.certificate
	}
	if when.Certified.IsZero() {
		f.outlineLogging(step, p)
	}
	f.extended = extension{s, len(f.Parts), p.Headers, p.Certificate}
	p.Headers, p.Certificate = nil, s.Settlement.Certificate
	for _, b := range s.Batches[step.Offset:] {
		p.Headers = append(p.Headers, b.Header)
	}
	for _, t := range s.Times {
		if !slices.ContainsFunc(f.Times, func(o wire.Times) bool { return o.Signature == t.Signature }) {
			f.Times = append(f.Times, t)
		}
	}
}

// outlineLogging adds the first batch that logs a certificate for the part's. Its time bounds that of the certificate, whatever witnesses are late or down.
func (f *finder) outlineLogging(step *follow.Step, p *exhibit.Part) {
	rest := step.Stretch.Batches[step.Offset:]
	i := slices.IndexFunc(rest, func(b *replica.Batch) bool {
		return b.Parsed.Settles != nil && b.Parsed.Settles.Position.Index >= step.Header.Index && !carriesWrites(b)
	})
	if i < 0 {
		return
	}
	if outline := rest[i].Parsed.Outline(); len(f.Outlines) == 0 || f.Outlines[len(f.Outlines)-1].Hash() != outline.Hash() {
		f.Outlines = append(f.Outlines, outline)
	}
	headers, certificate := step.Stretch.Certify(step.Offset + i)
	p.Headers, p.Certificate = nil, certificate
	for _, b := range rest[:i] {
		p.Headers = append(p.Headers, b.Header)
	}
	p.Headers = append(p.Headers, headers...)
}

// outline shows that the batches between a part's and its certificate's log no earlier one. If that would show values, it withholds the time.
func (f *finder) outline(between []*replica.Batch, p *exhibit.Part) {
	switch index := p.Headers[0].Index; {
	case !p.NeedsOutlines() || slices.Contains(f.Withheld, index):
	case slices.ContainsFunc(between, carriesWrites):
		f.Withheld, f.Undated = append(f.Withheld, index), append(f.Undated, Undated{index, instant(p.Certificate.Latest())})
	default:
		for _, b := range between {
			f.Outlines = append(f.Outlines, b.Parsed.Outline())
		}
	}
}

func carriesWrites(b *replica.Batch) bool {
	return slices.ContainsFunc(b.Parsed.Carried, func(c wire.Carried) bool {
		return slices.ContainsFunc(c.Parcel.Facts, func(fact wire.Fact) bool { return fact.Writes.Len() > 0 })
	})
}

// reports says whether a frame gives the arrival of a part that has a step of the job.
func (f *finder) reports(frame *wire.Frame) (found bool) {
	var t wire.Timing
	if !t.Read(frame) {
		return false
	}
	for _, a := range t.Arrivals {
		f.heard(frame.Session, a)
		found = found || slices.ContainsFunc(f.Parts, func(p exhibit.Part) bool {
			return p.Stamp.Session == frame.Session && len(p.Entries) > 0 && a.Brought(p.Stamp.Seq)
		})
		if a.Part >= f.owed[frame.Session] {
			delete(f.owed, frame.Session)
		}
	}
	return found
}
