package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/hold"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Witnesses carry parcels between shards, each to its own site's witness of the
// other shard. Any two majorities share a site, and no coordinator is on the
// way, so all that a leader can do is not stamp one, which its witnesses see.

// One shard's parcels are kept up to this size, and one more. It states the facts of the rest again.
// The leader is given as much at a time of all shards', so that they never crowd its countersignatures out.
const parcelBytes = 1 << 20

type carrier struct {
	// outgoing runs from the oldest batch with parcels that has no certificate in the log, to the tip.
	outgoing []outgoing
	incoming []*incoming
	bytes    map[uint16]int // of those, by their shard
	stamped  map[wire.Origin]time.Duration
}

type outgoing struct {
	header   wire.Header
	position wire.Position
	result   *ledger.Result // if it has parcels
}

type incoming struct {
	*wire.Carried
	size int
	debt
	sent time.Duration
	// alone is set while the peers may lack it.
	alone bool
}

// carry is given every batch that enters the log.
func (w *Witness) carry(b *pending) {
	k := &w.carrier
	for i := range b.Parsed.Carried {
		k.done(b.Parsed.Carried[i].Origin(), w.now)
	}
	for n := len(k.outgoing); n > 0 && k.outgoing[n-1].position.Hash != b.Header.Prev; n-- {
		k.outgoing = k.outgoing[:n-1] // undone
	}
	if s := b.Parsed.Settles; s != nil {
		w.dispatch(s)
	}
	if len(b.result.Parcels) > 0 {
		k.outgoing = append(k.outgoing, outgoing{b.Header, b.Position, b.result})
	} else if len(k.outgoing) > 0 {
		k.outgoing = append(k.outgoing, outgoing{b.Header, b.Position, nil})
	}
}

// dispatch sends the parcels that a certificate covers.
func (w *Witness) dispatch(s *wire.Settlement) {
	k := &w.carrier
	var headers []wire.Header
	for _, o := range k.outgoing {
		if o.position.Index <= s.Position.Index {
			headers = append(headers, o.header)
		}
	}
	for i, o := range k.outgoing[:len(headers)] {
		// One that is catching up would only repeat old news.
		for j := 0; o.result != nil && j < len(o.result.Parcels) && w.good(); j++ {
			m := o.result.Carry(j, headers[i:], s.Certificate)
			w.env.Send(core.Counterpart(m.Parcel.To), m)
		}
	}
	k.outgoing = slices.Delete(k.outgoing, 0, len(headers))
	for len(k.outgoing) > 0 && k.outgoing[0].result == nil {
		k.outgoing = k.outgoing[1:]
	}
}

func (k *carrier) find(o wire.Origin) int {
	return slices.IndexFunc(k.incoming, func(in *incoming) bool { return in.Origin() == o })
}

func (k *carrier) done(o wire.Origin, now time.Duration) {
	if k.stamped == nil {
		k.stamped = map[wire.Origin]time.Duration{}
	}
	k.stamped[o] = now
	if i := k.find(o); i >= 0 {
		k.bytes[o.Shard] -= k.incoming[i].size
		k.incoming = slices.Delete(k.incoming, i, i+1)
	}
}

func (w *Witness) receiveCarried(from core.Peer, m *wire.Carried) {
	k := &w.carrier
	if _, stamped := k.stamped[m.Origin()]; stamped || k.find(m.Origin()) >= 0 || k.bytes[m.Origin().Shard] >= parcelBytes {
		return
	}
	if err := verify.Carried(w.Common, w.Shard, m); err != nil {
		w.env.Log().Warn("dropped a parcel", "from", m.Origin().Shard, "err", err)
		return
	}
	if k.bytes == nil {
		k.bytes = map[uint16]int{}
	}
	k.incoming = append(k.incoming, &incoming{Carried: m, size: m.Size(), alone: from.Role == core.Abroad})
	k.bytes[m.Origin().Shard] += m.Size()
}

func (w *Witness) stepCarry() {
	k := &w.carrier
	maps.DeleteFunc(k.stamped, func(_ wire.Origin, at time.Duration) bool { return w.now-at > stampedFor })
	given, bytes := 0, 0
	for ; given < len(k.incoming) && bytes < parcelBytes; given++ {
		bytes += k.incoming[given].size
	}
	travel := time.Duration(bytes) * time.Second >> 20
	for _, in := range k.incoming[:given] {
		if w.working() {
			w.couldPay(&in.debt, evidence.WithheldOutcome)
		}
		if !w.epoch.opened || in.epoch == w.promise() && w.now-in.sent < remindEvery+travel {
			continue
		}
		w.demand(&in.debt)
		particulars := evidence.Particulars{Number: in.Origin().Index, Delay: w.age(&in.debt)}
		if particulars.Delay > hold.Patience+travel {
			w.rule.Ignored(evidence.WithheldOutcome, particulars)
		}
		if w.handedOn(&in.debt, hold.Patience+travel) {
			w.recordHandedOn(&in.debt, particulars)
		}
		// It takes f+1 to replace a leader. Telling them of every parcel would triple what parcels cost.
		if in.alone && in.sent != 0 {
			in.alone = false
			w.toPeers(in.Carried)
		}
		in.sent = w.now
		w.toLeader(in.Carried)
	}
}
