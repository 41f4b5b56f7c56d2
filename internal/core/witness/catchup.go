package witness

import (
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// catchUp fetches from a peer whose log is ahead, unless the leader's own
// batches are about to get the witness there.
func (w *Witness) catchUp() {
	tip := w.Ledger.Tip()
	if b := w.round.pending[tip.Index+1]; b != nil && b.came != 0 && !b.refused && b.Header.Prev == tip.Hash && (b.checks > 0 || w.echoed(b)) ||
		w.disk.bytes >= maxUnsaved || !w.standing.listed {
		return
	}
	if tip.Index == 0 && w.now < firstNow+upFor && w.count(w.up) < len(w.peers)-1 {
		return // the peer with the newest checkpoint may have yet to dial it again
	}
	source, answering := w.Source()
	first := source.N
	if !answering {
		first++
	}
	for i := range w.peers {
		n := (first + i) % len(w.peers)
		if p := &w.peers[n]; w.up(p) && p.Tip.Rank(tip) > 0 {
			w.putOffCheckpoint()
			w.Fetch(core.Witness(n), p.Tip)
			return
		}
	}
}

// owner keeps the replica's calls out of the witness's public methods.
type owner struct{ *Witness }

// MayRewind needs a new-view batch above the tip's epoch, and promises it first (rule 8).
func (w owner) MayRewind(_ wire.Position, branch []*replica.Batch) bool {
	i := slices.IndexFunc(branch, func(b *replica.Batch) bool {
		return len(b.Parsed.ViewChanges) > 0 && b.Position.Epoch > w.Ledger.Tip().Epoch && b.Position.Epoch.Set() == w.File.Set()
	})
	if i >= 0 {
		w.promiseFor(branch[i])
	}
	return i >= 0
}

func (w *Witness) promiseFor(b *replica.Batch) {
	if b.Position.Epoch > w.promise() {
		leader := wire.Leader{Key: b.Header.Leader}
		if len(b.Parsed.ViewChanges) > 0 {
			leader = b.Parsed.ViewChanges[0].Leader
		}
		w.raise(b.Position.Epoch, leader, "a peer has stored its batches")
	}
}

// Wants lets the disk set the pace, and leaves to the round what the leader has sent.
func (w owner) Wants(from uint64) bool {
	b := w.round.pending[from]
	return w.disk.bytes < maxUnsaved && (b == nil || b.came == 0)
}

func (w owner) Rewound() {
	w.saveTruncation()
	w.rule.Undone()
	w.leases.Undone()
}

// Adopt stores a batch on a peer's word (rule 7). The replay still checks its root.
func (w owner) Adopt(b *replica.Batch) bool {
	if b.Position.Epoch.Set() != w.File.Set() || !w.inherit(b) {
		return false
	}
	w.promiseFor(b)
	w.accuser.Saw(&b.Header, b.Position)
	w.accuser.Fetched(&b.Header, b.Parsed)
	if err := w.adopt(w.fetched(b)); err != nil {
		w.env.Fail(fmt.Errorf("batch %d, which a peer has stored, does not replay here: %w", b.Position.Index, err))
		return false
	}
	return true
}

// fetched dates a peer's batch of the present epoch by its header's arrival. A batch needs f+1 witnesses' echoes but only one's header.
// So a leader could otherwise leave audits without the others' times, and escape the blame of those that have its proposal.
func (w *Witness) fetched(b *replica.Batch) *pending {
	fetched := &pending{Batch: *b}
	switch held := w.round.pending[b.Position.Index]; {
	case b.Position.Epoch != w.promise() || held == nil && !w.good():
	case held == nil:
		fetched.Seen = w.firstSeen(b.Position)
	case held.Position == b.Position:
		fetched.came, fetched.Seen = held.came, held.Seen
	default:
		w.giveHeader(fetched, &b.Header, b.Position)
	}
	return fetched
}

func (w owner) MayInstall(tip wire.Position) bool {
	// The source's gossip brings its promise, which is at least the checkpoint's epoch.
	return tip.Epoch <= w.promise() && w.disk.writing == nil && len(w.disk.queue) == 0
}

func (w owner) Installed() {
	r, tip := &w.round, w.Ledger.Tip()
	r.installs++
	w.rule.Undone()
	w.leases.Undone()
	w.disk.tip, w.disk.index = tip, tip.Index
	for index, b := range r.pending {
		if index <= tip.Index {
			delete(r.pending, index)
			r.bytes -= b.size
		}
	}
	w.mark()
}
