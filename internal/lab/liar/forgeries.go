package liar

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file is a gateway that forges unsigned frames for a worker that has named it. Rules 3 ran such frames.

// Forgeries are the cheats that do so for one request, and leave the coordinator honest.
var Forgeries = []*Cheat{
	forging("gateway-releases", "releases a held lock", func(v *victim) {
		v.onceHeld(func() { v.forge(v.release(), ownSecret) })
	}),
	forging("gateway-swaps-latch", "puts its own latch on a request, and releases the lock", func(v *victim) {
		swapped := *v.request
		swapped.Light, swapped.Signature, swapped.Tokens = true, sig.Signature{}, wire.Tokens{}.With(ownSecret.Latch())
		v.carryForged(&swapped)
		v.forge(v.release(), ownSecret)
		v.carry(v.request)
	}),
	forging("gateway-writes", "commits a value of its own under a worker's lock", func(v *victim) {
		v.onceHeld(func() {
			v.forge([]wire.Op{{Verb: wire.Commit, Number: v.op.Number, Writes: []wire.Write{{Value: []byte("forged")}}}}, ownSecret)
		})
	}),
	forging("gateway-guesses-renewal", "has a renewal stamped before its worker makes it", func(v *victim) {
		v.onceHeld(func() { v.forge(nil, ownSecret) })
	}),
	forging("gateway-renews-for-ever", "goes on renewing a session that its worker has left", func(v *victim) {
		v.onceHeld(v.renewForEver)
	}),
	GatewayLocks,
}

func forging(name, does string, forge func(*victim)) *Cheat {
	return &Cheat{Name: name, Does: "is honest, while a gateway " + does, Needs: LyingGateway, forge: forge}
}

// Forges reports whether the lie is a gateway's forged frame.
func (c *Cheat) Forges() bool { return c.forge != nil }

// By then a free lock has been granted.
const heldAfter = 50 * time.Millisecond

var ownSecret = wire.Token{1}

// victim is a session that the gateway carries.
type victim struct {
	g      *crooked
	link   core.Peer
	attach *wire.Attach
	last   *wire.Frame // that has been carried
	// request is the frame that the forgery is aimed at. It asks for an exclusive lock in op.
	request *wire.Frame
	op      wire.Op
	forged  bool
}

// forges is given each frame of a worker, and reports whether it has taken it.
func (g *crooked) forges(from core.Peer, f *wire.Frame) bool {
	v := g.victims[from]
	if v == nil || v.last.Session != f.Session {
		v = &victim{g: g, link: from, last: f}
		g.victims[from] = v
	}
	if v.request != nil {
		return !v.forged // or the worker's release might come first
	}
	cheat := g.cheat()
	if v.last = f; f.Via != nil || !v.asksToWrite(f) || cheat == nil {
		return false
	}
	forge := cheat.forge
	if forge == nil && g.meddles() && g.meddles() {
		forge = Forgeries[g.upTo(len(Forgeries))].forge
	} else if forge == nil || g.lied {
		return false
	}
	v.request, v.attach = f, g.attached[from]
	forge(v)
	return true
}

// asksToWrite notes the first exclusive request in a frame.
func (v *victim) asksToWrite(f *wire.Frame) bool {
	for _, op := range decode(f) {
		if op.Verb.TakesToken(false) && op.Claims[0].Mode == lock.Exclusive {
			v.op = op
			return true
		}
	}
	return false
}

func (v *victim) release() []wire.Op { return []wire.Op{{Verb: wire.Release, Number: v.op.Number}} }

func (v *victim) after(d time.Duration, f func()) { v.g.at(v.g.Now()+d, f) }

// onceHeld carries the true request first.
func (v *victim) onceHeld(f func()) {
	v.carry(v.request)
	v.after(heldAfter, f)
}

// carry has the honest gateway take a frame as the worker's, even if that has gone on to another session.
func (v *victim) carry(f *wire.Frame) {
	v.last = f
	if now := v.g.attached[v.link]; now != nil && v.attach != nil {
		for _, m := range []wire.Message{v.attach, f, now} {
			v.g.honest.Receive(v.link, m)
		}
	}
}

// forge carries the frame that follows the last one.
func (v *victim) forge(ops []wire.Op, tokens ...wire.Token) {
	f := v.last.Next()
	f.Light, f.Sent, f.Acked, f.Ops = true, v.last.Sent, v.last.Acked, encode(ops)
	for _, token := range tokens {
		f.Tokens = f.Tokens.With(token)
	}
	v.carryForged(&f)
}

func (v *victim) carryForged(f *wire.Frame) {
	f.Rehash()
	v.carry(f)
	v.forged = true
	v.g.noteLie()
}

func (v *victim) renewForEver() {
	if v.forge(nil, ownSecret); v.g.lies() {
		v.after(wire.MinLease/2, v.renewForEver)
	}
}
