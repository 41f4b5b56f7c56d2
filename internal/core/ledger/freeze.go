package ledger

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A frozen or sealed shard draws no ticket. It still takes commits, releases, expiries
// and other shards' outcomes, so its tickets run out. See rules 18 to 21 in models/members/rules.md.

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

// takeFreeze answers Busy until the order is complete, so an operator repeats it to find that out.
func (l *lane) takeFreeze(by *session, order *cluster.Freeze) wire.Answer {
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
		l.freeze = asked
		l.announceSeal()
	}
	if asked.state != cluster.Thawed && l.hasTickets() {
		return wire.Busy
	}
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

// StateOf takes the ledgers of a cut. It returns Thawed unless all are complete under one order.
func StateOf(ledgers []*Ledger) cluster.State {
	for _, l := range ledgers {
		if l.freeze != ledgers[0].freeze || l.hasTickets() {
			return cluster.Thawed
		}
	}
	return ledgers[0].freeze.state
}
