package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	rules "github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has the workers that mix Get and Apply with held locks.

// The sums come after the other records.
const firstSum, sums = 100, 4

// workInOneRound runs one such worker's jobs, one after the other.
func (r *run) workInOneRound(c *Client) {
	r.next(c, func() {
		again := func() { r.workInOneRound(c) }
		switch n := r.rng.IntN(12); {
		case n < 1:
			r.get(c, readOnly(r.someLocks()), again)
		case n < 3:
			locks := r.someSums(sums, r.across != nil)
			r.get(c, readOnly(locks), again).AllSums = len(locks) == sums
		case n < 5:
			r.begin(c, wire.Acquire, r.someSums(pick(r, 1, 2, 3), r.across != nil), again)
		case n < 7:
			r.flicker(c, again)
		case n < 10:
			r.apply(c, r.someTransfer(false), 0, again)
		default:
			r.applyTwice(c, r.someTransfer(false), r.apply, again)
		}
	})
}

func readOnly(locks []history.Lock) []history.Lock {
	for i := range locks {
		locks[i].Exclusive = false
	}
	return locks
}

func (r *run) someSums(n int, across bool) []history.Lock {
	locks := r.lockSome(firstSum, r.rng.Perm(sums)[:n], across)
	for i := range locks {
		locks[i].Sum = true
	}
	return locks
}

// someTransfer has one sum pay each of the others, often more than it may.
func (r *run) someTransfer(across bool) []history.Lock {
	locks := r.someSums(pick(r, 2, 2, 3), across)
	payer := pick(r, &locks[0], &locks[len(locks)-1])
	for i := range locks {
		l, amount := &locks[i], 1+r.rng.Int64N(-history.Floor)
		l.Exclusive, l.Writes, l.Floored = true, true, l == payer
		l.Amount += amount
		payer.Amount -= amount
	}
	return locks
}

// applyTwice sends a transfer twice under one id, the second time within the retention.
func (r *run) applyTwice(c *Client, locks []history.Lock, apply func(*Client, []history.Lock, uint64, func()), then func()) {
	id, first := uint64(len(r.load.jobs)+1), r.now
	apply(c, slices.Clone(locks), id, then)
	r.After(r.between(time.Millisecond/4, time.Second), func() {
		if !r.load.stopped && r.now-first < r.File.Retention {
			apply(pick(r, r.load.clients...), locks, id, func() {})
		}
	})
}

func (r *run) get(c *Client, locks []history.Lock, then func()) *job {
	var names []string
	for _, l := range locks {
		names = append(names, recordName(l.Record))
	}
	j := r.inOneRound(c.Get(names...), locks, then)
	j.Changed = func() {
		if j.Answer != history.Granted && (j.Granted || j.Call.Ended && j.Err == nil) {
			r.found(j, 0)
			r.counts["gets"]++
			r.later(j, 0, j.release) // across shards
		}
		if j.Call.Ended {
			r.endedInOneRound(j)
		}
	}
	return j
}

func addsOf(locks []history.Lock) (changes []Change) {
	for _, l := range locks {
		floor := int64(math.MinInt64)
		if l.Floored {
			floor = history.SumOf(history.Floor, 0)
		}
		changes = append(changes, Add(recordName(l.Record), history.SumOf(l.Amount, 1), floor))
	}
	return changes
}

func (r *run) apply(c *Client, locks []history.Lock, id uint64, then func()) {
	var ids []Change
	if id != 0 {
		ids = append(ids, r.onceBeside(locks[0], id))
	}
	j := r.inOneRound(c.Apply(append(ids, addsOf(locks)...)...), locks, then)
	j.Once, j.End = id, history.CommitUnknown // if the client dies
	j.Changed = func() { r.applied(j, len(ids), "apply") }
}

// applied enters the end of an Apply that has so many ids.
func (r *run) applied(j *job, ids int, counted string) {
	if !errors.Is(j.Err, session.ErrUnknownOutcome) {
		j.End = history.CommitFailed
	}
	switch verdict := j.Request.Job.Verdict; {
	case ids > 0 && errors.Is(j.Err, session.ErrCondition):
		j.Answer = history.StillUnmet
	case ids > 0 && errors.Is(j.Err, session.ErrAlreadyCommitted):
		j.Answer = history.AlreadyCommitted
	case j.Follows != 0 && errors.Is(j.Err, session.ErrBusy):
		j.Answer = history.Busy
		r.counts["out of turn"]++
	case j.Err != nil:
	case verdict == rules.Done:
		r.found(j, ids)
		j.End = history.Committed
	case verdict == rules.BelowFloor:
		r.found(j, ids)
		j.Answer = history.Unmet
	case verdict == rules.Spent && errors.Is(session.Repeated(j.Request.Op.Claims[0], j.record(0), j.Request.Job.Plan.Memo), session.ErrCondition):
		j.Answer = history.StillUnmet
	case verdict == rules.Spent:
		j.Answer = history.AlreadyCommitted
	default:
		r.Failf("%v has the verdict %d", &j.Job, verdict)
	}
	r.counts[counted+": "+j.End.String()]++
	r.endedInOneRound(j)
}

// onceBeside spends an id whose name is in the shard of a record.
func (r *run) onceBeside(l history.Lock, id uint64) Change {
	for n := 0; ; n++ {
		if once := Once(fmt.Sprint(id, "/", n)); r.File.ShardOf([]byte(once.Name)) == r.File.ShardOf([]byte(recordName(l.Record))) {
			return once
		}
	}
}

// inOneRound enters a call in the history, and may give up on it.
func (r *run) inOneRound(call *Call, locks []history.Lock, then func()) *job {
	j := r.enter(call, locks, then)
	j.OneRound, j.Ending = true, r.now
	if r.oneIn(8) && j.span == nil {
		r.later(j, r.between(time.Millisecond/4, time.Second), func() { j.client.Session(j.shard).Withdraw(&j.Request, context.Canceled) })
	}
	return j
}

func (r *run) endedInOneRound(j *job) {
	// Minutes can pass while an Apply waits, and then it is refused.
	late := j.Request.Job != nil && errors.Is(j.Err, session.ErrUnavailable)
	told := j.Answer == history.AlreadyCommitted || j.Answer == history.StillUnmet || j.Answer == history.Busy // the history checks those
	if j.Err != nil && !late && !told && !errors.Is(j.Err, context.Canceled) && !r.truthful(j, j.Request.Job != nil) {
		r.Failf("%v ended with %v", &j.Job, j.Err)
	}
	r.leave(j)
}

// leave ends a job that has held nothing in its worker's hands, and lets the worker go on.
func (r *run) leave(j *job) {
	r.load.open = slices.DeleteFunc(r.load.open, func(other *job) bool { return other == j })
	j.Job.Ended = r.now
	if j.Answered == 0 {
		j.Answered = r.now
	}
	j.then()
}

// flickering is what is known of one record that is put and deleted, which a history cannot follow.
type flickering struct {
	values map[uint64]string // by version; empty for none
	made   map[uint64]bool
	latest uint64
}

// flicker puts or deletes the record, at times only if it has not changed since the last answer.
func (r *run) flicker(c *Client, then func()) {
	f, value := &r.load.flickering, pick(r, "", fmt.Sprint(len(r.load.jobs)))
	change := wire.Change{Action: wire.Put, Value: []byte(value), IfVersion: r.oneIn(2), Version: f.latest}
	if value == "" {
		change.Action, change.Value = wire.Delete, nil
	}
	j := r.inOneRound(c.Apply(Change{"flickers", change}), nil, then)
	holds := func(version uint64, value string) {
		if known, ok := f.values[version]; ok && known != value {
			r.Failf("%v: version %d has been both %q and %q", &j.Job, version, known, value)
		}
		f.values[version], f.latest = value, max(f.latest, version)
	}
	j.Changed = func() {
		defer r.endedInOneRound(j)
		if j.Err != nil {
			return
		}
		found := j.record(0)
		holds(found.Version, string(found.Value))
		done := j.Request.Job.Verdict == rules.Done
		next := found.NextVersion()
		if found.Version == 0 && next > 1 {
			r.counts["forgotten deletions"]++
			holds(next-1, "") // no other record is deleted, so the floor is its own last version
		}
		if next <= change.Version || found.State().HasValue != (len(found.Value) > 0) || done != (!change.IfVersion || found.Version == change.Version) {
			r.Failf("%v found %+v, and has the verdict %d for %+v", &j.Job, found.State(), j.Request.Job.Verdict, change)
		}
		if !done || value == "" && !found.State().HasValue {
			return
		}
		holds(next, value)
		if f.made[next] {
			r.Failf("%v made version %d again", &j.Job, next)
		}
		f.made[next] = true
		if value == "" {
			r.counts["deletes"]++
		}
	}
}
