package session

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a grant from its caller while too little of the lease is left. A lease counts from when its frame was made, so a
// request that has queued has used it up. Waiting for a respite or a renewal costs the caller time, where the grant would be lost.

// A route that leaves a thin lease for so many leases in a row is taken to be that long.
const thinLeases = 4

// leaseIsThin reports whether grants should wait. On a long route they wait for just one renewal.
func (s *Session) leaseIsThin() bool {
	return !s.leaseIsAmple() && (!s.longRoute || s.heldAt == 0 || s.respites.renewed < s.heldAt)
}

// leaseIsAmple leaves a holder the time to get a respite. Behind a gateway, its plea can queue too.
func (s *Session) leaseIsAmple() bool {
	if s.route.carrier != nil {
		return s.trustUntil-s.now >= s.Lease/2
	}
	return s.trustUntil-s.now >= wire.RespiteFor(s.Lease)/2
}

// holdsBack reports whether a caller waits for nothing but more lease.
func (s *Session) holdsBack() bool {
	return slices.ContainsFunc(s.heldBack, func(r *Request) bool { return r.closing == 0 && !r.finished })
}

// tellWithHeldBack is tellAll for when the lease may have grown.
func (s *Session) tellWithHeldBack(changed []*Request) []*Request {
	changed, s.heldBack = append(changed, s.heldBack...), nil
	s.tellAll(changed)
	if s.heldAt = cmp.Or(s.heldAt, s.now); len(s.heldBack) == 0 {
		s.heldAt = 0
	}
	s.longRoute = !s.leaseIsAmple() && (s.longRoute || s.heldAt != 0 && s.now-s.heldAt >= thinLeases*s.Lease)
	return changed
}
