package drill

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/lab/netfault"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/local"
)

const clusterDir = "cluster"

// rig is a local cluster and the harm that has been done to it. It is empty in
// a drill of somebody else's cluster.
type rig struct {
	cluster                 *local.Cluster
	operator                *cluster.Member
	witnesses, coordinators []*node
	gateways, agents        []*node
	links                   []link
	listening               map[string]string // by name, where each node listens whose address is a proxy's
	switchboard             switchboard
	outages                 []history.Period
	inOutage                bool
}

type node struct {
	*local.Node
	killed, paused, isolated bool
	// damaged is set from a witness's start on an old or empty disk until it
	// is seen in good standing.
	damaged bool
}

// link carries the connections that one node or profile dials to one node.
type link struct {
	from, to string
	*netfault.Proxy
}

func (r *run) nodes() []*node {
	return slices.Concat(r.witnesses, r.coordinators, r.gateways, r.agents)
}

// tolerated is f, the number of witnesses that the cluster can do without.
func (r *run) tolerated() int { return len(r.witnesses) / 2 }

func (r *run) startCluster(dir string, s scenario) (err error) {
	options := r.config.Cluster
	if s.switched {
		options.Route, options.Command = r.switchboard.route, r.switchboard.command
	} else if s.proxied || r.config.RoundTrip > 0 {
		options.Route = r.route
	}
	if r.cluster, err = local.Start(r.ctx, dir, options); err != nil {
		r.closeLinks()
		return err
	}
	if r.operator, err = profiles.LoadMember(r.cluster.ProfileOf(cluster.Operator)); err != nil {
		r.closeCluster()
		return err
	}
	for _, n := range r.cluster.Witnesses {
		r.witnesses = append(r.witnesses, &node{Node: n})
	}
	for _, n := range r.cluster.Gateways {
		r.gateways = append(r.gateways, &node{Node: n})
	}
	for _, n := range r.cluster.Agents {
		r.agents = append(r.agents, &node{Node: n})
	}
	for _, n := range r.cluster.Coordinators {
		r.coordinators = append(r.coordinators, &node{Node: n})
	}
	return nil
}

// route leaves the operator's links alone: the drill watches through them.
func (r *run) route(from, to, address string) (string, error) {
	if from == cluster.Operator.String() {
		return address, nil
	}
	p, err := netfault.Start(address)
	if err != nil {
		return "", err
	}
	p.SetRoundTrip(r.config.RoundTrip)
	r.links = append(r.links, link{from, to, p})
	return p.Addr(), nil
}

func (r *run) allLinks() []link { return slices.Concat(r.links, r.switchboard.links) }

func (r *run) closeLinks() {
	r.switchboard.close()
	for _, l := range r.links {
		_ = l.Close() // the drill is over
	}
}

func (r *run) closeCluster() {
	r.cluster.Close()
	r.closeLinks()
	for _, n := range r.nodes() {
		r.problem(os.RemoveAll(n.backup()))
	}
}

// fault counts a fault that has just been made.
func (r *run) fault(format string, args ...any) {
	r.faults++
	r.say("  "+format, args...)
	r.trackQuorum()
}

// trackQuorum must be called after a witness is harmed and before it is healed,
// so that an outage is never recorded as longer than it was.
func (r *run) trackQuorum() {
	const settle = 50 * time.Millisecond // a signal takes effect after kill(2) returns
	reachable := 0
	for _, w := range r.witnesses {
		if !w.killed && !w.paused && !w.isolated {
			reachable++
		}
	}
	switch out := reachable <= r.tolerated(); {
	case out && !r.inOutage:
		r.outages, r.inOutage = append(r.outages, history.Period{From: r.load.Now() + settle}), true
	case !out && r.inOutage:
		r.outages[len(r.outages)-1].To, r.inOutage = r.load.Now(), false
	}
}

// noticeExits finds the nodes that ended though the drill did not end them.
func (r *run) noticeExits() {
	for _, n := range r.nodes() {
		if !n.killed && n.PID() == 0 {
			n.killed = true
			r.problem(fmt.Errorf("%s stopped by itself; see %s", n.Name, n.Log()))
		}
	}
}

func (r *run) kill(n *node) {
	r.noticeExits()
	n.Kill()
	n.killed, n.paused = true, false
	r.fault("kill %s", n.Name)
}

func (r *run) stop(n *node) {
	r.noticeExits()
	n.Stop()
	n.killed, n.paused = true, false
	r.fault("stop %s", n.Name)
}

func (r *run) pause(n *node) {
	n.Pause()
	n.paused = true
	r.fault("pause %s", n.Name)
}

// revive restarts or resumes a node, as need be.
func (r *run) revive(n *node, flags ...string) {
	killed, paused := n.killed, n.paused
	n.killed, n.paused = false, false
	r.trackQuorum()
	if killed {
		r.problem(n.Start(r.withListen(n, flags)...))
		r.say("  start %s", n.Name)
	} else if paused {
		n.Resume()
		r.say("  resume %s", n.Name)
	}
}

// sever breaks the links that are chosen, silently or by closing them.
func (r *run) sever(silently bool, chosen func(link) bool) {
	for _, l := range r.allLinks() {
		switch {
		case !chosen(l):
		case silently:
			l.Blackhole()
		default:
			l.Cut()
		}
	}
}

func (r *run) isolate(n *node, silently bool) {
	r.sever(silently, func(l link) bool { return l.from == n.Name || l.to == n.Name })
	n.isolated = true
	r.fault("cut off %s (silently: %t)", n.Name, silently)
}

func (r *run) healLinks() {
	for _, n := range r.nodes() {
		n.isolated = false
	}
	links := r.allLinks()
	if len(links) > 0 {
		r.trackQuorum()
	}
	for _, l := range links {
		l.Heal()
	}
}

func (r *run) healAll() {
	r.noticeExits()
	r.healLinks()
	for _, n := range r.nodes() {
		r.revive(n)
	}
}

func (n *node) data() string   { return filepath.Join(n.Dir(), "data") }
func (n *node) backup() string { return filepath.Join(n.Dir(), "old-data") }

// reboot kills a node and loses what it kept in its machine's memory. The page
// cache survives, so unsynced writes do too: the simulator covers their loss.
func (r *run) reboot(n *node) {
	if !n.killed {
		r.kill(n)
	}
	r.removeMarkers(n)
	r.say("  remove the marker of %s", n.Name)
}

// copyDisk keeps a stopped node's disk for spoilDisk.
func (r *run) copyDisk(n *node) {
	r.problem(errors.Join(os.RemoveAll(n.backup()), os.CopyFS(n.backup(), os.DirFS(n.data()))))
}

// spoilDisk gives a stopped node the disk that copyDisk kept, or else an empty
// one. It leaves a witness alone if f others are damaged, since nothing is promised
// beyond that.
func (r *run) spoilDisk(n *node) {
	if n.Role == cluster.Witness {
		if !n.damaged && r.countDamaged() >= r.tolerated() {
			return
		}
		n.damaged = true
	}
	r.problem(os.RemoveAll(n.data()))
	if err := os.Rename(n.backup(), n.data()); err == nil {
		r.fault("give %s an old disk", n.Name)
		return
	}
	r.problem(os.Mkdir(n.data(), 0o700))
	r.fault("give %s an empty disk", n.Name)
}
