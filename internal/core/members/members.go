// Package members takes one shard of a node from one cluster file to the next. Its Core runs a witness,
// a coordinator or a learner, each of which knows a single file, and replaces it after a hand-over.
// The replica stays in memory. Comments cite the rules of models/members/rules.md by number.
//
// A change passes through the files in this order: orders.go takes the order in, readiness.go, moves.go and shards.go decide when
// the set should stop, handovers.go takes and spreads the stop's certificate, and crossing.go starts the next core.
package members

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/coordinator"
	"github.com/lockledger/lockledger/internal/core/custody"
	"github.com/lockledger/lockledger/internal/core/learner"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Config says which node and shard a Core is. Its Member has the file that lies beside the node's key.
type Config struct {
	replica.Config
	// Vouched is the operator's word that a witness's disk is current.
	Vouched bool
	// Wrap, if set, starts each coordinator core in place of its Start. Drills use it to make one lie.
	Wrap func(*coordinator.Coordinator, core.Env) core.Core
}

// Core implements core.Core.
type Core struct {
	cfg     Config
	key     sig.PublicKey
	env     *env
	replica *replica.Replica
	// boot names this process. No disk keeps it (rule 2).
	boot wire.Run

	record record
	// file is the newest that the shard is known to have reached. The running core has the replica's.
	file *cluster.File
	// ahead is the newest file that the node has beside its key or in another shard. It may be no later than file.
	ahead *cluster.File
	// established is set once a peer has said that file's set has certified a batch.
	established bool

	// running is the core that gets the messages. Exactly one of the next three is set, and is the same core unwrapped.
	running     core.Core
	witness     *witness.Witness
	coordinator *coordinator.Coordinator
	learner     *learner.Learner
	bequest     *custody.Keeper // beside the learner of a removed witness
	lateReaders []lateReader    // likewise
	crossing    crossing
	screenBy    atomic.Pointer[cluster.File] // the replica's file, for other goroutines

	roster  *core.Roster
	met     []*cluster.File // whose nodes the roster has besides
	peers   map[sig.PublicKey]*peer
	clients map[core.Peer]wire.Hello
	callers map[core.Peer][]core.Linked // that each gateway or agent has told of
	// unnamed has the keys whose last such report was that of an agent without an agent's name. It outlasts their links.
	unnamed  []sig.PublicKey
	unheeded map[core.Peer]time.Duration // until when, for a false hand-over
	pupils   []pupil
	gossipAt time.Duration
	searchAt time.Duration
	chase    chase
	others   others
	question question
	lag      lag
}

// Load reads a node's disk. It blocks.
func Load(cfg Config) (*Core, error) {
	c := &Core{
		cfg: cfg, key: cfg.Member.Credential.Key, file: cfg.Member.File.OfSet(0), ahead: cfg.Member.File,
		peers: map[sig.PublicKey]*peer{}, clients: map[core.Peer]wire.Hello{}, unheeded: map[core.Peer]time.Duration{},
		callers: map[core.Peer][]core.Linked{},
	}
	if err := c.loadRecord(); err != nil {
		return nil, fmt.Errorf("hand-overs: %w", err)
	}
	if err := c.file.CheckRules(); err != nil {
		return nil, err
	}
	promise, _, err := witness.ReadVote(cfg.Store)
	if err != nil {
		return nil, err
	}
	if promise.Set() > c.file.Set() {
		return nil, fmt.Errorf("%w: it lacks the hand-over to version %d of the cluster file", core.ErrDamaged, promise.Set())
	}
	own := cfg.Config
	own.Member = c.member()
	switch seat := c.hasSeatIn(c.file); {
	case seat && !c.isWitness():
		if c.coordinator, err = coordinator.Load(own); err == nil {
			c.replica = c.coordinator.Replica
		}
	case seat && promise.Set() == c.file.Set():
		if c.witness, err = witness.Load(own, cfg.Vouched); err == nil {
			c.replica = c.witness.Replica
		}
	default:
		own.LeaveLog, own.KeepsNoLog = false, !c.isWitness()
		if c.isWitness() {
			own.Recorder = witness.NewChangelog(own)
		}
		if c.replica, err = replica.Load(own); err == nil {
			c.learner = learner.New(c.replica, c.stop(), c.sources)
		}
	}
	return c, err
}

// member is the node under the shard's newest file.
func (c *Core) member() *cluster.Member {
	m := *c.cfg.Member
	m.File = c.file
	return &m
}

func (c *Core) isWitness() bool { return c.cfg.Member.Credential.Role == cluster.Witness }

// lists reports whether a file has the key among the shard's witnesses, or among the coordinators.
func (c *Core) lists(f *cluster.File, key sig.PublicKey) bool {
	return f != nil && (f.Shards[c.cfg.Shard].Witness(key) >= 0 || f.Coordinator(key) >= 0)
}

// hasSeatIn reports whether the node may take part in a file's set.
// It never does so in one that came before the file beside its key (rule 9).
func (c *Core) hasSeatIn(f *cluster.File) bool {
	own := c.cfg.Member.File
	fenced := own.Set() > f.Set() && own.Includes(f)
	return c.lists(f, c.key) && !fenced
}

// Start returns the running core.
func (c *Core) Start(e core.Env) core.Core {
	c.env = &env{Env: e, forget: c.forget, sentParcel: c.copyParcel}
	c.searchAt = e.Now() + searchEvery
	c.newRoster()
	c.startCore()
	if c.isWitness() {
		return c
	}
	return screening{c}
}

// Step implements core.Core.
func (c *Core) Step() time.Duration {
	next := c.env.Now() + time.Hour
	if c.cross(); !c.crossing.leaving {
		c.askForStop()
		c.callSpare()
		next = c.running.Step()
		if c.bequest != nil {
			c.bequest.Step()
		}
		c.askNextSet()
		c.collectStop()
		c.followDismissals()
	}
	c.search()
	if c.mayCross() {
		next = 0
	}
	return min(next, c.gossip(), c.announce())
}

// Witness returns the running witness, or nil. It must be called in the core's turn.
func (c *Core) Witness() *witness.Witness { return c.witness }

// Coordinator returns the running coordinator, or nil. It must be called in the core's turn.
func (c *Core) Coordinator() *coordinator.Coordinator { return c.coordinator }

// Of returns the Core behind what its Start has returned, or nil for any other core.
func Of(running core.Core) *Core {
	if s, ok := running.(screening); ok {
		return s.Core
	}
	c, _ := running.(*Core)
	return c
}

// SaveAtExit is that of the running core.
func (c *Core) SaveAtExit() error {
	switch {
	case c.crossing.leaving:
		return nil
	case c.witness != nil:
		return c.witness.SaveAtExit()
	}
	return c.replica.SaveAtExit()
}
