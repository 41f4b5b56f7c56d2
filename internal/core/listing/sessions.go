package listing

import (
	"strconv"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Session is one that has a short id which was asked for.
type Session struct {
	ID  wire.SessionID `json:"id"`
	Key sig.PublicKey  `json:"key"`
	// Signer is set if all sessions of its client have the same one.
	Signer sig.PublicKey `json:"signer,omitzero"`
}

// Any key can copy a short id, and its copies must not crowd the true session out of the list.
const listedPerKey = 4

// ListSessions looks through all sessions, so only those who may evict one may ask.
func (s *Server) ListSessions(to core.Peer, short string) {
	id, err := strconv.ParseUint(short, 16, 64)
	if err != nil || to.Role != cluster.Operator {
		s.env.Send(to, &wire.Response{Problem: "only an operator may look a session up, by its 16 hex digits"})
		return
	}
	var found []Session
	listed := map[sig.PublicKey]int{}
	for _, id := range s.view.Ledger().Sessions(wire.ShortID(id)) {
		holder, _ := s.view.Ledger().Holder(id)
		listed[holder.Key]++
		if listed[holder.Key] <= listedPerKey && len(found) < MaxListed {
			found = append(found, Session{id, holder.Key, s.view.Ledger().Signer(id)})
		}
	}
	s.respond(found, to)
}

// ListClient lists the sessions that a client can still use, whatever their short ids. It is named by its enrolled key
// and then its signer. Any key can copy a signer into a first frame, so the signer alone would name others' sessions too.
func (s *Server) ListClient(to core.Peer, client []byte) {
	const size = len(sig.PublicKey{})
	if len(client) != 2*size || to.Role != cluster.Operator {
		s.env.Send(to, &wire.Response{Problem: "only an operator may look a client up, by its key and signer"})
		return
	}
	ids := s.view.Ledger().SignedBy(sig.PublicKey(client[:size]), sig.PublicKey(client[size:]))
	s.respond(ids[:min(len(ids), MaxListed)], to)
}
