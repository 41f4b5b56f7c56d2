// Package replica keeps one node's copy of a shard's ledger: it loads it,
// checkpoints it, and catches it up from witnesses. Witnesses and coordinators
// share it, and differ only in what their Owner allows.
package replica

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Config says which copy a replica is.
type Config struct {
	Member *cluster.Member
	Shard  uint16
	Store  core.Store
	// CheckpointAfter is the least log, in bytes, between two checkpoints or supplements. Zero means DefaultCheckpointAfter.
	// One that is being written may keep four times as much in memory, if the Budget has that.
	CheckpointAfter int64
	// LogPerReply is the usual size of a witness's answer to a Fetch. Zero means 512 KiB.
	LogPerReply int
	// LeaveLog lets Load leave a long log to ReplayRest.
	LeaveLog bool
	// KeepsNoLog is for an owner that has promised nobody its ledger, which may so be dropped when a refill's first chunk comes.
	KeepsNoLog bool
	// Probe is the ledger's, and zero but in tests.
	Probe ledger.Probe
	// Recorder is told what the ledger's certified batches have changed, and may be nil.
	Recorder Recorder
	// Budget is the node's. Zero means core.Ample.
	Budget core.Budget
	// Gauge is told the ledger's footprint in the core's turn, and must not block. Nil means that there is no limit.
	Gauge func(footprint int64) core.Fill
}

// Recorder is a ledger's, whose work may fall behind.
type Recorder interface {
	ledger.Recorder
	Congested() bool
}

// Batch is a batch with its body parsed.
type Batch struct {
	wire.Logged
	Position wire.Position
	Parsed   *wire.Body
}

func (b *Batch) follows(p wire.Position) bool {
	return b.Header.Prev == p.Hash && b.Header.Index == p.Index+1
}

// Parse reads a batch from a witness's log, which has checked it.
func Parse(file *cluster.File, logged []byte) (*Batch, error) {
	b := &Batch{Parsed: new(wire.Body)}
	if err := codec.Decode(logged, &b.Logged); err != nil {
		return nil, err
	}
	b.Position = b.Header.Position(file.ID)
	return b, codec.Decode(b.Body, b.Parsed)
}

// Owner is the core that a Replica serves.
type Owner interface {
	// Wants reports whether the log from an index on is needed, and has room.
	Wants(from uint64) bool
	// MayRewind reports whether the batches after parent may be undone to make
	// way for branch. If not, it is asked again as the branch grows.
	MayRewind(parent wire.Position, branch []*Batch) bool
	// Rewound says that the tip has moved back.
	Rewound()
	// Adopt applies a child of the tip that a witness has stored.
	Adopt(b *Batch) bool
	// MayInstall reports whether a peer's checkpoint may replace the log now.
	// From a yes until Installed, the owner must apply nothing.
	MayInstall(tip wire.Position) bool
	Installed()
	// MaySave reports whether to begin a checkpoint, when the log since the last is so many times as long as needs one.
	MaySave(times int64) bool
	// MaySupplement reports whether to begin a supplement.
	MaySupplement() bool
	// Commit returns how to commit this node's own checkpoint or supplement of a certified
	// batch, or nil if it must wait.
	Commit(w core.StateWriter, index uint64) func() error
}

// Replica is a ledger and the work that keeps it current and saved.
type Replica struct {
	Config
	Ledger *ledger.Ledger
	File   *cluster.File
	// TookBack is why Load cut off the log's last batch, if it did.
	TookBack error
	// Wrote, if set, is called whenever the node's own checkpoint has grown or ended.
	Wrote func()

	env          core.Env
	waiting      []func() // for the ledger
	owner        Owner
	shared       uint64 // a batch of the ledger at which a witness has a checkpoint
	fetch        fetch
	refill       *refill
	liveSnapshot *liveSnapshot

	backlog // since the last saves began
	growth  growth
	room    room
	retryAt time.Duration // of a checkpoint that did not fit the disk
	// At most one of these has not been abandoned.
	saving, supplementing *save
	lastSupplement        int64 // its size

	unreplayed   *wire.Position // the end of the log, while it is loading
	unloadable   error          // why Load dropped the supplements, until that is logged
	refillFailed bool           // the last one lost its source
	timesCopy    bool           // see askFresh
}

// Attach gives the replica its place in a running core. It returns an Env for
// that core, which calls the done functions of Go only while the ledger is idle.
func (r *Replica) Attach(env core.Env, owner Owner) core.Env {
	r.env, r.owner = patient{env, r}, owner
	if r.unloadable != nil {
		env.Log().Error("dropped supplements that do not load, and started from the checkpoint alone", "err", r.unloadable)
		r.unloadable = nil
	}
	return r.env
}

// use makes l the replica's ledger.
func (r *Replica) use(l *ledger.Ledger) {
	r.Ledger, l.Probe = l, r.Probe
	r.growth.seen, r.growth.added = l.Footprint(), 0
	l.RecordChanges(r.Recorder)
	l.LendToParts()
}

// Forget drops all that the replica knows by a peer's number, for when those change. A refill
// ends in the next steps, unless it is being installed. The ledger must be idle.
func (r *Replica) Forget() {
	r.fetch, r.refillFailed, r.Wrote = fetch{}, false, nil
	r.endLiveSnapshot()
	if f := r.refill; f != nil {
		f.streams, f.newer, f.forgotten = nil, nil, true
	}
}

// Replay applies a child of the tip that a witness has stored.
func (r *Replica) Replay(b *Batch) (*ledger.Result, error) {
	result, err := r.Ledger.Replay(&b.Header, b.Parsed)
	if err == nil {
		r.Grew(wire.Size(&b.Batch))
	}
	return result, err
}

// Grew counts a batch of so many bytes towards the next checkpoint.
func (r *Replica) Grew(bytes int) {
	r.addLog(backlog{int64(bytes), int64(bytes)})
	r.growth.add(bytes)
}

// Rewind undoes the batches after p. It is false if p is not in reach.
func (r *Replica) Rewind(p wire.Position) bool {
	if !r.Ledger.Has(p) || p.Index < r.Ledger.Fixed() {
		return false
	}
	if r.Ledger.Tip() != p {
		for r.Ledger.Tip() != p {
			r.Ledger.Undo()
		}
		r.shared = min(r.shared, p.Index)
		r.owner.Rewound()
	}
	return true
}

// Receive takes the answers to the replica's own requests, and ignores the rest.
func (r *Replica) Receive(from core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Fetched:
		r.fetched(from, m)
	case *wire.Chunk:
		r.refilled(from, m)
	}
}

// Step moves checkpoints on, the node's own or one from a peer. It may leave the ledger of an owner that keeps a log busy.
func (r *Replica) Step() {
	if r.refill != nil {
		r.stepRefill()
	}
	if r.Ledger.Busy() {
		return
	}
	r.stepLiveSnapshot()
	r.stepCheckpoint()
}

// DefaultCheckpointAfter is that of a real node.
const DefaultCheckpointAfter = 32 << 20
