package ledger

import "github.com/lockledger/lockledger/internal/protocol/wire"

// commitIf is a commit that its client has made from a receipt, which may have been false or undone.
// Unless the request holds exactly the values that the client saw, it is stale, and the request keeps its place.
// That answer comes before any other refusal, since a false value could have caused the others.
func (l *Ledger) commitIf(s *session, op *wire.Op) wire.Answer {
	if req := s.requests.Get(op.Number); req != nil && !l.holdsBasis(req, op) {
		return wire.Stale
	}
	return l.release(s, op)
}

func (l *Ledger) holdsBasis(req *request, op *wire.Op) bool {
	return req.holds() && !req.pinned() && req.job == nil &&
		l.isBasis(op, len(req.claims), func(i int) *record { return l.record(&req.claims[i]) })
}

// isBasis reports whether a request's records hold what a commit-if expects.
func (l *Ledger) isBasis(op *wire.Op, claims int, recordOf func(int) *record) bool {
	basis := make(wire.Basis, 0, wire.UsualBasis)
	for i := range claims {
		r := recordOf(i)
		version := r.last.Version()
		if version == 0 {
			version = l.stateOf(r).Shown()
		}
		basis = basis.Add(r.last.Content(), version)
	}
	return basis.Hash() == op.Hash
}
