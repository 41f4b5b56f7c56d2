package desk

import (
	"slices"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Awaits reports whether Deliver would answer any client or gateway from this batch.
func (d *Desk) Awaits(result *ledger.Result) bool {
	for i := 0; len(d.overdue)+len(d.gateways) > 0 && i < len(result.Parts); i++ {
		p := &result.Parts[i]
		direct := func(o *overdue) bool { return answers(p, &o.Await) }
		carried := func(g *gateway) bool {
			a, awaited := g.awaited[p.Session]
			return awaited && answers(p, &a)
		}
		if slices.ContainsFunc(d.overdue[address{p.Session, p.Key}], direct) || slices.ContainsFunc(d.gateways, carried) {
			return true
		}
	}
	return false
}

// answers reports whether p is a part that its session has asked for.
func answers(p *ledger.Part, a *wire.Await) bool { return p.Frame >= a.Frame || a.Unlinked }
