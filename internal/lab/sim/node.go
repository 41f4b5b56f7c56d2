package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/coordinator"
	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/host/store/memfs"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Node is one machine and the process on it, which has a core for each shard.
type Node struct {
	Name   string
	Member *cluster.Member
	// Index is the node's place among the witnesses, coordinators or clients.
	Index int
	// Addresses are those at which a server can be dialled.
	Addresses []string
	// Load, if set, makes the node's cores at each Start, in place of the honest
	// ones. The checks then hold the node to nothing.
	Load func(replica.Config) (func(core.Env) core.Core, error)
	// Markers is the machine's memory that outlives the process, by shard.
	Markers [][]byte
	// Machine, if set, is the name under which the disk notes where its marker is.
	Machine string
	// Slow is the longest that work beside the core takes on top of Config.Work.
	Slow time.Duration
	// Applying is added to the time of each batch in its ledgers.
	Applying time.Duration
	// Late is how late its host says that it wakes it. That itself delays nothing.
	Late time.Duration
	// Bandwidth, unless it is 0, is the bytes a second that each link to the node carries.
	Bandwidth int
	// Line, if set, is one queue for all that is sent to the nodes that share it.
	Line *Line
	// AsideFailsAt, unless it is 0, cuts the power at that step of the next setting aside of a damaged disk.
	AsideFailsAt int
	// Capacity, unless it is 0, is the footprint that a witness has room for in each shard.
	Capacity int64
	// SmallDisk makes that a limit of its disk, and not of its memory.
	SmallDisk bool
	// Allowance, unless it is 0, is the memory that a witness has beside that.
	Allowance int64
	// SaveRate, unless it is 0, is the bytes a second that its disk takes of checkpoints.
	SaveRate int
	// Failure is why the process last stopped by itself, or did not start.
	Failure error

	w      *World
	id     int
	disks  []*memfs.Disk
	loops  []*loop // nil while the process is down
	clock  clock
	paused bool
	nap    nap
	frozen []func() // what fell due during the pause
	// powerFails makes the next failure of the disk a power cut.
	powerFails bool
	diskBytes  int64         // see LimitDisk
	saveTime   time.Duration // that the work under way has spent on checkpoints
}

func (w *World) newNode(name string, member *cluster.Member, index int) *Node {
	n := &Node{Name: name, Member: member, Index: index, w: w, id: len(w.nodes), clock: newClock(w)}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *World) newServer(member *cluster.Member, index int) *Node {
	self, _ := member.File.Node(member.Credential.Key)
	n := w.newNode(self.Name, member, index)
	n.Markers, n.Addresses, w.servers[n.key()] = make([][]byte, w.Shards), []string{self.Address}, n
	for shard := range uint16(w.Shards) {
		n.disks = append(n.disks, memfs.New(w.rng.Uint64()))
		if n.role() != cluster.Witness || member.File.Set() != 0 {
			continue
		}
		s, err := n.open(shard, false)
		if err == nil {
			err = witness.Init(s)
		}
		if err != nil {
			w.Failf("%s: %v", n, err)
		}
		n.disks[shard].Kill()
	}
	return n
}

func (n *Node) String() string { return n.Name }

func (n *Node) role() cluster.Role { return n.Member.Credential.Role }

// Peer is how other cores know a server under the first cluster file.
func (n *Node) Peer() core.Peer {
	if n.isGateway() {
		return core.Peer{Role: core.Via, N: n.Index, Key: n.Member.Credential.Key, Rights: n.Member.Rights()}
	}
	return core.Peer{Role: n.role(), N: n.Index}
}

// Up reports whether the process runs, paused or not.
func (n *Node) Up() bool { return n.loops != nil }

// Core returns the shard's core, or nil if the process is down.
func (n *Node) Core(shard uint16) core.Core {
	if !n.Up() {
		return nil
	}
	return n.loops[shard].core
}

// Witness is Core for a witness. It is nil for a learner.
func (n *Node) Witness(shard uint16) *witness.Witness {
	if m := n.Members(shard); m != nil {
		return m.Witness()
	}
	w, _ := n.Core(shard).(*witness.Witness)
	return w
}

// Coordinator is Core for an honest coordinator.
func (n *Node) Coordinator(shard uint16) *coordinator.Coordinator {
	if m := n.Members(shard); m != nil {
		return m.Coordinator()
	}
	c, _ := n.Core(shard).(*coordinator.Coordinator)
	return c
}

// Do runs f in the next turn of the shard's core, unless the process ends first.
func (n *Node) Do(shard uint16, f func()) {
	if n.Up() {
		n.loops[shard].post(f)
	}
}

// Start starts a server's process, unless it is up.
func (n *Node) Start() { n.start(false) }

// Vouch starts a witness on the operator's word that its disk is current.
func (n *Node) Vouch() { n.start(true) }

func (n *Node) start(vouched bool) {
	if n.Up() || n.Fenced() {
		return
	}
	n.w.logf("%s starts (vouched: %v)", n, vouched)
	if n.Failure = nil; n.isGateway() {
		n.startGateway()
		return
	}
	var starts []func(core.Env) core.Core
	for shard := range uint16(n.w.Shards) {
		start, err := n.load(shard, vouched)
		if errors.Is(err, core.ErrDamaged) && !vouched {
			n.w.logf("%s sets its disk aside: %v", n, err)
			n.w.asides++
			if err = n.setAside(n.disks[shard]); err == nil {
				start, err = n.load(shard, vouched)
			}
			if errors.Is(err, core.ErrDamaged) {
				n.w.Failf("%s is still damaged once it has set its disk aside: %w", n, err)
			}
		}
		if err != nil {
			n.fail(err, vouched)
			return
		}
		starts = append(starts, start)
	}
	markers := slices.Clone(n.Markers)
	n.run(starts)
	for shard, l := range n.loops {
		if len(markers[shard]) == 0 && !vouched {
			l.unprovenSince = n.w.now
		}
	}
}

func (n *Node) setAside(d *memfs.Disk) error {
	if n.AsideFailsAt == 0 {
		return store.SetAsideIn(d.Mount(), "damaged-")
	}
	d.DownAfter(n.AsideFailsAt - 1)
	err := store.SetAsideIn(d.Mount(), "damaged-")
	d.DownAfter(-1)
	n.AsideFailsAt, n.powerFails = 0, n.powerFails || errors.Is(err, memfs.ErrDown)
	return err
}

func (n *Node) run(starts []func(core.Env) core.Core) {
	loops := make([]*loop, len(starts))
	for shard := range loops {
		loops[shard] = newLoop(n, uint16(shard))
	}
	n.loops = loops
	for shard, l := range loops {
		l.core = starts[shard](l)
		l.post(func() {})
	}
}

func (n *Node) open(shard uint16, vouched bool) (*store.Store, error) {
	options := n.w.Store
	options.Machine, options.Vouched = n.Machine, vouched
	return store.Simulate(store.Machine{Dir: n.disks[shard].Mount(), Now: n.clock.now, Rand: n.w.rng.Uint64, Marker: &n.Markers[shard]}, options)
}

func (n *Node) load(shard uint16, vouched bool) (func(core.Env) core.Core, error) {
	s, err := n.open(shard, vouched)
	if err != nil {
		return nil, err
	}
	cfg := replica.Config{Member: n.Member, Shard: shard, Store: ratedStore{s, n}, Gauge: n.gauge, CheckpointAfter: n.w.CheckpointAfter, LogPerReply: n.w.LogPerReply}
	cfg.Probe = n.probe()
	if n.Load != nil {
		return n.Load(cfg)
	}
	cfg.LeaveLog = n.isWitness()
	c, err := members.Load(members.Config{Config: cfg, Vouched: vouched})
	return c.Start, err
}

// fail ends the process, as a real node does. Only its disk may give it cause.
func (n *Node) fail(err error, excused bool) {
	n.w.logf("%s stops: %v", n, err)
	n.Failure = err
	if n.powerFails {
		n.Crash()
	}
	n.stop(true)
	causes := []error{memfs.ErrDown, memfs.ErrSync, core.ErrDamaged}
	if n.diskBytes == 0 { // or else its gauge knows the disk's size
		causes = append(causes, memfs.ErrFull, core.ErrNoRoom)
	}
	if !excused && n.Load == nil && !slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }) {
		n.w.Failf("%s stopped with a sound disk: %w", n, err)
	}
}

// Kill ends the process. The marker and unsynced writes stay, and its peers see the links close.
func (n *Node) Kill() {
	n.w.logf("%s is killed", n)
	n.stop(true)
}

// Stop is Kill after the checkpoint that a process writes when it is told to end.
func (n *Node) Stop() {
	for _, l := range n.loops {
		if c, ok := l.core.(interface{ SaveAtExit() error }); ok && !n.paused {
			if err := c.SaveAtExit(); err != nil {
				n.fail(err, false)
				return
			}
		}
	}
	n.Kill()
}

// Crash cuts the machine's power. The marker and some unsynced writes go, and its peers see nothing.
func (n *Node) Crash() {
	n.w.logf("%s loses power", n)
	n.stop(false)
	clear(n.Markers)
	n.powerFails = false
	n.clock.reboot()
	for _, d := range n.disks {
		d.Crash()
	}
}

// Restart is Kill and Start.
func (n *Node) Restart() { n.Kill(); n.Start() }

// Reboot is Crash and Start.
func (n *Node) Reboot() { n.Crash(); n.Start() }

func (n *Node) stop(closeLinks bool) {
	for _, l := range n.loops {
		l.dead = true
		l.endLinks(closeLinks)
	}
	for _, d := range n.disks {
		d.Kill()
	}
	n.loops, n.paused, n.frozen, n.nap = nil, false, nil, nap{}
}

// Pause freezes the process. Its clocks go on, and messages wait for it.
func (n *Node) Pause() {
	n.w.logf("%s is paused", n)
	if !n.paused {
		n.nap.pausedAt = n.w.now
	}
	n.paused = n.Up()
}

// Resume ends a pause.
func (n *Node) Resume() {
	n.w.logf("%s is resumed", n)
	for _, f := range n.frozen {
		n.w.After(n.w.upTo(n.w.Work), f)
	}
	if n.paused {
		n.nap.resume(n.w.now)
	}
	n.paused, n.frozen = false, nil
}

// Disk returns the shard's disk, to fill it, damage it or make its syncs fail.
func (n *Node) Disk(shard uint16) *memfs.Disk { return n.disks[shard] }

// Backup is a copy of a node's disks.
type Backup []*memfs.Disk

// Backup copies the disks as they read now.
func (n *Node) Backup() Backup { return Backup(n.disks).clone() }

func (b Backup) clone() (c Backup) {
	for _, d := range b {
		c = append(c, d.Clone())
	}
	return c
}

// Restore kills the process and puts old disks in. The marker stays.
func (n *Node) Restore(b Backup) {
	n.w.logf("%s gets an old disk", n)
	n.stop(true)
	n.disks = b.clone()
}

// Wipe kills the process and puts empty disks in. The marker stays.
func (n *Node) Wipe() {
	n.w.logf("%s gets an empty disk", n)
	n.stop(true)
	for shard := range n.disks {
		n.disks[shard] = memfs.New(n.w.rng.Uint64())
	}
}

func (n *Node) isWitness() bool { return n.role() == cluster.Witness }
