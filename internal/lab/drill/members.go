package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/change"
	"github.com/lockledger/lockledger/internal/tools/local"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// This file holds the scenarios that change the cluster file under load.

// handOverGap is the longest gap in grants that a change should cause.
const handOverGap = 500 * time.Millisecond

// replaceWitness loses a site for good. Afterwards the old site returns on its old disk, and the cluster loses as many others as it can bear.
func replaceWitness(r *run) {
	lost := r.pickWitnesses(1)[0]
	r.phase("a site is lost", witnessGap, func() {
		r.kill(lost)
		r.sleep(time.Second)
	})
	order := r.sign(local.OwnerDir, change.Plan{Replace: map[string]cluster.Node{lost.Name: r.reserve(0)}})
	r.queueThrough(func() {
		r.timedPhase("a new witness takes its place", handOverGap, refillLength, func() {
			r.handIn(order)
			r.awaitChange(local.OwnerDir, order)
		})
	})
	r.phase("the old site returns", witnessGap, func() {
		r.problem(lost.Start())
		r.sleep(time.Second)
	})
	r.needNewcomers(order)
}

// growWitnesses adds two sites, of which one crashes and the other hangs as they catch up.
func growWitnesses(r *run) {
	order := r.sign(local.OwnerDir, change.Plan{AddSites: [][]cluster.Node{{r.reserve(0)}, {r.reserve(1)}}})
	r.queueThrough(func() {
		r.timedPhase("two witnesses join", handOverGap, refillLength, func() {
			if newcomers := r.handIn(order); !r.failed() {
				r.pause(newcomers[0])
				r.sleep(500 * time.Millisecond)
				r.kill(newcomers[1])
				r.healAll()
			}
			r.awaitChange(local.OwnerDir, order)
		})
	})
	r.needNewcomers(order)
}

// changeOwner gives the cluster to a new key, which then signs a change of its own while the leader fails. The workers keep their old certificates.
func changeOwner(r *run) {
	const heir = "new-owner"
	r.problem(profiles.SaveKey(filepath.Join(r.cluster.Dir(), heir), sig.GenerateKey()))
	r.queueThrough(func() {
		order := r.sign(local.OwnerDir, change.Plan{NewOwner: filepath.Join(r.cluster.Dir(), heir)})
		r.phase("the owner's key changes", handOverGap, func() {
			r.handIn(order)
			r.awaitChange(heir, order)
			r.refuseFormerOwner()
		})
		order = r.sign(heir, change.Plan{Retention: 2 * r.cluster.File.Retention})
		r.phase("the retention changes, and the leader fails", handOverGap, func() {
			leader := r.leader()
			r.handIn(order)
			r.kill(leader)
			r.revive(leader)
			r.awaitChange(heir, order)
		})
	})
	r.comeBack()
}

// refuseFormerOwner hands in an order from the key that has been replaced.
func (r *run) refuseFormerOwner() {
	if stale := r.sign(local.OwnerDir, change.Plan{Retention: time.Minute}); stale != nil && change.Offer(r.ctx, r.operator, stale.File) == nil {
		r.problem(errors.New("an order from the former owner was taken"))
	}
}

// needNewcomers kills as many witnesses as the cluster can bear, and only old ones.
func (r *run) needNewcomers(order *change.Draft) {
	r.phase("a minority of old witnesses fails", witnessGap, func() {
		old := slices.DeleteFunc(slices.Clone(r.witnesses), func(w *node) bool { return order.Previous.ServerRole(w.Key) == 0 })
		for _, w := range old[:r.tolerated()] {
			r.kill(w)
		}
		r.sleep(time.Second)
		r.awaitService()
	})
	r.comeBack()
}

// reserve makes the nth new witness.
func (r *run) reserve(n int) cluster.Node {
	entry, err := r.cluster.Reserve(cluster.NodeName(cluster.Witness, len(r.witnesses)+n))
	r.problem(err)
	return entry
}

// sign returns the order of the owner with this directory, or nil after a problem.
func (r *run) sign(owner string, plan change.Plan) *change.Draft {
	dir := filepath.Join(r.cluster.Dir(), owner)
	key, err := profiles.LoadKey(dir)
	r.problem(err)
	present, err := profiles.Load(filepath.Join(dir, cluster.FileName))
	if r.problem(err); r.failed() {
		return nil
	}
	order, err := plan.Sign(dir, present, key)
	if err == nil {
		err = order.Keep()
	}
	if r.problem(err); err != nil {
		return nil
	}
	return order
}

// handIn submits an order, and starts the witnesses that it brings.
func (r *run) handIn(order *change.Draft) (newcomers []*node) {
	if r.failed() {
		return nil
	}
	r.within(patience, "the order was not taken", func(ctx context.Context) error { return change.HandIn(ctx, r.operator, order.File) })
	for _, entry := range change.Joining(order.File) {
		joined, err := r.cluster.Join(entry, order.File, order.Signer)
		r.problem(err)
		n := &node{Node: joined, killed: true}
		r.witnesses, newcomers = append(r.witnesses, n), append(newcomers, n)
		r.problem(r.switchboard.connect(r.nodes()))
		r.revive(n)
	}
	r.fault("hand in version %d of the cluster file", order.Version)
	return newcomers
}

// awaitChange waits until an order is in force, and tells the owner. A removed witness no longer counts as one of the drill's.
func (r *run) awaitChange(owner string, order *change.Draft) {
	r.within(2*patience, "the change did not take effect", func(ctx context.Context) error {
		var last string
		if err := change.Await(ctx, r.operator, order.File, func(m *change.Members) { last = m.Progress() }); err != nil {
			return fmt.Errorf("%s: %w", last, err)
		}
		return nil
	})
	if r.failed() {
		return
	}
	r.say("  version %d is in force", order.Version)
	r.operator = r.operator.Newest()
	r.cluster.File = r.operator.File
	r.witnesses = slices.DeleteFunc(r.witnesses, func(w *node) bool { return order.ServerRole(w.Key) == 0 })
	r.problem(ownerdir.Record(filepath.Join(r.cluster.Dir(), owner), r.cluster.File))
	r.awaitStanding(r.witnesses...)
	r.awaitService()
}
