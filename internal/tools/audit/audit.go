// Package audit replays the log with every check, archives it, and reports how
// long the provider took. docs/audit.md says what the figures mean.
package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

const (
	// An audit that runs once ends when nothing has been certified for this long.
	patience = 5 * time.Second
	// Past the end of a range, the log is read this long at most, for requests that still wait for a lock. A claim then hands them on.
	maxOverrun = 10 * time.Minute
	// The witnesses' readiness in a second is known this long after its start.
	lapsesLag = 3 * time.Second
)

// Audit is one pass over a cluster's log. A batch that breaks the rules ends it
// with a *follow.Fault. A frame's false signature does not: see Forged.
type Audit struct {
	// Proven, if set, is given the proof of each epoch's first batch with a false
	// signature on a frame. Shards call it side by side.
	Proven func(context.Context, *evidence.Verdict) error
	// Check, if set, is shown every step likewise, and can fail the pass.
	Check func(*follow.Step) error

	file   *cluster.File
	tally  *tally
	forged error
	// unsettled counts the shards that still await a call of the period. The others had none after lastSettled, which the tally's lock guards.
	unsettled   sync.WaitGroup
	lastSettled time.Time
}

// New returns an audit that has read nothing.
func New(file *cluster.File, terms Terms) *Audit {
	return &Audit{file: file, tally: newTally(terms)}
}

// Report says what has been found so far. It may be called at any time.
func (a *Audit) Report() *Report { return a.tally.report() }

// Forged returns a *follow.Fault for each shard in which the pass met a frame with
// a false signature. The report stands all the same, or a provider could void
// the report on its delays by forging one frame.
func (a *Audit) Forged() error { return a.forged }

// While a cluster runs, a live worker's request is stamped and its reply reported within this time.
const reportedWithin = 15 * time.Second

// stopwatch measures the certificates' time without outages and jumps.
type stopwatch struct {
	last  int64
	total time.Duration
}

func (w *stopwatch) at(l *ledger.Ledger) time.Duration {
	w.total, w.last = w.total+min(max(time.Duration(l.LastCertified()-w.last), 0), time.Second), l.LastCertified()
	return w.total
}

// auditor works on one shard.
type auditor struct {
	*Audit
	shard   uint16
	meter   meter
	run     *Run
	checked uint64 // the last batch
	overrun stopwatch
	looked  time.Duration // no call is looked for until the overrun is past this
	settled func()        // tells the other shards
	until   time.Time     // set once all have
	over    bool          // the range has been read
	writer  *archive.Writer
	fault   *follow.Fault // the first forged frame of the latest epoch that has one
	// unproven is why a proof could not be kept, which must not stop the archive.
	unproven error
}

func (a *Audit) eachShard(ctx context.Context, f func(context.Context, *auditor) error) error {
	group, ctx := errgroup.WithContext(ctx)
	auditors := make([]*auditor, len(a.file.Shards))
	for shard := range auditors {
		s := &auditor{Audit: a, shard: uint16(shard)}
		s.meter, auditors[shard] = meter{tally: a.tally, shard: s.shard}, s
		s.meter.expect(a.tally.long)
		a.unsettled.Add(1)
		s.settled = sync.OnceFunc(a.unsettled.Done)
	}
	for _, s := range auditors {
		group.Go(func() error {
			defer s.meter.end()
			defer s.settled()
			return f(ctx, s)
		})
	}
	err := group.Wait()
	for _, s := range auditors {
		if s.fault != nil {
			a.forged = errors.Join(a.forged, s.fault, s.unproven)
		}
	}
	return err
}

// Archive audits an archive and then, if there is a member, what the witnesses have since.
func (a *Audit) Archive(ctx context.Context, from follow.Archive, member *cluster.Member) error {
	return a.eachShard(ctx, func(ctx context.Context, s *auditor) error {
		if err := s.format1(ctx, from); err != nil {
			return err
		}
		var running *ledger.Ledger
		current, err := follow.Scope{File: a.file, Member: member, Archive: from}.Walk(ctx, s.shard, func(l *ledger.Ledger, source follow.Source, until uint64) error {
			if l != running {
				running = l
				s.begin(l)
			}
			return s.replay(ctx, l, source, until)
		})
		if err == nil && member != nil && !current {
			s.stall()
		}
		if err == nil && s.checked == 0 {
			err = fmt.Errorf("the archive holds no batch of shard %d", s.shard)
		}
		return err
	})
}

// Live audits the witnesses' log up to now or, if following, until ctx ends. With
// a keeper it starts where the archive ends, and adds to it.
func (a *Audit) Live(ctx context.Context, member *cluster.Member, keeper *archive.Keeper, following bool) error {
	if keeper == nil {
		return a.live(ctx, member, nil, following)
	}
	collecting, stop := context.WithCancel(ctx)
	var collector errgroup.Group
	collector.Go(func() error { return keeper.FollowService(collecting, member) })
	err := a.live(ctx, member, keeper, following)
	stop()
	return errors.Join(err, collector.Wait())
}

func (a *Audit) live(ctx context.Context, member *cluster.Member, keeper *archive.Keeper, following bool) error {
	return a.eachShard(ctx, func(ctx context.Context, s *auditor) (err error) {
		witnesses := follow.Connect(member, s.shard)
		defer witnesses.Close()
		until, sure, err := witnesses.Horizon(ctx)
		if err != nil {
			return err
		}
		var l *ledger.Ledger
		if keeper != nil {
			if s.writer, l, err = keeper.Resume(ctx, s.shard); err != nil {
				return err
			}
		}
		if l != nil {
			s.begin(l)
		}
		for {
			if l == nil {
				if l, err = s.start(ctx, witnesses); err != nil {
					return err
				}
			}
			log := witnesses.After(l.Tip())
			log.Timed, log.Patience = true, patience
			if following {
				log.Patience, until = 0, math.MaxUint64
			}
			if err = s.replay(ctx, l, log, until); err == nil && !sure || errors.Is(err, follow.ErrStalled) {
				s.stall()
			}
			if err = s.end(ctx, l, err); !errors.Is(err, follow.ErrGone) {
				return err
			}
			l = nil
		}
	})
}

// start begins a run at the oldest state that the witnesses can give.
func (s *auditor) start(ctx context.Context, witnesses *follow.Witnesses) (*ledger.Ledger, error) {
	l, err := witnesses.Earliest(ctx)
	if err != nil {
		return nil, err
	}
	if s.run != nil && l.Tip().Index <= s.run.Last {
		return nil, follow.ErrGone
	}
	s.begin(l)
	if s.writer != nil {
		err = s.writer.Begin(l)
	}
	return l, err
}

// end saves the archive, however the replay ended. Being stopped, or finding the
// cluster stalled, leaves a shorter audit and no error.
func (s *auditor) end(ctx context.Context, l *ledger.Ledger, err error) error {
	_, fault := errors.AsType[*follow.Fault](err)
	if !fault && ctx.Err() != nil || errors.Is(err, follow.ErrStalled) || errors.Is(err, follow.ErrEnough) {
		err = nil
	}
	switch {
	case s.writer == nil:
		return err
	case err != nil:
		return errors.Join(err, s.writer.Flush())
	}
	return s.writer.Save(l)
}

// stall notes that later batches may exist, unless those are not wanted.
func (s *auditor) stall() {
	s.tally.mu.Lock()
	defer s.tally.mu.Unlock()
	if s.run != nil && !s.over {
		s.run.Stalled = true
	}
}

func (s *auditor) begin(l *ledger.Ledger) {
	s.beginAfter(l.Tip().Index, l.LastCertified(), l.UnprovedKeys())
}

func (s *auditor) beginAfter(index uint64, certified int64, unproved int) {
	s.meter.begin()
	s.tally.mu.Lock()
	defer s.tally.mu.Unlock()
	run := &Run{Shard: s.shard, First: index + 1, Last: index, UnprovedKeys: unproved, after: instant(certified)}
	if s.run != nil {
		run.Skipped = run.Last - min(run.Last, s.run.Last)
	}
	s.run, s.tally.runs = run, append(s.tally.runs, run)
}

// replay goes on to the first certificate at or after until.
func (s *auditor) replay(ctx context.Context, l *ledger.Ledger, source follow.Source, until uint64) error {
	r := follow.NewReplay(ctx, s.file, s.shard, l, source)
	defer r.Close()
	for {
		step, err := r.Step()
		if err == nil && s.Check != nil {
			err = s.Check(step)
		}
		if err != nil {
			return err
		}
		if step.Forged != nil && (s.fault == nil || s.fault.Epoch != step.Forged.Epoch) {
			s.fault, s.unproven = step.Forged, errors.Join(s.unproven, s.prove(ctx, step))
		}
		if err := s.meter.adopt(step); err != nil {
			return err
		}
		s.meter.add(step)
		s.note(step)
		if s.isPast(step) {
			s.overrun.at(step.Ledger)
		}
		if !step.EndsStretch() {
			continue
		}
		if s.writer != nil {
			if err := s.writer.Add(step.Stretch, l); err != nil {
				return err
			}
		} else if s.over = s.enough(step); s.over {
			if s.tally.long != nil {
				s.meter.handOver()
			}
			s.tally.mu.Lock()
			s.tally.finished++
			s.tally.mu.Unlock()
			return follow.ErrEnough
		}
		if step.Header.Index >= until {
			return nil
		}
	}
}

func (s *auditor) isPast(step *follow.Step) bool {
	if last := s.tally.lastBefore; last != nil {
		return step.Header.Index > last[step.Header.Shard]
	}
	return !s.tally.To.IsZero() && step.Past(s.tally.To)
}

// enough reports whether every request in the range has had its chance to be stamped and reported.
func (s *auditor) enough(step *follow.Step) bool {
	if !s.isPast(step) {
		return false
	}
	past := s.overrun.total
	if s.until.IsZero() {
		if past <= max(reportedWithin, s.looked) {
			return false
		}
		s.looked = past + time.Second // each look goes through all sessions
		if past <= s.tally.overrun() && s.meter.awaits() {
			return false
		} else if s.tally.counted == nil {
			return true
		}
		s.until = s.awaitOthers(step.Earliest)
	}
	return past > s.tally.overrun() || !step.Earliest.Before(s.until)
}

// awaitOthers returns how far a claim reads in every shard, since a call across shards is judged by the readiness of all their witnesses.
func (s *auditor) awaitOthers(now time.Time) time.Time {
	s.tally.mu.Lock()
	if now.After(s.lastSettled) {
		s.lastSettled = now
	}
	s.tally.mu.Unlock()
	s.settled()
	s.unsettled.Wait()
	return s.lastSettled.Add(lapsesLag)
}

func (s *auditor) prove(ctx context.Context, step *follow.Step) error {
	proof, err := evidence.Make(step.File, &evidence.BadBatch{Batch: step.Batch.Batch})
	if err != nil || s.Proven == nil {
		return err
	}
	return s.Proven(ctx, proof)
}

func (s *auditor) note(step *follow.Step) {
	s.tally.mu.Lock()
	defer s.tally.mu.Unlock()
	s.run.Last, s.checked, s.run.To = step.Header.Index, step.Header.Index, step.Earliest
	for _, o := range step.Result.Orders {
		if s.tally.overlaps(step.Earliest.UnixNano(), step.Latest.UnixNano()) {
			s.tally.orders = append(s.tally.orders, newOrder(step, o))
		}
	}
	s.run.Frames += uint64(wire.CountWithBundled(step.Parsed.Frames))
	if s.run.From.IsZero() {
		s.run.From = s.run.To
	}
}
