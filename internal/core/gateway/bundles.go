package gateway

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file packs workers' frames into bundles, and follows those until they are certified.

type bundles struct {
	turns
	window  window
	bulkyIn uint64   // the last bundle with a bulky frame
	sent    []bundle // not yet certified, oldest first
}

type bundle struct {
	number  uint64
	frames  []wire.Frame
	senders []*worker // of each frame
	at      time.Duration
	bytes   [classes]int
	// The bytes that were uncertified before it left, and after.
	ahead, behind int
}

func (g *Gateway) stepBundles() time.Duration {
	b := &g.bundles
	if !g.serves() {
		return g.never()
	}
	due := g.sendBundles()
	// The leader could prolong any wait for a certificate, by keeping its answer back.
	b.stuck = b.stuck || b.waiting[upkeep] > 0 && !b.window.hasRoom(upkeep)
	if b.stuck = b.stuck || b.waiting[bulky] > 0 || b.waiting[writes] > 0 && (due >= g.never() || !b.window.hasRoom(writes)); b.stuck {
		b.stuck = len(b.sent) > 0 && !g.uplink.Probe()
	}
	return due
}

// sendBundles returns when the next is due.
func (g *Gateway) sendBundles() time.Duration {
	b, room := &g.bundles, wire.BundleRoom(g.uplink.Witnesses())
	if b.waiting[bulky] > 0 && b.bulkyIn <= g.uplink.Stamped() {
		if due := g.uplink.Due(g.now, true, true); g.now < due {
			return due
		}
		if w := b.ready(); w != nil {
			g.sendBundle(w, room)
		}
		g.sendBundle(b.first(bulky), 0)
		b.bulkyIn = g.uplink.Made()
	}
	for w := b.ready(); w != nil; w = b.ready() {
		if due := g.uplink.Due(g.now, b.fills(room), b.waiting[writes] > 0); g.now < due {
			return due
		}
		g.sendBundle(w, room)
	}
	return g.never()
}

// ready returns the worker whose frame is to go next, or nil. It leaves out the bulky ones.
func (b *bundles) ready() *worker {
	for c := range bulky {
		if b.waiting[c] > 0 && b.window.hasRoom(c) {
			return b.first(c)
		}
	}
	return nil
}

// fills reports whether the workers that may go have a whole bundle waiting.
func (b *bundles) fills(room int) bool {
	if b.queued.bytes < room {
		return false
	}
	for c := range bulky {
		for i := 0; i < len(b.lines[c]) && room > 0 && b.window.hasRoom(c); i++ {
			if u := b.lines[c][i]; u.number == u.turns {
				room -= u.queued.bytes
			}
		}
	}
	return room <= 0
}

// sendBundle sends a worker's next frame, and as many more as fit.
func (g *Gateway) sendBundle(w *worker, room int) {
	b, witnesses, unlinked := &g.bundles, g.uplink.Witnesses(), g.uplink.Unlinked()
	most := min(b.queued.frames, room/new(wire.Frame).Size())
	cargo := session.Cargo{Frames: make([]wire.Frame, 0, most), Receipts: g.wantReceipts > 0}
	sent := bundle{senders: make([]*worker, 0, most), at: g.now, ahead: b.window.all() + b.window.open[bulky]}
	for ; w != nil; w = b.ready() {
		size := w.queue[0].Size()
		if room -= size; room < 0 && len(sent.senders) > 0 {
			break
		}
		sent.bytes[w.class] += size
		b.window.open[w.class] += size
		a := b.next(w)
		sent.senders, cargo.Frames = append(sent.senders, w), append(cargo.Frames, *a.Frame)
		switch cargo.Urgent = cargo.Urgent || a.macs != nil && a.macs.Urgent; {
		case a.Unsigned():
		case a.macs != nil && len(a.macs.List) == witnesses:
			cargo.MACs = append(cargo.MACs, a.macs.List...)
		default:
			cargo.MACs = append(cargo.MACs, make([]sig.MAC, witnesses)...)
		}
		if a.await != nil || unlinked {
			await := wire.Await{Hello: wire.Hello{Session: a.Session, Acked: a.Acked}, Frame: a.Number, Unlinked: unlinked}
			if a.await != nil {
				await.Limit = a.await.Limit
			}
			cargo.Awaits = append(cargo.Awaits, await)
		}
	}
	sent.number, sent.frames, sent.behind = g.uplink.Carry(&cargo), cargo.Frames, b.window.all()+b.window.open[bulky]
	b.sent = append(b.sent, sent)
	g.counts.Bundles++
	g.counts.Frames += uint64(len(sent.senders))
}

// settleBundles tells workers of their frames that the log has skipped, and gives them the room of certified bundles back.
func (g *Gateway) settleBundles() {
	b := &g.bundles
	for _, outcome := range g.uplink.Skipped() {
		number, i := wire.SkippedFrame(outcome.Op)
		at := slices.IndexFunc(b.sent, func(sent bundle) bool { return sent.number == number })
		if at < 0 {
			continue // its session has ended
		}
		w, f := b.sent[at].senders[i], &b.sent[at].frames[i]
		if g.counts.Skipped++; outcome.Answer == wire.Denied {
			g.revoked[w.Key] = true
		}
		if !w.gone {
			g.env.Send(w.Peer, &wire.Skipped{Session: f.Session, Frame: f.Number, Why: outcome.Answer})
		}
	}
	for len(b.sent) > 0 && b.sent[0].number <= g.uplink.Stamped() {
		for i, w := range b.sent[0].senders {
			w.carried.remove(&b.sent[0].frames[i])
			b.list(w)
		}
		b.window.certified(&b.sent[0], g.now, g.uplink.Path())
		b.sent = slices.Delete(b.sent, 0, 1)
	}
}
