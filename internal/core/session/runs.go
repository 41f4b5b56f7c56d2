package session

import (
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file passes a record along a run: requests of one session that have consecutive tickets on it. Each is offered what
// the one before it has just committed, without a trip to the leader. The shard checks that as it does any early commit.

// place is a ticket in a record's queue.
type place struct {
	name   string
	ticket uint64
}

// waiter is the claim that has a place, of a request that wants a receipt.
type waiter struct {
	request *Request
	claim   uint16
}

// noteQueued is given an entry by which a request has joined a queue, from a receipt or certified.
func (s *Session) noteQueued(r *Request, it *wire.Item) {
	if !r.wantsReceipt() {
		return
	}
	e, at := r.early(), place{string(r.Op.Claims[it.Claim].Name), it.Ticket}
	if e.places == nil {
		e.places = make([]place, len(r.Op.Claims))
	}
	delete(s.wanting.places, e.places[it.Claim])
	e.places[it.Claim], s.wanting.places[at] = at, waiter{r, it.Claim}
}

// passOn offers the records of a request that is committing early to the session's requests with the next tickets.
// The last of a run takes over the hurry of the first, so that their commits can share a frame.
func (s *Session) passOn(r *Request, writes []wire.Write) (next []*Request) {
	for i, claim := range r.Op.Claims {
		rec := r.early().offer[i]
		rec.Ticket++
		w, found := s.wanting.places[place{string(claim.Name), rec.Ticket}]
		if !found || claim.Mode != lock.Exclusive {
			continue
		}
		if at, written := slices.BinarySearchFunc(writes, i, wire.Write.Compare); written && rec.Version == 0 {
			continue // the shard chooses a record's first version, and a Once id is now spent
		} else if written {
			rec.Version, rec.Value = rec.Version+1, valueOf(writes[at].Content(claim.Name))
		}
		w.request.early().offer[w.claim], next = rec, append(next, w.request)
	}
	next = slices.DeleteFunc(distinct(next), func(n *Request) bool { return !n.completeOffer() })
	for _, n := range next {
		n.awaited = n.awaited || r.awaited
	}
	r.awaited = r.awaited && len(next) == 0
	return next
}
