package ledger

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A frozen or sealed shard draws no ticket. It still takes commits, releases, expiries
// and other shards' outcomes, so its tickets run out. See rules 18 to 21 in models/members/rules.md.
//
// A call that waits in a lower shard comes here only at its turn, so its verbs pass until all lower shards are complete. A worker
// could feign such a call. So only the home's commit writes that pin, and a home that is frozen commits only what it took before.

// freeze is the owner's last order that the shard has taken.
type freeze struct {
	state  cluster.State
	number uint64
}

func (z *freeze) code(c *codec.Coder) {
	codec.U8(c, &z.state)
	codec.U64(c, &z.number)
	c.Require(z.state <= cluster.Sealed, "unknown state")
}

// below has the numbers of two orders: the last that the lower shards must complete, and the last that they have.
type below struct{ awaited, completed uint64 }

func (b *below) code(c *codec.Coder) {
	codec.U64(c, &b.awaited)
	codec.U64(c, &b.completed)
}

func (b *below) mayHaveWaiters() bool { return b.completed < b.awaited }

func (l *Ledger) setFreeze(z freeze) {
	if z != l.freeze && l.shard > 0 && l.has(wire.WaitersPassFreeze) {
		l.below.awaited = z.number
	}
	l.freeze = z
}

func (l *Ledger) frozenFor(verb wire.Verb) bool {
	return l.freeze.state != cluster.Thawed && (verb != wire.Pin && verb != wire.HoldOn || !l.below.mayHaveWaiters())
}

// complete reports whether the shard is frozen, has no ticket, and will draw none.
func (l *Ledger) complete() bool {
	return l.freeze.state != cluster.Thawed && !l.below.mayHaveWaiters() && !l.hasTickets()
}

// announceComplete has a shard that is so tell the next.
func (l *Ledger) announceComplete() {
	if next := l.shard + 1; int(next) < len(l.file.Shards) && l.has(wire.WaitersPassFreeze) && l.complete() {
		l.state(wire.Fact{Kind: wire.IsComplete, Home: wire.Ref{Shard: l.shard, Op: l.freeze.number}, Pin: wire.Ref{Shard: next}})
	}
}

// appendFrozenPins adds an item for each of a session's pins that a frozen shard has drawn.
func (it *item) appendFrozenPins(items []byte) []byte {
	if it.tag = itemFrozenPin; it.l.below.awaited == 0 {
		return items
	}
	for _, req := range it.session.requests.Sorted() {
		if it.op = req.op; req.cross != nil && req.cross.frozen {
			items = codec.Append(items, it)
		}
	}
	return items
}

func (it *item) codeFrozenPin(c *codec.Coder) {
	codec.U64(c, &it.op)
	var req *request
	if it.session != nil {
		req = it.session.requests.Get(it.op)
	}
	if c.Require(req != nil && req.hasHome(), "a frozen pin without a request"); c.Err() == nil && c.Reading() {
		req.cross.frozen = true
	}
}

// takeFreeze answers Busy until the order is complete, so an operator repeats it to find that out.
func (l *Ledger) takeFreeze(by *session, order *cluster.Freeze) wire.Answer {
	asked := freeze{order.State, order.Number}
	switch sealed := l.freeze.state == cluster.Sealed; {
	case !l.may(by, cluster.Operator):
		return wire.Denied
	case asked == l.freeze, sealed && asked.state == cluster.Sealed:
	case asked.state == cluster.Sealed && l.shard != 0:
		return wire.Busy // only the first shard can say that no thaw came first
	case sealed || asked.number <= l.freeze.number:
		return wire.Refused
	case !l.file.OrderedFreeze(*order):
		l.bar(by) // as for a false revocation
		return wire.Denied
	default:
		l.setFreeze(asked)
		l.announceSeal()
	}
	if asked.state != cluster.Thawed && !l.complete() {
		return wire.Busy
	}
	l.announceComplete()
	return wire.Done
}

// hasTickets counts those of orphans too.
func (l *Ledger) hasTickets() bool {
	for _, s := range l.sessions {
		if s.requests.Len() > 0 {
			return true
		}
	}
	return false
}

// announceSeal has a sealed first shard tell the others.
func (l *Ledger) announceSeal() {
	if l.shard != 0 || l.freeze.state != cluster.Sealed {
		return
	}
	for to := uint16(1); int(to) < len(l.file.Shards); to++ {
		l.state(wire.Fact{Kind: wire.IsSealed, Home: wire.Ref{Op: l.freeze.number}, Pin: wire.Ref{Shard: to}})
	}
}

// FreezeNumber is that of the last order that the shard has taken. No order follows a seal.
func (l *Ledger) FreezeNumber() uint64 { return l.freeze.number }

// StateOf takes the ledgers of a cut. It returns Thawed unless all are complete under one order.
func StateOf(ledgers []*Ledger) cluster.State {
	for _, l := range ledgers {
		if l.freeze != ledgers[0].freeze || !l.complete() {
			return cluster.Thawed
		}
	}
	return ledgers[0].freeze.state
}
