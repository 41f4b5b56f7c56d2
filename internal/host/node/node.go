// Package node runs a server process: one core and one store for each shard
// that the cluster file gives it. A gateway has a core for every shard, and no store.
package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/members"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Options are the settings of one process that the cluster file does not hold.
type Options struct {
	Vouch    bool   // the operator's word that a witness's disk is current
	Rebooted string // with Vouch: the machine that the disk came from has lost its marker
	Listen   string // replaces the address in the cluster file, if set
	Admin    string // where to serve metrics, health and profiles, if set
	// Loaded, if set, is called once the stores are open.
	Loaded func(*slog.Logger)
	// Serving, if set, is called once the node is first ready in any shard, and again until it succeeds.
	Serving func(*cluster.Member) error
	// Guest is for a node inside another program. It logs nothing, and leaves the collector and signals alone.
	Guest bool
	// Gateway, if set, makes a gateway's cores in place of the honest ones. It is for drills.
	Gateway func(core.Env, session.Config) core.Core
}

// Started is the message that a node logs once it listens.
const Started = "started"

// Start puts a loaded core to work.
type Start func(core.Env) core.Core

// Load reads one shard's core from its disk.
type Load func(replica.Config) (Start, error)

// InitWitness makes data/ for a witness of a new cluster, whose profile is dir.
func InitWitness(dir string) error {
	member, err := profiles.LoadMember(dir)
	if err != nil {
		return err
	}
	for shard := range member.File.Shards {
		if member.File.Shards[shard].Witness(member.Credential.Key) < 0 {
			continue
		}
		disk, err := store.Open(ShardDir(dir, uint16(shard)), store.Options{})
		if err != nil {
			return err
		}
		if err := errors.Join(witness.Init(disk), disk.Close()); err != nil {
			return err
		}
	}
	return nil
}

// RunWitness serves until ctx ends.
func RunWitness(ctx context.Context, dir string, o Options) error {
	return run(ctx, dir, o, loadAs(cluster.Witness))
}

// RunCoordinator serves until ctx ends.
func RunCoordinator(ctx context.Context, dir string, o Options) error {
	return run(ctx, dir, o, loadAs(cluster.Coordinator))
}

func loadAs(role cluster.Role) loader {
	return func(cfg replica.Config, vouched bool) (Start, error) {
		if is := cfg.Member.Credential.Role; is != role {
			return nil, fmt.Errorf("this key is not a %s's, but a %s's", role, is)
		}
		cfg.LeaveLog = role == cluster.Witness
		c, err := members.Load(members.Config{Config: cfg, Vouched: vouched})
		return c.Start, err
	}
}

type node struct {
	dir     string
	options Options
	member  *cluster.Member
	log     *slog.Logger
	shards  []*shard
	stores  store.Neighbours
	// running is set once every shard has its loop.
	running atomic.Bool
	metrics *metrics
	memory  atomic.Int64 // its limit, which a control group can change
}

type shard struct {
	number  uint16
	store   *store.Store
	start   Start
	core    core.Core
	members *members.Core    // the same, for a witness or a coordinator
	tended  *witness.Witness // see tend
	loop    *shell.Loop
	usage   atomic.Pointer[witness.Disk] // measured by watch, since a hung disk would block whoever asks
	room    atomic.Pointer[vfs.Room]     // likewise
	// footprint is the ledger's, for the gauges of the other shards.
	footprint atomic.Int64
}

// Run serves the cores that load makes until ctx ends or a disk fails.
func Run(ctx context.Context, dir string, o Options, load Load) error {
	return run(ctx, dir, o, func(cfg replica.Config, _ bool) (Start, error) { return load(cfg) })
}

func run(ctx context.Context, dir string, o Options, load loader) error {
	member, err := profiles.LoadMember(dir)
	if err != nil {
		return err
	}
	n := &node{dir: dir, options: o, member: member, log: slog.New(slog.DiscardHandler)}
	if !o.Guest {
		defer TuneCollector()()
		signal.Ignore(syscall.SIGPIPE) // or a reader of the log that ends would end the node
		log := newLogQueue(os.Stderr)
		defer log.close()
		n.log = slog.New(slog.NewTextHandler(log, nil))
	}
	defer n.closeStores()
	started := time.Now()
	n.measureMemory()
	n.metrics = newMetrics(n)
	stopAdmin, err := n.serveAdmin(ctx, o.Admin) // first, since loading can take long
	if err != nil {
		return err
	}
	defer stopAdmin()
	// A node that has left keeps its shards and its address. Its cores have the newest file, and so take no seat.
	listed := *member
	if !member.Credential.Role.IsClient() {
		listed.File = member.File.LastWith(member.Credential.Key)
	}
	for number := range member.File.Shards {
		if member.Credential.Role != cluster.Witness || listed.File.Shards[number].Witness(member.Credential.Key) >= 0 {
			s := &shard{number: uint16(number)}
			n.shards = append(n.shards, s)
		}
	}
	if member.Credential.Role == cluster.Gateway {
		n.loadGateway()
	} else if err := n.loadAll(load); err != nil {
		return err
	}
	if o.Loaded != nil {
		o.Loaded(n.log)
	}
	sh := shell.New(&listed, n.log)
	if sh.Reached = n.metrics.reached; !o.Guest {
		sh.Memory = func() (used, limit int64) { return neededMemory(), n.memory.Load() }
		sh.KeepTo(n.budget(), len(n.shards))
	}
	defer sh.Close()
	for _, s := range n.shards {
		s.loop = sh.Run(s.number, func(env core.Env) core.Core {
			s.core = s.start(env)
			s.members = members.Of(s.core)
			return s.core
		})
	}
	files := &files{node: n, shell: sh, saved: member.File}
	address, err := files.listen(ctx, listed.File)
	if err != nil && (o.Listen != "" || !misplaced(listed.File, member.Credential.Key, err)) {
		return err
	}
	n.running.Store(true)
	n.log.Info(Started, "node", n.name(), "address", address, "shards", len(n.shards), "took", time.Since(started).Round(time.Millisecond))
	if !o.Guest {
		defer newThreads(member.Credential.Role, len(n.shards), runtime.GOMAXPROCS(0)).follow()()
	}
	defer n.watch(ctx, files)()
	if member.Credential.Role == cluster.Gateway {
		go ask.TellOfCallers(ctx, member, n.countCallers, &sh.Sightings)
	}
	for look := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return n.stop(sh)
		case err := <-sh.Failed():
			if errors.Is(err, cluster.ErrLaterRelease) {
				return err
			}
			return fmt.Errorf("stopped, so as to sign nothing that may not be saved: %w", err)
		case <-look:
			// One that was down while the rules rose is refused before it can learn the new cluster file.
			if err := sh.DialError(); errors.Is(err, cluster.ErrLaterRelease) {
				return err
			}
		}
	}
}

// machine names the place where this process keeps markers: each user has one on
// each host. Clones share an id and containers may have none, so the host's name counts too.
func machine() string {
	host, _ := os.Hostname()
	id, _ := os.ReadFile("/etc/machine-id")
	digest := sha256.Sum256(id) // the id itself is not to be shown
	return fmt.Sprintf("%d@%s-%x", os.Geteuid(), host, digest[:4])
}

func (n *node) closeStores() {
	for _, s := range n.shards {
		if s.store != nil {
			if err := s.store.Close(); err != nil {
				n.log.Error("closing the store", "shard", s.number, "err", err)
			}
		}
	}
}

// ShardDir is where the node in dir keeps a shard.
func ShardDir(dir string, shard uint16) string {
	return filepath.Join(dir, "data", fmt.Sprintf("shard-%d", shard))
}
