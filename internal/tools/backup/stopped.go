package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// A restore to a cut takes back later writes with their ids, so those jobs may run again. A job that ended with
// no write has nothing to take back, and its caller has been told that it will never run, or never again. This file keeps such jobs stopped.

// stopped is what an archive shows of those jobs.
type stopped struct {
	endings map[ledger.IDKey][]ending // of each id, from that of its first such job on
	unread  []error                   // what the archive lacks
	silent  silentJobs
	runs    []run
}

// run is a job that a `run` has finished.
type run struct {
	ending
	id   string
	time time.Time // at the latest
}

func newStopped() *stopped {
	return &stopped{endings: map[ledger.IDKey][]ending{}, silent: silentJobs{decided: map[wire.Ref]bool{}, judged: map[ledger.IDKey]SilentJob{}}}
}

type ending struct {
	ledger.EndedJob
	shard uint16
	batch uint64 // the last that shows it
}

// wrote reports whether a restore can take the job back.
func wrote(job ledger.EndedJob) bool {
	return job.Memo.Ending() == wire.JobDone && !doneElsewhere(job.Memo)
}

// doneElsewhere reports whether a job is done, and wrote no record. Up to release 0.5.0, a `run` did not say so in its ending.
func doneElsewhere(m wire.Memo) bool {
	return m.Ending() == wire.JobDone && (m == m.DoneElsewhere() || m.HasChanges([]byte(foreseen.Run)))
}

// doneByRun reports whether a `run` has recorded its job as done. The marks of its starts name no record.
func doneByRun(m wire.Memo) bool {
	run := []byte(foreseen.Run)
	return m.Ending() == wire.JobDone && m.HasChanges(run) && m != wire.NewMemo(nil, run).DoneElsewhere()
}

// doubtRuns passes on as unclear the jobs that runs have finished in a batch. Such a job's program
// may have acted elsewhere, which a cut keeps, or written through other commands, which a cut takes back.
func (s *stopped) doubtRuns(step *follow.Step, jobs []ledger.EndedJob, note func(ledger.EndedJob)) {
	if len(jobs) == 0 {
		return
	}
	names := map[ledger.IDKey]string{}
	for _, e := range step.Ledger.Steps(nil) {
		if e.Kind.Writes() && wire.IsOnce(e.Name) {
			names[ledger.KeyOf(e.Name)] = string(e.Name)
		}
	}
	for _, job := range jobs {
		note(s.silent.stop(job, SilentJob{ID: names[job.Key], Unclear: true, Run: true}))
		if id, written := names[job.Key]; written { // or else it is only kept for another retention
			s.runs = append(s.runs, run{ending{job, step.Header.Shard, step.Header.Index}, id, step.Latest})
		}
	}
}

// doubtRunsPastAnEnd adds to jobs the runs that an archive's last cut has, though it ends earlier in
// another shard, where their programs may have written. It returns their ids.
func (s *stopped) doubtRunsPastAnEnd(b *Backup, jobs map[ledger.IDKey]ledger.EndedJob) map[ledger.IDKey]bool {
	doubted := map[ledger.IDKey]bool{}
	for _, r := range s.runs {
		if !b.Cut.AtEnd || r.batch > b.Batches[r.shard] || r.Issued != 0 && b.lapsed.Has(r.Issued) {
			continue
		}
		for shard, edge := range b.Edges {
			if shard != int(r.shard) && edge.Earliest.Before(r.time.Add(wire.ClocksAgree)) {
				job := s.silent.stop(r.EndedJob, SilentJob{ID: r.id, Unclear: true, Run: true, PastAnEnd: true})
				if later, has := jobs[r.Key]; has {
					job = merge(job, later)
				}
				jobs[r.Key], doubted[r.Key] = job, true
			}
		}
	}
	return doubted
}

// findStopped replays an archive from a backup to its end. After a gap or damage it goes on from the next saved state,
// since neither must prevent a restore to an earlier cut.
func findStopped(ctx context.Context, file *cluster.File, ledgers []*ledger.Ledger, kept *archive.Archive) (*stopped, error) {
	s := newStopped()
	for n, l := range ledgers {
		shard, next := uint16(n), l.Tip().Index
		ledgers[n] = nil // so that a later state can have its memory
		source, err := kept.Log(shard, next)
		if err != nil {
			return nil, err
		}
		for ctx.Err() == nil {
			s.replay(follow.NewReplay(ctx, file, shard, l, source), shard)
			reached, seen := l.Tip().Index, l.EndedJobs(math.MaxUint64, nil)
			if l, source, err = kept.NextState(shard, max(next, reached)); err != nil {
				s.unread = append(s.unread, err)
			}
			if l == nil {
				break
			}
			s.noteState(l, shard, reached, seen)
			next = l.Tip().Index + 1
		}
	}
	return s, context.Cause(ctx)
}

func (s *stopped) note(e ending) {
	earlier := s.endings[e.Key]
	if i := slices.IndexFunc(earlier, func(o ending) bool { return o.EndedJob == e.EndedJob }); i >= 0 {
		earlier[i].batch = e.batch // earlier rules forget an undated id, so the cut may lack it
	} else if len(earlier) > 0 || !wrote(e.EndedJob) {
		s.endings[e.Key] = append(earlier, e)
	}
}

// noteState takes from a saved state the jobs that ended after a batch. Nobody has signed it, so it can stop a job and never show it as done.
// Seen is how many ids the shard had spent by that batch.
func (s *stopped) noteState(l *ledger.Ledger, shard uint16, after, seen uint64) {
	if l.Tip().Index == after {
		return
	}
	s.unread = append(s.unread, fmt.Errorf("batches %d to %d of shard %d", after+1, l.Tip().Index, shard))
	l.EndedJobs(0, func(job ledger.EndedJob) {
		if doneElsewhere(job.Memo) {
			job.Memo = wire.Unclear
		}
		s.note(ending{job, shard, l.Tip().Index})
	})
	l.EndedJobs(seen, func(job ledger.EndedJob) {
		if job.Memo.SilentOnWrites() {
			s.note(ending{s.silent.stop(job, SilentJob{Unclear: true}), shard, l.Tip().Index})
		}
	})
}

func (s *stopped) replay(r *follow.Replay, shard uint16) {
	defer r.Close()
	for n := r.Ledger.EndedJobs(math.MaxUint64, nil); ; {
		step, err := r.Step()
		if step == nil {
			if !errors.Is(err, io.EOF) {
				s.unread = append(s.unread, err)
			}
			return
		}
		note := func(job ledger.EndedJob) { s.note(ending{job, shard, step.Header.Index}) }
		s.silent.readDecisions(step, shard)
		var silent, runs []ledger.EndedJob
		n = step.Ledger.EndedJobs(n, func(job ledger.EndedJob) {
			switch {
			case job.Memo.SilentOnWrites():
				silent = append(silent, job)
			case doneByRun(job.Memo):
				runs = append(runs, job)
			default:
				note(job)
			}
		})
		s.doubtRuns(step, runs, note)
		s.silent.judge(step.Ledger, shard, silent, note)
		eachTooOld(step, note)
	}
}

// eachTooOld passes on the jobs that a batch calls too old.
func eachTooOld(step *follow.Step, note func(ledger.EndedJob)) {
	var op wire.Op
	for _, f := range step.Result.Frames {
		_ = op.ReadEach(f.Ops, func() bool { // nonsense was never run
			for i, terms := range op.Terms {
				if terms.Issued != 0 && step.Ledger.Lapsed().Has(terms.Issued) && toldTooOld(step.Result, f.Session, op.Number) {
					note(ledger.NewEndedJob(op.Claims[i].Name, wire.Unclear, terms.Issued))
				}
			}
			return true
		})
	}
}

func toldTooOld(r *ledger.Result, session wire.SessionID, op uint64) bool {
	i, answered := slices.BinarySearchFunc(r.Parts, session, func(p ledger.Part, id wire.SessionID) int { return p.Session.Compare(id) })
	if !answered || r.Parts[i].Dropped {
		return false
	}
	unacked := r.Parts[i].Unacked
	part, err := wire.ParsePart(unacked[len(unacked)-1].Bytes())
	if err != nil {
		return false
	}
	for _, it := range part.All {
		if it.Op == op && it.Answer == wire.TooOld {
			return true
		}
	}
	return false
}

// keeps reports whether a cut before a batch keeps an id which that batch has written.
func (s *stopped) keeps(name []byte, batch uint64) bool {
	return slices.ContainsFunc(s.endings[ledger.KeyOf(name)], func(e ending) bool { return e.batch >= batch && !wrote(e.EndedJob) })
}

// merge gives one entry for two endings of an id. With different dates they are two jobs, which one entry cannot tell
// apart. It then lasts until both are too old, and gives neither the answer of the other.
func merge(a, b ledger.EndedJob) ledger.EndedJob {
	if a.Issued != b.Issued && a.Memo != b.Memo {
		a.Memo = wire.Unclear
	}
	if a.Issued != 0 && (b.Issued == 0 || b.Issued > a.Issued) {
		a.Issued = b.Issued
	}
	return a
}

// after returns one entry for each id that has a job which was stopped after a cut, and is not too old there.
func (s *stopped) after(batches []uint64, lapsed ledger.Lapsed) map[ledger.IDKey]ledger.EndedJob {
	jobs := map[ledger.IDKey]ledger.EndedJob{}
	for key, endings := range s.endings {
		for _, e := range endings {
			switch job, has := jobs[key]; {
			case e.batch <= batches[e.shard] || e.Issued != 0 && lapsed.Has(e.Issued):
			case has:
				jobs[key] = merge(job, e.EndedJob)
			case !wrote(e.EndedJob):
				jobs[key] = e.EndedJob
			}
		}
	}
	return jobs
}

// addTo gives a backup the ids that its cut lacks, or has for an earlier job. They go into its sum, so that every site must find the same.
func (s *stopped) addTo(b *Backup) error {
	jobs, ofCut, replaced := s.after(b.Batches, b.lapsed), b.Each, 0
	doubted := s.doubtRunsPastAnEnd(b, jobs)
	later := func(k *ledger.Kept) (job ledger.EndedJob, has bool) {
		if wire.IsOnce(k.Name) {
			job, has = jobs[k.EndedJob().Key]
		}
		return job, has
	}
	err := ofCut(func(k *ledger.Kept) {
		if job, has := later(k); !has {
			return
		} else if doubted[job.Key] {
			jobs[job.Key] = merge(job, k.EndedJob())
			replaced++
		} else if jobs[job.Key] = merge(k.EndedJob(), job); jobs[job.Key] == k.EndedJob() {
			delete(jobs, job.Key)
		} else {
			replaced++
		}
	})
	if err != nil || len(jobs) == 0 {
		return err
	}
	sorted := slices.SortedFunc(maps.Values(jobs), func(a, b ledger.EndedJob) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	summed := codec.Writer(nil)
	for _, job := range sorted {
		summed.Fixed(job.Key[:])
		summed.Fixed(job.Memo[:])
		codec.U64(&summed, &job.Issued)
		if silent, is := s.silent.judged[job.Key]; is {
			b.Silent = append(b.Silent, silent)
		}
	}
	slices.SortFunc(b.Silent, func(a, b SilentJob) int { return strings.Compare(a.ID, b.ID) })
	b.Sum, b.OnceIDs = sig.Digest("lockledger/2/restore-stopped", b.Sum, summed.Rest()), b.OnceIDs+len(jobs)-replaced
	b.Each = func(f func(*ledger.Kept)) error {
		for _, job := range sorted {
			f(new(job.Kept()))
		}
		return ofCut(func(k *ledger.Kept) {
			if _, has := later(k); !has {
				f(k)
			}
		})
	}
	return nil
}
