package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// EarlySeeds can be added to the first seed of any kind of run. Some of its workers then commit on
// receipts, while leaders lie in those, or fail between a receipt and its certificate.
const EarlySeeds = FullSeeds / 16

func (r *run) commitsEarly() bool { return r.Seed%(2*EarlySeeds) >= EarlySeeds }

// startEarly aims faults at receipts.
func (r *run) startEarly() {
	if !r.commitsEarly() {
		return
	}
	if r.oneIn(3) {
		r.After(r.between(100*time.Millisecond, faultsFor/2), func() {
			if !r.faults.healed {
				r.lieWith([]*liar.Cheat{liar.FalseReceipt})
			}
		})
	}
	r.Tap(func(p *Packet) {
		if !Is[*wire.Receipt](p) || !r.oneIn(40) {
			return
		}
		r.After(r.between(time.Microsecond, 4*r.Latency), func() {
			if leader := r.Leader(p.Shard); leader != nil && !r.faults.healed {
				r.down(leader, (*Node).Kill)
			}
		})
		r.After(5*r.Latency, r.Drop(From(r.Coordinators...), IsBatch).Remove)
	})
}

// workEarly runs one worker's Updates, one after the other. Some are delivered twice under one id.
func (r *run) workEarly(c *Client) {
	r.next(c, func() {
		locks, first := r.lockSome(0, r.rng.Perm(r.load.records + 1)[:pick(r, 1, 2, 2, 3)], false), r.now
		id := pick(r, 0, 0, uint64(len(r.load.jobs)+1))
		r.update(c, slices.Clone(locks), id, func() { r.workEarly(c) })
		r.After(r.between(time.Millisecond/4, time.Second), func() {
			if id != 0 && !r.load.stopped && r.now-first < r.File.Retention {
				r.update(pick(r, r.load.clients...), locks, id, func() {})
			}
		})
	})
}

func (r *run) update(c *Client, locks []history.Lock, id uint64, then func()) {
	claims := claimsOf(locks)
	if id != 0 {
		claims = slices.Insert(claims, 0, Exclusive(r.onceBeside(locks[0], id).Name))
	}
	var j *job
	ids, fails := wire.IDs(claims), r.oneIn(6)
	u := c.Update(func(records []session.Record) []wire.Write {
		for i := range locks {
			r.read(&j.Locks[i], &records[ids+i])
			j.Locks[i].Token = 0 // a failover may give the same values under another
		}
		if !fails {
			j.writes = r.moveMoney(j, ids)
		}
		if j.Ending = r.now; len(j.writes) > 0 {
			j.End = history.CommitUnknown // if the client dies
		}
		return j.writes
	}, claims...)
	u.Takes = pick(r, 0, 0, r.between(time.Microsecond, 300*time.Millisecond))
	j = r.enter(u.Call, locks, then)
	j.Once, j.OneRound = id, true
	j.Changed = func() {
		if u.Ended {
			r.updated(j, u, ids)
		}
	}
	if r.oneIn(8) {
		r.After(r.between(time.Millisecond/4, time.Second), func() { u.GiveUp(context.Canceled) })
	}
}

func (r *run) updated(j *job, u *Update, ids int) {
	if j.End == history.CommitUnknown && !errors.Is(j.Err, session.ErrUnknownOutcome) {
		j.End = history.CommitFailed
	}
	switch {
	case j.Err == nil:
		used := slices.Clone(j.Locks)
		r.found(j, ids)
		if j.Ending == 0 || !slices.EqualFunc(used, j.Locks, func(a, b history.Lock) bool { return a.Version == b.Version && a.Read == b.Read }) {
			r.Failf("P5: %v has succeeded on %+v, and was granted %+v", &j.Job, used, j.Locks)
		}
		if j.OneRound, j.End = false, history.Released; len(j.writes) > 0 {
			j.End = history.Committed
		}
		if u.Guessed && !u.Stale {
			r.counts["early commits"]++
		}
	case j.Once != 0 && errors.Is(j.Err, session.ErrAlreadyCommitted):
		j.Answer = history.AlreadyCommitted
	case errors.Is(j.Err, context.Canceled):
	case j.Once != 0 && r.fills && errors.Is(j.Err, session.ErrFull):
	case !r.truthful(j, j.Ending != 0):
		r.Failf("%v ended with %v", &j.Job, j.Err)
	}
	if u.Stale {
		r.counts["stale commits"]++
	}
	r.leave(j)
}
