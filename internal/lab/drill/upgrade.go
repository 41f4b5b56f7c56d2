package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/build"
	"github.com/lockledger/lockledger/internal/core/replica"
	hostnode "github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// This file rolls a cluster to another build, back and forward again, and then raises its rules. This program cannot
// follow it there, so from then on it works as an operator would, through the other build's commands.

// servesFor is how long each mix of builds works before the next node is replaced.
const servesFor = 300 * time.Millisecond

type upgrade struct {
	*run
	next     string          // the other build's program
	upgraded map[string]bool // by the node's name
	clients  *nextLoad
}

// Upgrade is Faults for an upgrade to the program next, with clients of both builds.
func Upgrade(ctx context.Context, config Config, next string) (*Report, error) {
	next, err := exec.LookPath(next)
	if err != nil {
		return nil, err
	}
	u := &upgrade{next: next, upgraded: map[string]bool{}}
	config.Cluster.Command = func(name string, argv []string) []string {
		if u.upgraded[name] {
			argv[0] = next
		}
		if argv[1] == "agent" { // some of the load's jobs outlast a hold
			argv = append(argv, "--drain", patience.String())
		}
		return argv
	}
	return scenario{play: u.roll, afterLoad: u.raise, everyWay: true, coordinators: 2, gateways: 2, agents: 2}.drill(ctx, config)
}

// roll has a leader of each build work with all the witnesses of the other.
func (u *upgrade) roll(r *run) {
	u.run, r.lossless = r, true
	r.awaitStanding(r.witnesses...)
	u.clients = r.startNextLoad(u.next)
	u.forceCheckpoints()
	u.replaceAll("forward", true, r.coordinators, r.witnesses, r.gateways, r.agents)
	u.forceCheckpoints()
	u.replaceAll("back", false, r.agents, r.gateways, r.witnesses, r.coordinators)
	u.replaceAll("forward again", true, r.witnesses, r.gateways, r.agents, r.coordinators)
	u.clients.phase("the old clients finish", 0)
}

// forceCheckpoints writes so much to each shard that the other build will have to start from what this one has saved.
func (u *upgrade) forceCheckpoints() {
	u.clients.phase("long values force checkpoints", 0)
	u.within(2*patience, "the long values were not written", func(ctx context.Context) error {
		c, err := lockledger.Open(ctx, u.cluster.Profile(), lockledger.WithGateways(), lockledger.WithAgents())
		if err != nil {
			return err
		}
		defer c.Close()
		const writers = 4
		value := make([]byte, wire.MaxValue)
		var group errgroup.Group
		for _, probe := range u.cluster.File.Probes() {
			for range writers {
				group.Go(func() (err error) {
					for written := 0; written < replica.DefaultCheckpointAfter*5/4/writers && err == nil; written += len(value) {
						_, err = c.Apply(ctx, lockledger.Put(probe, value))
					}
					return err
				})
			}
		}
		return group.Wait()
	})
}

func (u *upgrade) replaceAll(name string, upgraded bool, groups ...[]*node) {
	u.clients.phase(name, killedLeadGap)
	u.phase(name, killedLeadGap, func() {
		for _, n := range slices.Concat(groups...) {
			if n == u.witnesses[len(u.witnesses)-1] && !u.failed() { // it can copy only from the other build
				u.stop(n)
				u.empty(n)
				u.awaitBack(n)
			}
			if !u.failed() {
				u.stopWithin(n, 2*patience)
				u.upgraded[n.Name] = upgraded
				u.awaitBack(n)
			}
		}
	})
}

func (u *upgrade) stopWithin(n *node, limit time.Duration) {
	u.noticeExits()
	n.StopWithin(limit)
	n.killed = true
	u.fault("stop %s", n.Name)
}

func (u *upgrade) empty(n *node) {
	u.reboot(n)
	u.spoilDisk(n)
}

// awaitBack starts a node, and waits until it works. It looks for harm meanwhile, since service may never resume after that.
func (u *upgrade) awaitBack(n *node) {
	u.revive(n)
	u.await(n, "did not come back", func(ctx context.Context, n *node) error {
		if u.noticeHarm(); u.failed() {
			return nil
		}
		switch n.Role {
		case cluster.Witness:
			return u.checkStanding(ctx, n)
		case cluster.Coordinator:
			return u.checkFollowing(ctx, n)
		case cluster.Gateway:
			if problem := inspect.Gateways(ctx, u.operator, []string{n.Address})[0].Problem; problem != "" {
				return errors.New(problem)
			}
			return nil
		}
		probe, err := lockledger.Open(ctx, u.cluster.Profile(), lockledger.WithAgents(n.Address))
		if err != nil {
			return err
		}
		return probe.Close()
	})
	u.sleep(servesFor)
	u.noticeHarm()
	u.awaitService()
}

// noticeHarm finds what the clients need not notice: evidence, and a message or a disk that a node could not read.
func (u *upgrade) noticeHarm() {
	if u.noticeLogs(); !u.failed() {
		proofs, _, _ := accusations(u.ctx, u.cluster.Profile(), nil) // the drill's last look reports any error
		for _, proof := range proofs {
			u.problem(errors.New("evidence: " + proof))
		}
	}
}

func (u *upgrade) noticeLogs() {
	for _, n := range u.nodes() {
		log, err := os.ReadFile(n.Log())
		u.problem(err)
		for _, harm := range []string{shell.Unreadable, hostnode.SettingAside} {
			if !u.failed() && bytes.Contains(log, []byte(harm)) {
				u.problem(fmt.Errorf("%s has logged %q; see %s", n.Name, harm, n.Log()))
			}
		}
	}
}

// raise does nothing but end the other build's load, if that knows no later rules.
func (u *upgrade) raise(*run) {
	defer func() { u.others = u.clients.finish() }()
	var members struct {
		Nodes []struct{ Program cluster.Program }
	}
	if u.within(patience, "members did not answer", func(ctx context.Context) error { return u.ask(ctx, &members, "members") }); u.failed() {
		return
	}
	next := members.Nodes[0].Program
	if next.Rules <= u.cluster.File.MaxRules() {
		u.say("%s knows no later rules, so none are raised", next.Release)
		return
	}
	u.say("raising the rules to %d", next.Rules)
	out, owner := filepath.Join(u.cluster.Dir(), "raise"), filepath.Join(u.cluster.Dir(), local.OwnerDir)
	submit := []string{"members", "submit", "--profile", u.cluster.ProfileOf(cluster.Operator), filepath.Join(out, "order.json")}
	u.must("members", "change", "--owner", owner, "--out", out, "--rules", strconv.Itoa(int(next.Rules)))
	u.awaitOldClientsNamed()
	if _, err := u.command(u.ctx, submit...); !u.failed() && err == nil {
		u.problem(errors.New("the rules were raised though some clients were not ready"))
	}
	u.clients.phase("the rules rise", handOverGap)
	u.must(append(submit, "--anyway")...)
	u.sleep(servesFor)
	u.clients.phase("a witness refills under them", killedLeadGap)
	u.refuseOldClients(next)
	u.refuseOldWitness(u.witnesses[0])
	u.noticeLogs()
}

// awaitOldClientsNamed checks that members shows this program's clients: the direct ones, and those behind a gateway or an agent.
func (u *upgrade) awaitOldClientsNamed() {
	u.await(u.witnesses[0], "did not name the old clients", func(ctx context.Context, _ *node) error {
		var members struct {
			Clients []struct{ Release, Behind string }
		}
		err, ways := u.ask(ctx, &members, "members"), map[string]bool{}
		for _, c := range members.Clients {
			if c.Release == build.Version {
				ways[wayOf(c.Behind, u.gateways)] = true
			}
		}
		if err == nil && len(ways) < 3 {
			return fmt.Errorf("it shows only %+v", members.Clients)
		}
		return err
	})
}

func wayOf(behind string, gateways []*node) string {
	if behind == "" {
		return "direct"
	}
	for _, g := range gateways {
		if key, err := profiles.LoadKey(g.Dir()); err == nil && key.Public().String() == behind {
			return "gateway"
		}
	}
	return "agent"
}

// refuseOldClients checks that a running client of each kind, and a new one, is told both rules numbers.
func (u *upgrade) refuseOldClients(next cluster.Program) {
	u.within(patience, "an old client was not refused", func(ctx context.Context) error {
		late, err := lockledger.Open(ctx, u.cluster.Profile())
		if err == nil {
			_ = late.Close() // it is a problem already
		}
		for n, err := range append(u.load.ProbeEach(ctx), err) {
			if err == nil || !namesBoth(err.Error(), next) {
				return errors.Join(fmt.Errorf("client %d was not told why", n), err)
			}
		}
		return nil
	})
}

func namesBoth(refusal string, next cluster.Program) bool {
	return strings.Contains(refusal, fmt.Sprint("rules ", next.Rules)) && strings.Contains(refusal, fmt.Sprint("up to ", cluster.KnownRules)) && strings.Contains(refusal, build.Version)
}

// refuseOldWitness checks that this program does not start on a witness's data. The other then starts on an empty disk.
func (u *upgrade) refuseOldWitness(w *node) {
	if u.failed() {
		return
	}
	u.stop(w)
	u.upgraded[w.Name] = false
	u.problem(w.Start())
	u.within(patience, "the old build did not refuse to start", func(ctx context.Context) error {
		select {
		case <-w.Exited():
			if log, err := os.ReadFile(w.Log()); !bytes.HasSuffix(bytes.TrimSpace(log), []byte(cluster.ErrLaterRelease.Error())) {
				return errors.Join(fmt.Errorf("it gave no reason; see %s", w.Log()), err)
			}
			return nil
		case <-ctx.Done():
			w.Kill()
			return ctx.Err()
		}
	})
	u.upgraded[w.Name] = true
	u.empty(w)
	u.revive(w)
	u.await(w, "did not refill", func(ctx context.Context, _ *node) error {
		var status struct{ Witnesses []struct{ Standing string } }
		err := u.ask(ctx, &status, "status")
		if err == nil && status.Witnesses[0].Standing != "good" {
			return errors.New("it is " + status.Witnesses[0].Standing)
		}
		return err
	})
}
