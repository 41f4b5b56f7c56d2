// Package local runs a cluster on this machine, one process for each node.
//
// Its directory holds cluster.json, owner/ with the owner's key, the profiles
// worker/, reader/ and operator/, and witness-N/, coordinator-N/, gateway-N/ and agent-N/.
package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/upgrade"
)

const childVariable = "LOCKLEDGER_LOCAL_NODE"

var clientRoles = []cluster.Role{cluster.Reader, cluster.Worker, cluster.Operator}

// IsChild reports whether this process was started as a node. A test binary
// that starts clusters must then call cli.Main from its TestMain.
func IsChild() bool { return os.Getenv(childVariable) != "" }

// Options describe a local cluster. The zero value will do.
type Options struct {
	// Zero means 5, 2 and 1 for a new cluster, and whatever an old one has.
	Witnesses, Coordinators, Shards int
	// Zero means the default for a new cluster, and whatever an old one has.
	Retention time.Duration
	// Tolerance is for a new cluster. Zero means the default.
	Tolerance time.Duration
	// Nil means none for a new cluster, and as many as an old one last had.
	Gateways, Agents *int

	// Binary runs the nodes. The default is this program.
	Binary string
	// Env is added to the nodes' environment.
	Env []string
	// Command may change a node's command line, which starts with Binary.
	// It is asked at each start.
	Command func(name string, argv []string) []string
	// Route may put a proxy on each link. It returns the address that the node
	// or profile named from is to dial for the node named to, which listens on
	// address. It is asked once for each pair.
	Route func(from, to, address string) (string, error)
	// Upgrading is told of an upgrade from format 1: with nil at its start, and then with the result.
	Upgrading func(*upgrade.Summary)
}

// Cluster is a running local cluster.
type Cluster struct {
	File         *cluster.File // with the addresses on which the nodes listen
	Witnesses    []*Node
	Coordinators []*Node
	Gateways     []*Node
	Agents       []*Node

	dir     string
	options Options
	lock    *flock.Flock
}

// Start runs the cluster in dir, which it creates if there is none. It returns
// once every node listens and every shard has granted a lock. The context
// bounds only that wait.
func Start(ctx context.Context, dir string, o Options) (*Cluster, error) {
	if IsChild() {
		return nil, errors.New("a node cannot start a cluster; a test binary must call cli.Main if local.IsChild")
	}
	c := &Cluster{dir: dir, options: o, lock: flock.New(filepath.Join(dir, lockName))}
	if err := c.start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.options.Binary == "" {
		if c.options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := c.open(); err != nil {
		return err
	}
	if err := c.upgrade(ctx); err != nil && !errors.Is(err, upgrade.ErrDone) {
		return err
	}
	for _, w := range c.own(c.File.Witnesses()) {
		c.Witnesses = append(c.Witnesses, newNode(c, cluster.Witness, w))
	}
	for _, leader := range c.own(c.File.Coordinators) {
		c.Coordinators = append(c.Coordinators, newNode(c, cluster.Coordinator, leader))
	}
	if c.Gateways, err = c.addUnlisted(gateways, c.options.Gateways); err != nil {
		return err
	}
	for _, role := range clientRoles {
		if !hasKey(c.ProfileOf(role)) {
			continue // it has been taken elsewhere
		}
		if err := c.route(role.String()); err != nil {
			return err
		}
	}
	if err := c.startAll(ctx, c.Nodes()); err != nil {
		return err
	}
	return c.startAgents(ctx)
}

func (c *Cluster) startAll(ctx context.Context, nodes []*Node) error {
	for _, n := range nodes {
		if err := c.route(n.Name); err != nil {
			return err
		}
		if err := n.Start(); err != nil {
			return err
		}
	}
	return c.awaitStart(ctx, nodes)
}

func (c *Cluster) open() error {
	if hasKey(c.dir) {
		return fmt.Errorf("%s has a key, so it is one member's directory and not a cluster's", c.dir)
	}
	if err := durable.MakeDir(c.dir); err != nil {
		return err
	}
	if ok, err := c.lock.TryLock(); err != nil {
		return err
	} else if !ok {
		return fmt.Errorf("the cluster in %s is already running", c.dir)
	}
	o, path := c.options, filepath.Join(c.dir, cluster.FileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := Create(c.dir, o); err != nil {
			return err
		}
	}
	f, err := profiles.Load(path)
	if err != nil {
		return err
	}
	if c.File = latest(c.dir, f); c.File != f {
		if err := profiles.Save(c.File, path); err != nil {
			return err
		}
	}
	if err := noteRoles(c.dir, f); err != nil {
		return err
	}
	witnesses, coordinators, shards := len(c.File.Witnesses()), len(c.own(c.File.Coordinators)), len(f.Shards)
	differs := func(asked, has int) bool { return asked != 0 && asked != has }
	if differs(o.Witnesses, witnesses) || differs(o.Coordinators, coordinators) || differs(o.Shards, shards) {
		return fmt.Errorf("the cluster in %s has another size (witnesses %d, coordinators %d, shards %d); reopen it as it is, or choose another directory",
			c.dir, witnesses, coordinators, shards)
	}
	if o.Retention != 0 && o.Retention != c.File.Retention {
		return fmt.Errorf("the cluster in %s has a retention of %v, which only `lockledger members` can change; reopen it as it is, or choose another directory", c.dir, c.File.Retention)
	}
	return nil
}

// latest returns the highest version of a cluster file that the owner or any member in dir knows to be in force.
func latest(dir string, f *cluster.File) *cluster.File {
	copies, _ := fs.Glob(os.DirFS(dir), "*/"+cluster.FileName) // it fails only on a bad pattern
	for _, path := range copies {
		path = filepath.Join(dir, path)
		if other, err := profiles.Load(path); err == nil && other.Version > f.Version && other.Includes(f) && !awaits(filepath.Dir(path), other) {
			f = other
		}
	}
	return f
}

// route gives one directory its copy of the cluster file. Doing so at every
// start also removes the proxies of an earlier run.
func (c *Cluster) route(name string) error {
	f := c.File
	if f.Previous != nil { // each member learns a changed file by itself
		if c.options.Route != nil {
			return errors.New("the links of a cluster whose file has been changed cannot have proxies")
		}
		return nil
	}
	if c.options.Route != nil {
		owner, err := c.Owner()
		if err != nil {
			return err
		}
		f = f.WithAddresses(func(to cluster.Node) string {
			if to.Name == name {
				return to.Address
			}
			address, failed := c.options.Route(name, to.Name, to.Address)
			err = errors.Join(err, failed)
			return address
		})
		if err != nil {
			return err
		}
		f.Sign(owner)
	}
	return profiles.Save(f, filepath.Join(c.dir, name, cluster.FileName))
}

// Profile is a worker's directory, for lockledger.Open.
func (c *Cluster) Profile() string { return c.ProfileOf(cluster.Worker) }

// ProfileOf is the directory of a reader, worker or operator.
func (c *Cluster) ProfileOf(role cluster.Role) string { return filepath.Join(c.dir, role.String()) }

// Owner reads the owner's key.
func (c *Cluster) Owner() (*sig.PrivateKey, error) {
	return profiles.LoadKey(filepath.Join(c.dir, OwnerDir))
}

// Enrol makes one more client, with its own key and routes, and returns its profile.
func (c *Cluster) Enrol(name string, role cluster.Role) (string, error) {
	owner, err := c.Owner()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(c.dir, name)
	if err := (identity{name, role, sig.GenerateKey()}).write(dir, c.File, owner); err != nil {
		return "", err
	}
	return dir, c.route(name)
}

// Nodes lists the witnesses, the coordinators, the gateways and then the agents.
func (c *Cluster) Nodes() []*Node {
	return slices.Concat(c.Witnesses, c.Coordinators, c.Gateways, c.Agents)
}

// Node returns the node with a name such as witness-0, or nil.
func (c *Cluster) Node(name string) *Node {
	for _, n := range c.Nodes() {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Close stops every node and waits for it. The directory stays.
func (c *Cluster) Close() {
	var stopping sync.WaitGroup
	for _, nodes := range [][]*Node{c.Agents, c.Nodes()} { // agents need the others to give their locks back
		for _, n := range nodes {
			stopping.Go(n.Stop)
		}
		stopping.Wait()
	}
	if c.Witnesses != nil {
		// A marker is of use only while peers that knew its witness are still up.
		_ = store.RemoveMarkers(c.File.ID.String()) // one that stays does no harm
	}
	c.lock.Close()
}

// lockName is the file that Start locks, and leaves behind.
const lockName = "lock"

// HasRun reports whether a directory has a cluster that has ever been started.
func HasRun(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, lockName))
	return err == nil
}
