package liar_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// prepare gives a cheat what it needs, and returns the rule that silences a holder, if any.
func (w *world) prepare(needs liar.Needs) (silence *sim.Rule) {
	if needs&liar.MinorityDown != 0 {
		w.Witnesses[3].Kill()
		w.Witnesses[4].Kill()
	}
	c := w.client(time.Second)
	var claims []wire.Claim
	for shard := range uint16(w.Shards) {
		claims = append(claims, sim.Exclusive(w.record("idle", shard)))
	}
	w.need("a lock in each shard", c.Acquire(claims...).AwaitGrant(time.Second))
	if needs&liar.DeadHolder != 0 {
		c.Kill()
	}
	if needs&liar.PastExpiry != 0 {
		c.Kill()
		w.Run(1500 * ms)
	}
	if needs&liar.SilentHolder != 0 {
		return w.Hold(sim.From(c.Node))
	}
	return nil
}

func worldFor(t *testing.T, c *liar.Cheat, cfg sim.Config) *world {
	if c.Needs&liar.SecondShard != 0 {
		cfg.Shards = 2
	}
	if c.Needs&liar.MinorityDown != 0 {
		cfg.Witnesses = 5
	}
	if c.Accomplice != nil {
		cfg.Coordinators = 3
	}
	return newWorld(t, cfg)
}

func TestEveryCheatLeavesTheStrongestEvidence(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range liar.Cheats {
		if !c.Harmless() && c.Charge != evidence.BadGateway {
			t.Run(c.Name, func(t *testing.T) { catch(t, c, 0) })
		}
	}
}

// These are the cheats of TestDrillLies in e2e, where a test cannot say how busy its machine is.
func TestEvidenceComesInTimeOnStarvedMachines(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"reads-jump-write", "few-signers", "expire-holder", "fork-at-failover"} {
		c, _ := liar.Find(name)
		t.Run(name, func(t *testing.T) { catch(t, c, 50*ms) })
	}
}

// catch plays a cheat, while every job of a server takes up to slow longer.
func catch(t *testing.T, c *liar.Cheat, slow time.Duration) {
	t.Parallel()
	worldFor(t, c, sim.Config{}).catch(c, slow)
}

func (w *world) catch(c *liar.Cheat, slow time.Duration) {
	keys := w.Keys()
	silence := w.prepare(c.Needs)
	think := 10 * ms
	if c.Needs&(liar.SilentHolder|liar.DeadHolder) != 0 {
		think = 200 * ms
	}
	if c.Needs&liar.BusyClients != 0 {
		w.busy(4)
	} else {
		w.contend(think)
		w.work(w.client(0), sim.Shared(w.record("cold", 0)), think)
	}
	if c.Needs&liar.Jobs != 0 {
		w.jobs()
	}
	if c.Needs&liar.Updates != 0 {
		w.updates()
	}
	if c.Needs&liar.Pests != 0 {
		w.pester(w.AddClient(cluster.Reader, 0), wire.Opener{})
	}
	for _, n := range w.Servers() {
		n.Slow = slow
	}
	w.Run(30 * ms)
	leader := w.Leader(0)
	accused := leader
	if w.orders[leader] = (liar.Orders{Cheat: c, Keys: keys}); c.Accomplice != nil {
		accused = w.otherThan(leader)
		w.orders[accused] = liar.Orders{Cheat: c.Accomplice}
	}
	w.need("the lie", w.Until(5*time.Second, func() bool { return w.lied[accused] != 0 }))
	if silence != nil {
		silence.Release()
	}
	w.need("the evidence", w.within(2*time.Second, func() bool {
		v := w.charged(w.Witnesses[0], accused, c.Charge)
		return v != nil && (v.Deposes || !c.Convicts())
	}))
	w.t.Log(w.Now()-w.lied[accused], w.charged(w.Witnesses[0], accused, c.Charge).Summary)
	if c.Charge.Kind() != evidence.KindReport {
		w.need("another leader", w.Until(time.Second, func() bool { return w.Leader(0) != leader && w.Leader(0) != accused }))
	}
	w.need("service", w.serves())
	w.need("the dead holder's locks", c.Needs&liar.DeadHolder == 0 || w.client(0).Acquire(sim.Shared(w.record("idle", uint16(w.Shards-1)))).AwaitGrant(2*time.Second))
	w.clears(leader, accused)
}

// lazy is a witness that, once told to, countersigns whatever it is sent and does nothing else.
type lazy struct {
	core.Core
	env  core.Env
	cfg  replica.Config
	told *bool
}

func (l *lazy) Receive(from core.Peer, m wire.Message) {
	if b, ok := m.(*wire.Completion); ok && *l.told {
		f := l.cfg.Member.File
		s := wire.Countersignature{Witness: uint8(f.Shards[l.cfg.Shard].Witness(l.cfg.Member.Credential.Key)), Seen: l.env.Wall()}
		s.Signature = l.cfg.Member.Key.Sign(s.Digest(f.ID, b.Header.Epoch, b.Header.Digest(f.ID)))
		l.env.Send(from, &wire.Countersigned{Epoch: b.Header.Epoch, Index: b.Header.Index, Countersignature: s})
	} else if !*l.told {
		l.Core.Receive(from, m)
	}
}

func (l *lazy) Step() time.Duration {
	if *l.told {
		return l.env.Now() + time.Hour
	}
	return l.Core.Step()
}

func TestWorkersCatchCheatsThatWitnessesCountersign(t *testing.T) {
	t.Parallel()
	for name, charges := range map[string][]evidence.Charge{
		"reads-jump-write": {evidence.JumpedQueue, evidence.PassedOver},
		"swap-writers":     {evidence.JumpedQueue, evidence.PassedOver},
		"two-holders":      {evidence.Conflict},
		"stale-value":      {evidence.StaleValue},
		"replay-grant":     {evidence.FalseDelivery},
		"stamp-old-grant":  {evidence.WrongReply},
		"wrong-sum":        {evidence.WrongReply},
		"ignore-floor":     {evidence.WrongReply},
		"jump-apply":       {evidence.JumpedQueue},

		"false-signers": {evidence.FalseCertificate}, "few-signers": {evidence.FalseCertificate},
		"repeated-signer": {evidence.FalseCertificate}, "mixed-epochs": {evidence.FalseCertificate},
		"other-shards-certificate": {evidence.FalseCertificate}, "other-clusters-certificate": {evidence.FalseCertificate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := liar.Find(name)
			w := worldFor(t, c, sim.Config{})
			told := false
			for _, n := range w.Witnesses {
				n.Load = func(cfg replica.Config) (func(core.Env) core.Core, error) {
					honest, err := witness.Load(cfg, true)
					return func(env core.Env) core.Core { return &lazy{honest.Start(env), env, cfg, &told} }, err
				}
				n.Restart()
			}
			w.prepare(c.Needs)
			if w.contend(10 * ms); c.Needs&liar.Jobs != 0 {
				w.jobs()
			}
			w.need("service", w.serves())
			told = true
			w.cheat(w.Leader(0), name)

			finders := map[*sim.Client]bool{}
			for _, charge := range charges {
				var found *evidence.Verdict
				w.need("a worker's own evidence of "+charge.String(), w.Until(time.Second, func() bool {
					for client, made := range w.made {
						if i := slices.IndexFunc(made, func(v *evidence.Verdict) bool { return v.Charge == charge }); i >= 0 && !finders[client] {
							found, finders[client] = made[i], true
							return true
						}
					}
					return false
				}))
				if _, err := evidence.Check(w.File, found.Piece); err != nil {
					t.Fatal(err)
				}
				if bad, ok := found.Exhibit.(*evidence.BadDelivery); ok && len(bad.Certificate.Signers) == 0 {
					t.Error("the witnesses did not countersign the lie")
				}
				if charge != evidence.FalseCertificate && !strings.Contains(found.Summary, `"hot`) {
					t.Errorf("the record is not named: %s", found.Summary)
				}
			}
			w.Run(50 * ms) // in which a worker that acted on the lie would fail the test
		})
	}
}

func TestFramesOfAForgottenSessionCannotReturn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{Hasty: true})
	gone := w.client(0)
	var first *wire.Frame
	w.Tap(func(p *sim.Packet) {
		if f, ok := p.Message.(*wire.Frame); ok && first == nil {
			first = f
		}
	})
	call := gone.Acquire(sim.Exclusive("a"))
	w.need("a grant", call.AwaitGrant(time.Second))
	call.Release()
	w.need("its release", call.AwaitEnd(time.Second))
	gone.Kill()
	for _, n := range w.Witnesses {
		n.StepWall(2 * wire.ForgetAfter)
	}
	w.need("the session to be forgotten", w.within(time.Second, func() bool { return w.Witnesses[0].Witness(0).Status().Sessions == 0 }))
	// The cheat's entries would be false even if the rules took the frame, so those are tried first.
	leader := w.Leader(0)
	gone.Another().Send(0, leader, first)
	if w.within(200*ms, func() bool { return w.Witnesses[0].Witness(0).Status().Sessions > 0 }) {
		t.Fatal("the session has come back")
	}
	w.cheat(leader, "replay-frames")
	w.need("a finding", w.within(time.Second, func() bool {
		v := w.charged(w.Witnesses[0], leader, evidence.WrongResult)
		return v != nil && v.Deposes
	}))
	w.need("the record to be free", w.client(0).Try(sim.Exclusive("a")).AwaitGrant(2*time.Second))
}

func TestAClientsClockStepAccusesNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	writers, readers := w.contend(5 * ms)
	for _, c := range []*sim.Client{writers[0], readers[0]} {
		for _, step := range []time.Duration{-10 * time.Minute, 10 * time.Minute, 500 * ms, -500 * ms} {
			w.need("commits", w.serves())
			c.StepWall(step)
			w.Run(200 * ms)
		}
	}
	for c, made := range w.made {
		t.Errorf("%s: %s", c, made[0].Summary)
	}
}

func TestAStagedCrashLeavesTheVoidReceipt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	c, leader := w.client(0), w.Leader(0)
	w.work(w.client(0), sim.Shared("a"), 5*ms)
	w.cheat(leader, "staged-crash")
	w.cheat(w.otherThan(leader), "reads-first")
	w.Run(20 * ms)
	w.need("the write's grant", c.Acquire(sim.Exclusive("a")).AwaitGrant(3*time.Second))
	w.need("the report", w.within(time.Second, func() bool { return w.charged(w.Witnesses[0], leader, evidence.VoidReceipt) != nil }))
}

func TestGarblingItsSignatureSpoilsNoWorkersProof(t *testing.T) {
	t.Parallel()
	w := newWorld(t, sim.Config{})
	w.Drop(sim.Is[*wire.Delivery], func(p *sim.Packet) bool {
		d, _ := p.Message.(*wire.Delivery)
		if verify.Header(w.File, &d.Header) != nil {
			return false
		}
		garbled := *d
		garbled.Header.Signature[0]++
		w.After(0, func() { p.From.Send(0, p.To, &garbled) })
		return true
	})
	call := w.client(0).Acquire(sim.Exclusive("a"))
	w.need("a grant", call.AwaitGrant(time.Second))
	prover := session.Prover{Proof: wire.Proof{Cluster: w.File.ID}}
	prover.Add(&call.Request.Records[0], false)
	proof := &prover.Proof
	if _, err := verify.Proof(w.File, codec.Append(nil, proof)); err == nil {
		t.Fatal("a false signature verifies")
	}
	verify.Mend(w.File, proof)
	if _, err := verify.Proof(w.File, codec.Append(nil, proof)); err != nil {
		t.Fatal(err)
	}
}

// Neither history reaches a witness in its epoch, so only the workers' receipts can meet.
func TestForkThatOnlyWorkersSeeIsProved(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c, _ := liar.Find("fork-at-failover")
		w := worldFor(t, c, sim.Config{Seed: seed})
		w.prepare(c.Needs)
		w.contend(10 * ms)
		w.Run(30 * ms)
		leader := w.Leader(0)
		w.Drop(sim.From(leader), sim.IsBatch, func(p *sim.Packet) bool {
			w.After(0, func() {
				if w.lied[leader] == 0 {
					w.Deliver(p)
				}
			})
			return true
		})
		w.orders[leader] = liar.Orders{Cheat: c}
		w.need("the lie", w.Until(5*time.Second, func() bool { return w.lied[leader] != 0 }))
		w.need("the proof", w.within(2*time.Second, func() bool { return w.charged(w.Witnesses[1], leader, evidence.Forked) != nil }))
	}
}
