package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/gather"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// This file holds all that the drill asks of the nodes themselves. The answers
// steer the faults; the checker sees none of them but the convictions.

func (r *run) status(ctx context.Context, w *node, shard int) (s witness.Status, err error) {
	if w.killed || w.paused {
		return s, fmt.Errorf("%s is down", w.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	err = inspect.Ask(ctx, r.operator, shard, r.cluster.File.Shards[shard].Witness(w.Key), wire.Query{Topic: "status"}, &s)
	return s, err
}

// leader is the coordinator of the first shard's newest epoch, or else the first.
func (r *run) leader() *node { return r.leaderOf(0) }

func (r *run) leaderOf(shard int) *node {
	leader, _ := r.lead(shard)
	return leader
}

// hasFailedOver reports whether any shard has left its first epoch, or may have.
func (r *run) hasFailedOver() bool {
	for shard := range r.cluster.File.Shards {
		if _, epoch := r.lead(shard); epoch != 1 {
			return true
		}
	}
	return false
}

func (r *run) lead(shard int) (leader *node, newest wire.Epoch) {
	leader = r.coordinators[0]
	for _, w := range r.witnesses {
		s, err := r.status(r.ctx, w, shard)
		for _, c := range r.coordinators {
			if err == nil && s.Epoch >= newest && c.Name == s.Leader {
				leader, newest = c, s.Epoch
			}
		}
	}
	return leader, newest
}

// checkStanding returns nil, and counts the witness as whole again, if it is
// in good standing in every shard.
func (r *run) checkStanding(ctx context.Context, w *node) error {
	for shard := range r.cluster.File.Shards {
		s, err := r.status(ctx, w, shard)
		if err != nil {
			return err
		}
		if s.Standing != wire.Good.String() {
			return fmt.Errorf("in shard %d its status is %+v", shard, s)
		}
	}
	w.damaged = false
	return nil
}

func (r *run) awaitStanding(witnesses ...*node) {
	for _, w := range witnesses {
		r.await(w, "was not in good standing", r.checkStanding)
	}
}

// closeEnough is how many batches a node may lack, and still count as having caught up.
const closeEnough = 32

// isBehind reports whether a witness has yet to catch up with another in some shard, or does not say.
func (r *run) isBehind(w, other *node) bool {
	for shard := range r.cluster.File.Shards {
		ahead, _ := r.status(r.ctx, other, shard)
		if s, err := r.status(r.ctx, w, shard); err != nil || s.Batch+closeEnough < ahead.Batch {
			return true
		}
	}
	return false
}

// checkFollowing returns nil if the coordinator is close to every shard's last batch.
func (r *run) checkFollowing(ctx context.Context, c *node) error {
	for _, shard := range inspect.Status(ctx, r.operator).Shards {
		for _, seen := range shard.Coordinators {
			if seen.Name == c.Name && (seen.State == inspect.Unreachable || seen.Lag > closeEnough) {
				return fmt.Errorf("in shard %d its status is %+v", shard.Number, seen)
			}
		}
	}
	return nil
}

// checkPlace returns nil if the coordinator leads, stands by or rests in each shard as it does when all is well.
func (r *run) checkPlace(ctx context.Context, c *node) error {
	file, me := r.cluster.File, slices.Index(r.coordinators, c)
	for n, shard := range inspect.Status(ctx, r.operator).Shards {
		place := slices.Index(file.Succession(uint16(n)), me)
		if !slices.ContainsFunc(shard.Coordinators, func(seen inspect.Coordinator) bool {
			return seen.Name == c.Name && seen.MayLead() && (shard.Leader == c.Name) == (place == 0) && (seen.State == "spare") == (place >= file.Followers())
		}) {
			return fmt.Errorf("shard %d has %+v", n, shard.Coordinators)
		}
	}
	return nil
}

// await polls a node until check passes, or the node ends.
func (r *run) await(n *node, problem string, check func(context.Context, *node) error) {
	r.within(2*patience, n.Name+" "+problem, func(ctx context.Context) error {
		var last error
		for {
			err := check(ctx, n)
			if err == nil || n.PID() == 0 {
				return err
			} else if ctx.Err() != nil {
				return cmp.Or(last, err)
			}
			last = err
			time.Sleep(50 * time.Millisecond)
		}
	})
}

// countDamaged errs on the high side: a witness that cannot be asked stays damaged.
func (r *run) countDamaged() (damaged int) {
	for _, w := range r.witnesses {
		if w.damaged && r.checkStanding(r.ctx, w) != nil {
			damaged++
		}
	}
	return damaged
}

// waiters is the length of a record's queue, or 0 if the witnesses do not say.
func (r *run) waiters(name string) int {
	locks, err := inspect.Lock(r.ctx, r.operator, name)
	if err != nil || len(locks.Records) == 0 {
		return 0
	}
	return locks.Records[0].Waiters
}

func (r *run) removeMarkers(n *node) {
	r.problem(store.RemoveMarkers(r.cluster.File.ID.String() + "/" + n.Key.String()))
}

// accusations lists the proofs against coordinators other than the cheats, and counts the findings
// and reports, which convict nobody.
func accusations(ctx context.Context, profile string, cheats []string) (proofs []string, lesser int, err error) {
	member, err := profiles.LoadMember(profile)
	if err != nil {
		return nil, 0, err
	}
	held, err := gather.All(ctx, member)
	if err != nil {
		return nil, 0, fmt.Errorf("listing the evidence: %w", err)
	}
	for _, v := range held.Verdicts {
		if v.Kind == evidence.KindProof && !slices.Contains(cheats, v.Coordinator) {
			proofs = append(proofs, v.Summary)
		}
	}
	return proofs, len(held.Verdicts) - len(proofs), nil
}
