// Package learner is the core of a node that has no vote in its shard's present set: a newcomer, a member that
// has yet to reach the last stop, or a node that was removed. It copies the log and serves it, and signs no batch.
package learner

import (
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/core/changelog"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/serve"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A learner looks this often for requests that have gone unanswered.
const stepEvery = 20 * time.Millisecond

// Source is a witness whose log may be copied.
type Source struct {
	core.Peer
	Tip wire.Position
}

// Learner implements core.Core.
type Learner struct {
	*replica.Replica
	env     core.Env
	stop    wire.Position
	sources func() []Source
	server  *serve.Server
	changes *changelog.Server // its Log is nil on a coordinator
	disk    disk
}

// New makes a learner of a replica. Stop is where the set of the replica's file begins, or zero for the first set.
func New(r *replica.Replica, stop wire.Position, sources func() []Source) *Learner {
	return &Learner{Replica: r, stop: stop, sources: sources, disk: disk{index: r.Ledger.Tip().Index}}
}

// Start returns the running core.
func (l *Learner) Start(env core.Env) core.Core {
	l.env = l.Attach(env, owner{l})
	l.server = serve.New(serve.Config{Member: l.Member, Shard: l.Shard, Store: l.Store, LogPerReply: l.LogPerReply, Retry: l.Lend}, view{l}, l.env)
	changes, _ := l.Recorder.(*changelog.Log)
	if l.changes = (&changelog.Server{Log: changes}); changes != nil {
		l.changes.Attach(view{l}, l.env, func(wire.Message) {})
	}
	l.cutBack()
	return l
}

// cutBack ends the log at the stop, if it has more batches of the earlier set.
func (l *Learner) cutBack() {
	if !l.inSet(l.Ledger.Tip()) {
		l.Rewind(l.stop)
	}
}

// inSet reports whether a log that ends at tip has the stop, and nothing of an earlier set above that.
func (l *Learner) inSet(tip wire.Position) bool {
	return tip == l.stop || tip.Epoch.Set() == l.File.Set()
}

// Arrived reports whether the log is one with which a member may join the set.
func (l *Learner) Arrived() bool { return l.inSet(l.Ledger.Tip()) }

// Receive implements core.Core.
func (l *Learner) Receive(from core.Peer, m wire.Message) {
	switch _, hasReader := m.(*wire.FetchChanges); {
	case from.Role != cluster.Witness:
	case hasReader && l.changes.Log != nil:
		l.WhenIdle(func() { l.Lend(from, m) })
	default:
		l.WhenIdle(func() { l.Replica.Receive(from, m) })
	}
}

// Has reports whether a client asks for batches, or their times or changes, from before the end of a witness's log.
func (l *Learner) Has(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Fetch:
		return m.From != 0 && m.From <= l.disk.index
	case *wire.FetchTimes:
		return m.From <= l.disk.index
	case *wire.FetchChanges:
		return m.Kind != wire.NoPage && m.After.Batch < l.changes.Certified()
	}
	return false
}

// Lend answers a request for what is on the disk.
func (l *Learner) Lend(to core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Fetch:
		l.server.Batches(to, m)
	case *wire.FetchChunk:
		l.server.Chunk(to, m)
	case *wire.FetchTimes:
		l.server.Times(to, m)
	case *wire.FetchChanges:
		l.changes.Receive(to, m)
	}
}

// Disconnected implements core.Core.
func (l *Learner) Disconnected(core.Peer) {}

// Step implements core.Core.
func (l *Learner) Step() time.Duration {
	if !l.Ledger.Busy() {
		l.follow()
		l.Replica.Step()
	}
	l.flush()
	if l.changes.Log != nil {
		l.changes.Step()
	}
	return l.env.Now() + stepEvery
}

// Retire saves what is left, for a learner that takes no more steps.
func (l *Learner) Retire() { l.flush() }

// follow stays with one source for as long as that answers and has more.
func (l *Learner) follow() {
	ahead := slices.DeleteFunc(l.sources(), func(s Source) bool {
		// A log that lacks the stop can outrank one that ends there.
		return !l.inSet(s.Tip) || l.Arrived() && s.Tip.Rank(l.Ledger.Tip()) <= 0
	})
	if len(ahead) == 0 {
		return
	}
	last, answering := l.Source()
	next := slices.IndexFunc(ahead, func(s Source) bool { return s.N > last.N || s.N == last.N && answering })
	l.Fetch(ahead[max(next, 0)].Peer, ahead[max(next, 0)].Tip)
}

// belongs reports whether a batch can be part of the log, by the hand-overs that the node has.
func (l *Learner) belongs(p wire.Position) bool {
	return p.Index <= l.stop.Index || p.Epoch.Set() == l.File.Set()
}

// owner keeps the replica's calls out of the learner's public methods.
type owner struct{ *Learner }

func (l owner) Wants(uint64) bool { return l.disk.bytes < maxUnsaved }

func (l owner) MayRewind(parent wire.Position, branch []*replica.Batch) bool {
	return l.belongs(branch[0].Position) && (!l.Arrived() || parent.Index >= l.stop.Index)
}

func (l owner) Rewound() { l.save(core.Change{Truncate: true, Index: l.Ledger.Tip().Index}) }

func (l owner) Adopt(b *replica.Batch) bool {
	if !l.belongs(b.Position) || l.disk.bytes >= 2*maxUnsaved {
		return false
	}
	if _, err := l.Replay(b); err != nil {
		l.env.Fail(fmt.Errorf("batch %d, which a witness has stored, does not replay here: %w", b.Position.Index, err))
		return false
	}
	l.save(core.Change{Batch: codec.Append(make([]byte, 0, wire.Size(&b.Batch)), &b.Logged), Index: b.Position.Index})
	return true
}

func (l owner) MayInstall(tip wire.Position) bool { return l.belongs(tip) && l.disk.idle() }
func (l owner) Installed()                        { l.disk.index = l.Ledger.Tip().Index }

// MaySave puts checkpoints off for as long as it can, since a learner should catch up first.
func (l owner) MaySave(times int64) bool { return times >= replica.Overdue }

func (l owner) MaySupplement() bool { return false }

func (l owner) Commit(w core.StateWriter, index uint64) func() error {
	switch {
	case l.KeepsNoLog:
		return w.Install
	case l.disk.index < index:
		return nil
	}
	return l.changes.Before(w.Commit, index)
}

// view is the learner as its server sees it.
type view struct{ *Learner }

func (v view) Now() time.Duration { return v.env.Now() }
func (v view) Run() wire.Run      { return 0 }
func (v view) Good() bool         { return false }
func (v view) Today() int64       { return v.env.Wall() }
func (v view) Tip() wire.Position { return v.Ledger.Tip() }
func (v view) Worked() uint64     { return v.Ledger.Tip().Index }
func (v view) Lags() bool         { return true }
func (v view) Stopped() bool      { return true }

func (v view) Curtailed(p core.Peer) bool { return access.Curtailed(v.Ledger, p) }

func (v view) Saved() serve.Saved {
	return serve.Saved{Index: v.disk.index, Truncations: v.disk.truncations}
}
