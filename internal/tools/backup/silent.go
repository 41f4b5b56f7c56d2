package backup

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// Up to 0.5.0, a job under held locks saved the same memo whether or not it wrote a record. This file finds that out from the log.

// SilentJob is such a job or that of a `run`, which a restore keeps stopped.
type SilentJob struct {
	ID string // with its prefix, or empty if only a saved state shows it
	// Unclear says that it may have written a record. Otherwise it wrote none, though it may have deleted one that had no value.
	Unclear bool
	Run     bool // a `run` has done it, so any writes were made by other commands
	// PastAnEnd says that the cut has that run's ending, but ends earlier in another shard.
	PastAnEnd bool
}

type silentJobs struct {
	// decided says whether a transfer writes a record in any shard, for each of its parts that writes only such ids.
	// Homes are in lower shards than their pins, so they are read first.
	decided map[wire.Ref]bool
	judged  map[ledger.IDKey]SilentJob
}

// onlySilentIDs goes by the values, since a write does not name its record. Taking a record for an id could only keep a job stopped.
func onlySilentIDs(writes []wire.Write) bool {
	return !slices.ContainsFunc(writes, func(w wire.Write) bool { return !wire.ReadMemo(w.Value).SilentOnWrites() })
}

// readDecisions notes the transfers across shards that a batch decides.
func (s *silentJobs) readDecisions(step *follow.Step, shard uint16) {
	if int(shard) == len(step.File.Shards)-1 {
		return
	}
	var op wire.Op
	for _, f := range step.Result.Frames {
		_ = op.ReadEach(f.Ops, func() bool { // nonsense was never run
			if op.Verb == wire.Decide {
				s.readDecision(append(slices.Clip(op.Across.Legs), wire.Leg{Pin: wire.Ref{Shard: shard, Session: f.Session, Op: op.Number}, Writes: op.Writes}))
			}
			return true
		})
	}
}

func (s *silentJobs) readDecision(parts wire.Legs) {
	writes := slices.ContainsFunc(parts, func(p wire.Leg) bool { return !onlySilentIDs(p.Writes) })
	for _, p := range parts {
		// A decision may have been refused. If two differ, the one that keeps the job stopped counts.
		if before, again := s.decided[p.Pin]; len(p.Writes) > 0 && onlySilentIDs(p.Writes) {
			s.decided[p.Pin] = writes && (before || !again)
		}
	}
}

// judge passes on the silent jobs of a ledger's last batch, each with a memo that says whether a restore can take it back.
func (s *silentJobs) judge(l *ledger.Ledger, shard uint16, jobs []ledger.EndedJob, note func(ledger.EndedJob)) {
	if len(jobs) == 0 {
		return
	}
	request := func(e *ledger.Step) wire.Ref { return wire.Ref{Shard: shard, Session: e.Session, Op: e.Op} }
	ids, wroteHere := map[ledger.IDKey]ledger.Step{}, map[wire.Ref]bool{}
	for _, e := range l.Steps(nil) {
		if e.Kind.Writes() && wire.IsOnce(e.Name) {
			ids[ledger.KeyOf(e.Name)] = e
		} else if e.Kind.Writes() {
			wroteHere[request(&e)] = true
		}
	}
	for _, job := range jobs {
		// An id with no step is only kept for another retention.
		if e, written := ids[job.Key]; written && !wroteHere[request(&e)] {
			if writes, read := s.decided[request(&e)]; !writes {
				job = s.stop(job, SilentJob{ID: string(e.Name), Unclear: e.Pin && !read})
			}
		}
		note(job)
	}
}

func (s *silentJobs) stop(job ledger.EndedJob, as SilentJob) ledger.EndedJob {
	if job.Memo = job.Memo.DoneElsewhere(); as.Unclear {
		job.Memo = wire.Unclear
	}
	if as.ID != "" || s.judged[job.Key].ID == "" {
		s.judged[job.Key] = as
	}
	return job
}
