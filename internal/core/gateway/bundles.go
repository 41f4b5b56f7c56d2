package gateway

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file packs workers' frames into bundles. Workers take turns, a frame each, so one that sends much waits alone.

var (
	// A worker's further frames wait while it has this much in uncertified bundles.
	maxCarried = load{frames: 64, bytes: 256 << 10}
	// An honest worker never has this much waiting, even if it has sent everything twice.
	maxQueued = load{frames: 1024, bytes: wire.MaxClientMessage}
)

// Once this many bytes wait in all, a worker that has more than its share of them loses its link.
const maxQueuedByAll = 256 << 20

// All workers share the links to the nodes. So only one bulky frame is uncertified at a time, and the others pass those that wait.
// A frame is bulky if it is long, or if it has operations and its worker has just had a very long reply.
const (
	bulkyFrame = 256 << 10
	bulkyReply = 4 << 20
	// So many of the worker's frames with operations count as bulky after such a reply.
	bulkyAfterReply = 4
)

type load struct{ frames, bytes int }

func (l *load) add(f *wire.Frame)    { l.frames, l.bytes = l.frames+1, l.bytes+f.Size() }
func (l *load) remove(f *wire.Frame) { l.frames, l.bytes = l.frames-1, l.bytes-f.Size() }

func (l *load) below(limit load) bool { return l.frames < limit.frames && l.bytes < limit.bytes }

// arrival is a frame that has passed Screen, with what its worker sent ahead of it.
type arrival struct {
	*wire.Frame
	macs  *wire.MACs
	await *wire.Await
}

type bundles struct {
	turns      []*worker // those that have a frame waiting, and room for it
	bulkyTurns []*worker // likewise, if that frame is bulky
	bulkyIn    uint64    // the last bundle with a bulky frame
	queued     load      // by all workers
	sent       []bundle  // not yet certified, oldest first
}

type bundle struct {
	number  uint64
	frames  []wire.Frame
	senders []*worker // of each frame
}

func (b *bundles) enqueue(w *worker, a arrival) {
	w.queue = append(w.queue, a)
	w.queued.add(a.Frame)
	b.queued.add(a.Frame)
	b.list(w)
}

// list gives a worker a turn, if it can use one and has none.
func (b *bundles) list(w *worker) {
	switch {
	case w.listed || len(w.queue) == 0 || !w.carried.below(maxCarried):
	case w.bulky():
		w.listed, b.bulkyTurns = true, append(b.bulkyTurns, w)
	default:
		w.listed, b.turns = true, append(b.turns, w)
	}
}

// bulky reports whether the worker's next frame is.
func (w *worker) bulky() bool {
	return w.queue[0].Size() >= bulkyFrame || w.bulkyLeft > 0 && len(w.queue[0].Ops) > 0
}

func (b *bundles) overfull(w *worker) bool {
	return !w.queued.below(maxQueued) || b.queued.bytes > maxQueuedByAll && w.queued.bytes >= maxQueuedByAll/max(len(b.turns)+len(b.bulkyTurns), 1)
}

func (b *bundles) dropQueue(w *worker) {
	b.queued = load{b.queued.frames - w.queued.frames, b.queued.bytes - w.queued.bytes}
	if w.queue, w.queued = nil, (load{}); w.listed {
		b.turns, b.bulkyTurns = without(b.turns, w), without(b.bulkyTurns, w)
	}
}

// next takes the frame whose turn it is.
func (b *bundles) next(turns *[]*worker) (*worker, arrival) {
	w := (*turns)[0]
	a := w.queue[0]
	if (*turns)[0], *turns = nil, (*turns)[1:]; len(a.Ops) > 0 {
		w.bulkyLeft = max(w.bulkyLeft-1, 0)
	}
	w.queue, w.listed = slices.Delete(w.queue, 0, 1), false
	w.queued.remove(a.Frame)
	b.queued.remove(a.Frame)
	w.carried.add(a.Frame)
	b.list(w)
	return w, a
}

func (g *Gateway) stepBundles() time.Duration {
	b, room := &g.bundles, wire.BundleRoom(g.uplink.Witnesses())
	if !g.serves() {
		return g.never()
	}
	if len(b.bulkyTurns) > 0 && b.bulkyIn <= g.uplink.Stamped() {
		if due := g.uplink.Due(g.now, true, b.hasWrite); g.now < due {
			return due
		}
		if len(b.turns) > 0 {
			g.sendBundle(&b.turns, room)
		}
		g.sendBundle(&b.bulkyTurns, 0)
		b.bulkyIn = g.uplink.Made()
	}
	for len(b.turns) > 0 {
		if due := g.uplink.Due(g.now, b.fills(room), b.hasWrite); g.now < due {
			return due
		}
		g.sendBundle(&b.turns, room)
	}
	return g.never()
}

// fills reports whether the workers that have a turn have a whole bundle waiting.
func (b *bundles) fills(room int) bool {
	if b.queued.bytes < room {
		return false
	}
	return slices.ContainsFunc(b.turns, func(w *worker) bool {
		room -= w.queued.bytes
		return room <= 0
	})
}

// hasWrite reports whether any of those workers asks for an exclusive lock.
func (b *bundles) hasWrite() bool {
	writes := func(a arrival) bool { return evidence.FirstClaim(a.Frame, lock.Exclusive) != nil }
	return slices.ContainsFunc(b.turns, func(w *worker) bool { return slices.ContainsFunc(w.queue, writes) })
}

// sendBundle sends as many frames as fit, and at least one.
func (g *Gateway) sendBundle(turns *[]*worker, room int) {
	b, witnesses, unlinked := &g.bundles, g.uplink.Witnesses(), g.uplink.Unlinked()
	most := min(b.queued.frames, room/new(wire.Frame).Size())
	cargo := session.Cargo{Frames: make([]wire.Frame, 0, most), Receipts: g.wantReceipts > 0}
	senders := make([]*worker, 0, most)
	for len(*turns) > 0 {
		if room -= (*turns)[0].queue[0].Size(); room < 0 && len(senders) > 0 {
			break
		}
		w, a := b.next(turns)
		senders, cargo.Frames = append(senders, w), append(cargo.Frames, *a.Frame)
		switch cargo.Urgent = cargo.Urgent || a.macs != nil && a.macs.Urgent; {
		case a.Unsigned():
		case a.macs != nil && len(a.macs.List) == witnesses:
			cargo.MACs = append(cargo.MACs, a.macs.List...)
		default:
			cargo.MACs = append(cargo.MACs, make([]sig.MAC, witnesses)...)
		}
		if a.await != nil || unlinked {
			cargo.Awaits = append(cargo.Awaits, wire.Await{Hello: wire.Hello{Session: a.Session, Acked: a.Acked}, Frame: a.Number, Unlinked: unlinked})
		}
	}
	b.sent = append(b.sent, bundle{g.uplink.Carry(g.now, &cargo), cargo.Frames, senders})
	g.counts.Bundles++
	g.counts.Frames += uint64(len(senders))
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
		b.sent = slices.Delete(b.sent, 0, 1)
	}
}
