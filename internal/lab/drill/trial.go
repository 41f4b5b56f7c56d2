package drill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/falseagent"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/netfault"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/tools/gather"
)

const (
	// detectWithin is promise P4.
	detectWithin = 2 * time.Second
	// A cheat's chance, and its evidence, come long before this on any machine.
	trialPatience = 20 * time.Second

	silentProfile = "silent"
	silentLease   = time.Second
)

// trial is one cheat, played in a run.
type trial struct {
	*run
	cheat  *liar.Cheat
	delay  time.Duration
	dir    string
	caught *Caught
	// silentLinks carry all that the client which falls silent dials.
	silentLinks     []*netfault.Proxy
	silentWitnesses []*netfault.Proxy // those of them that lead to a witness
	bystanders      sync.WaitGroup
	falseAgent      *falseagent.Agent
}

func (t *trial) route(from, to, address string) (string, error) {
	if from != silentProfile {
		return address, nil
	}
	p, err := netfault.Start(address)
	if err != nil {
		return "", err
	}
	t.silentLinks = append(t.silentLinks, p)
	if strings.HasPrefix(to, "witness") {
		t.silentWitnesses = append(t.silentWitnesses, p)
	}
	return p.Addr(), nil
}

func (t *trial) closeLinks() {
	if t.falseAgent != nil {
		t.falseAgent.Close()
	}
	for _, p := range t.silentLinks {
		_ = p.Close() // the trial is over
	}
}

func (t *trial) silence(on bool) {
	for _, p := range t.silentLinks {
		if on {
			p.Blackhole()
		} else {
			p.Heal()
		}
	}
}

func (t *trial) play(r *run) {
	t.run = r
	ctx, stop := context.WithCancel(r.ctx)
	defer t.bystanders.Wait()
	defer stop()
	defer t.silence(false)
	t.awaitStanding(t.witnesses...)
	stolen, err := t.cluster.Enrol("stolen-gateway", cluster.Gateway)
	t.problem(err)
	keys := [...]string{t.cluster.ProfileOf(cluster.Reader), t.cluster.Profile(), t.revoked("revoked"), stolen}
	t.prepare(ctx)
	before, err := t.status(ctx, t.witnesses[0], 0)
	t.problem(err)
	if err == nil && t.cheat.Needs&liar.Pests != 0 {
		for _, profile := range keys[:3] {
			t.pester(ctx, profile)
		}
	}
	t.sleep(max(t.config.Duration/2, 300*time.Millisecond))

	if t.cheat.Needs&liar.LyingAgent != 0 {
		t.catchAgent()
		return
	}
	leader := t.leaderOf(int(t.cheat.Shard))
	accused := leader
	if t.cheat.Needs&liar.LyingGateway != 0 {
		t.problem(liar.Order(t.gateways[0].Dir(), liar.Orders{Cheat: t.cheat}))
		defer func() { t.problem(liar.Order(t.gateways[0].Dir(), liar.Orders{})) }()
	}
	if t.cheat.Charge == evidence.BadGateway || t.cheat.Forges() {
		t.catchGateway()
		return
	}
	t.cheats = []string{leader.Name}
	if t.cheat.Accomplice != nil {
		// Witnesses turn to the first other coordinator that is ready.
		accused = t.coordinators[slices.IndexFunc(t.coordinators, func(c *node) bool { return c != leader })]
		t.cheats = append(t.cheats, accused.Name)
		t.problem(liar.Order(accused.Dir(), liar.Orders{Cheat: t.cheat.Accomplice}))
	}
	orders := liar.Orders{Cheat: t.cheat, Delay: t.delay, Profiles: keys}
	t.incite(leader, orders)
	if t.cheat.Needs&liar.DeadApplier != 0 {
		t.problem(t.loseApplier(ctx))
	}
	t.silence(t.cheat.Needs&(liar.SilentHolder|liar.DeadHolder) != 0)
	var lied time.Time
	t.within(trialPatience, accused.Name+" found no chance to cheat", func(ctx context.Context) (err error) {
		accused, lied, err = t.awaitLie(ctx, accused, orders)
		return err
	})
	t.silence(t.cheat.Needs&liar.DeadHolder != 0)
	switch {
	case t.cheat == liar.LateReplies:
		t.within(trialPatience, "the audit did not count the late replies", t.countLate)
	case t.cheat.Harmless():
		t.sleep(time.Until(lied.Add(detectWithin))) // it goes on, and the history will show any harm
		if t.cheat.Needs&liar.DeadApplier != 0 {
			t.within(patience, "a payment was not made just once", t.paidOnce)
		}
		if t.cheat.Needs&liar.Pests != 0 {
			t.within(patience, "an honest coordinator did not keep its place", func(ctx context.Context) error { return t.keepsTheLead(ctx, before.Epoch) })
		}
	default:
		t.within(trialPatience, fmt.Sprintf("there was no %s of %v", t.cheat.Charge.Kind(), t.cheat.Charge), func(ctx context.Context) error {
			return t.awaitEvidence(ctx, accused, lied)
		})
		t.within(trialPatience, "no other coordinator took over", t.awaitSuccessor)
	}
	t.awaitService()
	t.silence(false)
	if t.cheat.Needs&liar.DeadHolder != 0 {
		t.within(patience, "the silent client's locks stayed", t.readSilent(ctx))
	}

	for _, c := range t.coordinators {
		t.problem(liar.Order(c.Dir(), liar.Orders{}))
		if slices.Contains(t.cheats, c.Name) {
			// It may be staging a crash, so it is started afresh either way.
			c.Kill()
			c.killed = true
		}
	}
}

// catchGateway is the rest of a trial in which every coordinator is honest.
func (t *trial) catchGateway() {
	t.within(trialPatience, "no worker reported the gateway", func(ctx context.Context) error {
		lied, err := liar.AwaitLie(ctx, t.gateways[0].Dir())
		if err != nil || t.cheat.Harmless() {
			return err
		}
		return t.awaitEvidence(ctx, t.gateways[0], lied)
	})
	t.sleep(detectWithin) // it goes on, and the history will show any harm
	t.within(trialPatience, "no coordinator leads", t.awaitSuccessor)
}

// incite gives a leader its orders, and the new clients that they need.
func (t *trial) incite(leader *node, orders liar.Orders) {
	t.say("%s %s", leader.Name, t.cheat.Does)
	t.problem(liar.Order(leader.Dir(), orders))
	if t.cheat.Needs&liar.Newcomers != 0 {
		t.newcomers()
	}
}

// awaitLie returns who lied, and when. A slow machine can cost the accused the lead before it has lied. The orders then pass
// to its successor, but only after one more wait, since a liar may lose the lead before its note of the lie is written.
func (t *trial) awaitLie(ctx context.Context, accused *node, orders liar.Orders) (*node, time.Time, error) {
	for leader := accused; ; leader = t.leaderOf(int(t.cheat.Shard)) {
		brief, cancel := context.WithTimeout(ctx, detectWithin)
		lied, err := liar.AwaitLie(brief, accused.Dir())
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return accused, lied, err
		}
		if leader != accused && t.cheat.Accomplice == nil {
			t.problem(liar.Order(accused.Dir(), liar.Orders{}))
			t.incite(leader, orders)
			accused, t.cheats = leader, []string{leader.Name}
		}
	}
}

// prepare sets up what the cheat needs to find.
func (t *trial) prepare(ctx context.Context) {
	// The load's clients mix reads and writes in each frame, so that delaying
	// writes delays all alike. These keep them apart, which makes it pay.
	for i := 0; i < 6 && t.cheat.Needs&liar.BusyClients == 0; i++ {
		t.bystander(ctx, i%2 == 0)
	}
	if t.cheat.Needs&liar.Jobs != 0 {
		t.queueJobs(ctx)
	}
	if t.cheat.Needs&liar.MinorityDown != 0 {
		for _, w := range t.witnesses[t.tolerated()+1:] {
			t.kill(w)
		}
	}
	if t.cheat.Needs&(liar.PastExpiry|liar.SilentHolder|liar.DeadHolder) == 0 {
		return
	}
	names := t.recordPerShard("silent")
	t.within(patience, "the client that is to fall silent got no lock", func(limit context.Context) error { return t.holdAll(ctx, limit, names) })
	if t.cheat.Needs&liar.PastExpiry != 0 {
		t.silence(true)
		t.within(patience, "the silent client did not expire", t.readSilent(ctx))
	}
}

// readSilent waits until the records that the silent client held are free.
func (t *trial) readSilent(ctx context.Context) func(limit context.Context) error {
	return func(limit context.Context) error {
		c, err := t.open(ctx, t.cluster.Profile())
		if err == nil {
			_, err = c.Get(limit, t.recordPerShard("silent")...)
		}
		return err
	}
}

func (t *trial) recordPerShard(prefix string) []string {
	names := make([]string, len(t.cluster.File.Shards))
	for i := 0; slices.Contains(names, ""); i++ {
		name := fmt.Sprint(prefix, "/", i)
		names[t.cluster.File.ShardOf([]byte(name))] = name
	}
	return names
}

// open returns a client that is closed when ctx ends.
func (t *trial) open(ctx context.Context, profile string, options ...lockledger.Option) (*lockledger.Client, error) {
	c, err := lockledger.Open(ctx, profile, append(options, lockledger.WithLogger(slog.New(slog.DiscardHandler)))...)
	if err == nil {
		t.bystanders.Go(func() {
			<-ctx.Done()
			_ = c.Close() // it never fails
		})
	}
	return c, err
}

func (t *trial) holdAll(ctx, limit context.Context, names []string) error {
	profile, err := t.cluster.Enrol(silentProfile, cluster.Worker)
	if err != nil {
		return err
	}
	c, err := t.open(ctx, profile, lockledger.WithLease(silentLease))
	if err != nil {
		return err
	}
	var locks []lockledger.Lock
	for _, name := range names {
		locks = append(locks, lockledger.Exclusive(name))
	}
	_, err = c.Acquire(limit, locks...)
	return err
}

// bystander only reads, or only writes, a record outside the recorded load.
func (t *trial) bystander(ctx context.Context, writes bool) {
	c, err := t.open(ctx, t.cluster.Profile())
	t.problem(err)
	if err != nil {
		return
	}
	name := t.recordPerShard("bystander")[0]
	t.bystanders.Go(func() {
		// What fails here fails in the recorded load too.
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if !writes {
				_, _ = c.Get(ctx, name)
			} else if g, err := c.Acquire(ctx, lockledger.Exclusive(name)); err == nil {
				g.Set(name, fmt.Append(nil, g.Token(name)))
				_ = g.Commit(ctx)
			}
		}
	})
}

func (t *trial) awaitEvidence(ctx context.Context, accused *node, lied time.Time) error {
	var others []string
	for ctx.Err() == nil {
		held, err := gather.All(ctx, t.operator)
		if err != nil {
			return errors.Join(err, fmt.Errorf("the witnesses held %q", others))
		}
		others = nil
		for _, v := range held.Verdicts {
			named := v.Coordinator == accused.Name || v.Charge == evidence.BadGateway // a trial has one gateway
			if named && v.Charge == t.cheat.Charge && (v.Deposes || !t.cheat.Convicts()) {
				t.record(v, time.Since(lied))
				return nil
			}
			others = append(others, v.Summary)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return fmt.Errorf("the witnesses held %q", others)
}

func (t *trial) record(v *evidence.Verdict, took time.Duration) {
	c := t.caught
	c.Kind, c.Summary = v.Kind, v.Summary
	c.Evidence, c.Cluster = filepath.Join(t.dir, v.FileName()), filepath.Join(t.dir, cluster.FileName)
	t.problem(errors.Join(os.WriteFile(c.Evidence, v.Piece, 0o600), profiles.Save(t.cluster.File, c.Cluster)))
	t.detected(took)
}

func (t *trial) detected(took time.Duration) {
	if t.caught.DetectedMs = milliseconds(took); took > detectWithin {
		t.problem(fmt.Errorf("the evidence took %v", took))
	}
}

// awaitSuccessor expects none after a cheat that only a worker reports.
func (t *trial) awaitSuccessor(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		s, err := t.status(ctx, t.witnesses[0], 0)
		if err == nil && s.Leader != "" && (!slices.Contains(t.cheats, s.Leader) || !t.cheat.CostsTheLead()) {
			t.caught.Successor = s.Leader
			return nil
		}
	}
	return ctx.Err()
}
