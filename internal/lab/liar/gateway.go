package liar

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/gateway"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is a gateway that lies at random: to its workers about the cluster, and to the cluster about its workers.

// GatewayLies leaves the coordinator honest.
var GatewayLies = &Cheat{
	Name: "lying-gateway", Does: "is honest, while a gateway alters, drops and repeats replies, forges frames and tries to get it blamed",
	Charge: evidence.BadGateway, Needs: LyingGateway,
}

// GatewayAlters changes each signed frame that has operations, and bundles it under its worker's signature.
var GatewayAlters = forging("gateway-alters", "changes its workers' signed frames", func(*victim) {})

// GatewayLocks asks for the record "unasked" in a worker's session.
var GatewayLocks = forging("gateway-locks", "takes a lock in a worker's name", func(v *victim) {
	op := v.op
	op.Number++
	op.Claims = []wire.Claim{op.Claims[0]}
	op.Claims[0].Name = []byte("unasked")
	v.onceHeld(func() { v.forge([]wire.Op{op}, ownSecret.Latch()) })
})

// Gateway makes one shard's core of a gateway. It is honest unless its cheat needs a LyingGateway.
func (p *Plan) Gateway(env core.Env, cfg session.Config) core.Core {
	cfg.Signer = sig.NewPrivateKey(sha256.Sum256(fmt.Append(nil, env.Rand())))
	cfg.Observer = true // its own lies would make its session report the leader
	g := &crooked{meddler: meddler{Env: &forgiving{Env: env}}, plan: p, signer: cfg.Signer}
	g.victims, g.attached = map[core.Peer]*victim{}, map[core.Peer]*wire.Attach{}
	g.honest = gateway.New(g, cfg)
	return g
}

// crooked is the honest gateway's Env, and the Core that the world sees.
type crooked struct {
	meddler
	plan   *Plan
	honest *gateway.Gateway
	signer *sig.PrivateKey
	lied   bool
	// The witnesses get a false version of this bundle, and the leader gets the true one late.
	twoFaced uint64
	// By the workers' links.
	victims  map[core.Peer]*victim
	attached map[core.Peer]*wire.Attach
}

// cheat is nil while the gateway is honest.
func (g *crooked) cheat() *Cheat {
	if c := g.plan.Orders().Cheat; c != nil && c.Needs&LyingGateway != 0 {
		return c
	}
	return nil
}

func (g *crooked) lies() bool { return g.cheat() != nil }

func (g *crooked) noteLie() {
	if !g.lied && g.plan.Lied != nil {
		g.plan.Lied()
	}
	g.lied = true
}

func (g *crooked) atRandom() bool {
	c := g.cheat()
	return c != nil && c.forge == nil
}

func (g *crooked) meddles() bool { return g.atRandom() && g.upTo(meddleEvery) == 0 }

// Screen implements core.Screener.
func (g *crooked) Screen(f []wire.Frame) []bool { return g.honest.Screen(f) }

// Status is that of the honest gateway.
func (g *crooked) Status() gateway.Status { return g.honest.Status() }

// Disconnected implements core.Core.
func (g *crooked) Disconnected(p core.Peer) {
	delete(g.victims, p)
	delete(g.attached, p)
	g.honest.Disconnected(p)
}

// Step implements core.Core.
func (g *crooked) Step() time.Duration { return g.step(g.honest) }

// Receive implements core.Core.
func (g *crooked) Receive(from core.Peer, m wire.Message) {
	if !from.Role.IsClient() {
		g.honest.Receive(from, m)
		return
	}
	if plea, ok := m.(*wire.Plea); ok && g.atRandom() {
		g.Env.Send(from, &plea.Respite) // with the worker's own MAC
	}
	if attach, ok := m.(*wire.Attach); ok {
		g.attached[from] = attach
	}
	f, isFrame := m.(*wire.Frame)
	switch {
	case isFrame && g.cheat() == GatewayAlters && len(f.Ops) > 0:
		altered := *f
		altered.Sent++
		altered.Rehash()
		m = &altered
		g.noteLie()
	case isFrame && g.forges(from, f):
		return
	case !g.meddles():
	case isFrame && g.upTo(4) == 0: // and it is carried all the same
		why := []wire.Answer{wire.Busy, wire.NotOpen, wire.Denied, wire.Overloaded}[g.upTo(4)]
		g.Env.Send(from, &wire.Skipped{Session: f.Session, Frame: f.Number, Why: why})
	case g.mistime(func() { g.honest.Receive(from, m) }):
		return
	}
	g.honest.Receive(from, m)
}

// Send implements core.Env.
func (g *crooked) Send(to core.Peer, m wire.Message) {
	switch {
	case !g.lies():
		g.Env.Send(to, m)
	case to.Role.IsClient():
		g.toWorker(to, m)
	default:
		g.toServer(to, m)
	}
}

func (g *crooked) toWorker(to core.Peer, m wire.Message) {
	if d, ok := m.(*wire.Delivery); ok && !g.lied && g.atRandom() && d.Signature != (sig.Signature{}) {
		// The first lie is one that must be reported. A later one may go to a worker that has already left.
		g.Env.Send(to, withOtherValue(d))
		g.noteLie()
	}
	old := g.plan.loot.swap(m, g.Rand()) // of any worker and any shard
	switch how := g.upTo(4); {
	case !g.meddles():
	case how == 0 && old != nil:
		g.Env.Send(to, old)
	case how == 1 && g.mistime(func() { g.Env.Send(to, m) }):
		return
	case how > 1:
		if forged := g.falsify(m); forged != nil {
			g.Env.Send(to, forged)
		}
	}
	g.Env.Send(to, m)
}

// falsify returns a changed copy of a message to a worker, or nil.
func (g *crooked) falsify(m wire.Message) wire.Message {
	honest, ok := m.(*wire.Delivery)
	if !ok || len(honest.Parts) == 0 || g.upTo(3) == 0 {
		return g.garble(m)
	}
	d := *honest
	switch g.upTo(4) {
	case 0:
		d.Certificate.Signers = nil
	case 1: // as if one witness had sent it
		d.Certificate.Signers, d.Signature = d.Certificate.Signers[:1], sig.Signature{}
	default:
		return withOtherValue(honest)
	}
	return &d
}

// withOtherValue changes a delivery's last byte, which in a grant belongs to the value.
func withOtherValue(honest *wire.Delivery) *wire.Delivery {
	d, n := *honest, len(honest.Parts)-1
	d.Parts = append(slices.Clone(d.Parts[:n]), slices.Clone(d.Parts[n]))
	d.Parts[n][len(d.Parts[n])-1] ^= 1
	return &d
}

func (g *crooked) toServer(to core.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Plea:
		g.repeat(to, m)
		return
	case *wire.Frame:
		if m.IsBundle() && g.meddles() {
			g.twoFaced = m.Number * uint64(g.upTo(2))
			g.at(g.Now()+usualDelay, func() { g.Env.Send(to, m) })
			return
		}
	case *wire.Relay:
		if i := slices.IndexFunc(m.Frames, func(f wire.Frame) bool { return f.IsBundle() && f.Number == g.twoFaced }); i >= 0 {
			forged := *m
			forged.Frames = slices.Clone(m.Frames)
			forged.Frames[i].Carry([]wire.Frame{forgeAfter(&m.Frames[i].Bundled[0])})
			forged.Frames[i].Sign(g.signer)
			g.Env.Send(to, &forged)
			return
		}
	}
	g.Env.Send(to, m)
}

// repeat sends a plea every second, to keep its worker's locks after that has died.
func (g *crooked) repeat(to core.Peer, m *wire.Plea) {
	if g.Env.Send(to, m); g.lies() {
		g.at(g.Now()+time.Second, func() { g.repeat(to, m) })
	}
}

// forgeAfter returns a frame that follows f and releases its first request, under f's signature.
func forgeAfter(f *wire.Frame) wire.Frame {
	next := f.Next()
	next.Sent, next.Signature, next.Ops = f.Sent, f.Signature, encode([]wire.Op{{Verb: wire.Release, Number: wire.NumberOf(f.Ops)}})
	next.Rehash()
	return next
}

// forgeInBundle is a leader that has a gateway's key. It releases a writer's lock in a bundle whose own signature is true.
func forgeInBundle(d *draft) bool {
	key, i := d.plan.Orders().Gateway, slices.IndexFunc(d.body.Frames, func(f wire.Frame) bool { return !f.IsBundle() && writes(&f) })
	if key == nil || i < 0 {
		return false
	}
	victim := &d.body.Frames[i]
	first := d.startAsGateway(key, victim)
	bundle := bundleAfter(&first, key, forgeAfter(victim))
	frames := append(slices.Clone(d.body.Frames), first, bundle)
	slices.SortFunc(frames, wire.CompareFrames)
	return d.withFrames(frames) && d.publish()
}

// forgeAsOtherGateway is a leader that has a gateway's key. It bundles an earlier, unsigned version of each frame that an honest gateway brings.
func forgeAsOtherGateway(l *liar, _ core.Peer, m wire.Message) bool {
	key := l.plan.Orders().Gateway
	honest, ok := m.(*wire.Frame)
	if !ok || key == nil {
		return false
	}
	from := core.Peer{Role: cluster.Gateway, N: -1, Key: key.Credential.Key}
	for _, f := range honest.Bundled {
		if f.Via != nil {
			continue
		}
		if l.asGateway == nil {
			l.asGateway = new(l.startAsGateway(key, &f))
			l.honest.Receive(from, l.asGateway)
		}
		f.Sent, f.Light, f.Signature, f.Tokens = f.Sent-1, true, sig.Signature{}, wire.Tokens{}.With(ownSecret)
		f.Rehash()
		l.asGateway = new(bundleAfter(l.asGateway, key, f))
		l.honest.Receive(from, l.asGateway)
		l.lie()
	}
	return false
}

// startAsGateway returns a first frame with the shard and the send time of another.
func (l *liar) startAsGateway(key *cluster.Member, like *wire.Frame) wire.Frame {
	first := wire.Frame{Shard: like.Shard, Number: 1, Sent: like.Sent, Start: &wire.Start{
		Cluster: l.file.ID, Cited: l.honest.Ledger.Settled().Index, Lease: wire.MinLease, Role: cluster.Gateway, Enrolment: key.Credential.Signature,
	}}
	first.SignFirst(key.Key, key.Key)
	return first
}

func bundleAfter(last *wire.Frame, key *cluster.Member, carried wire.Frame) wire.Frame {
	bundle := last.Next()
	bundle.Sent = last.Sent
	bundle.Carry([]wire.Frame{carried})
	bundle.Sign(key.Key)
	return bundle
}
