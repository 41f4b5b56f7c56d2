package session

import (
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Prover builds a proof. It parses each delivery again, since few proofs are ever asked for and so no grant keeps a tree.
type Prover struct {
	wire.Proof
	parsed map[*accepted][]*wire.Part
}

// Add adds a granted record, with the entry that closed its ticket if that was committed.
func (p *Prover) Add(rec *Record, committed bool) {
	grant := p.show(rec.Grant)
	if grant.Kind == lock.Applied {
		grant.Wrote = *rec.end.written.Content(grant.Name)
	}
	p.Entries = append(p.Entries, grant)
	if committed && !grant.Kind.Passes() {
		ack := p.show(rec.end.ack)
		if ack.Content = grant.Content; ack.Kind == lock.Written {
			ack.Content = *rec.end.written.Content(grant.Name)
		}
		p.Entries = append(p.Entries, ack)
	}
}

func (p *Prover) show(s Source) wire.Shown {
	if p.parsed[s.delivery] == nil {
		if p.parsed == nil {
			p.parsed = map[*accepted][]*wire.Part{}
		}
		p.parsed[s.delivery] = s.delivery.parse()
	}
	return wire.Show(s.delivery.Delivery, p.parsed[s.delivery][s.part:], int(s.index), *s.delivery.opener)
}
