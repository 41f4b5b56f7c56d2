package listing

import (
	"strconv"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Session is one that has an id which was asked for.
type Session struct {
	ID     wire.SessionID `json:"id"`
	Client wire.Identity  `json:"client"`
}

// Any key can copy a short id, and its copies must not crowd the true session out of the list.
const listedPerKey = 4

// ListSessions lists the sessions with a short id, or the one with a whole id. It looks through
// all sessions, so only those who may evict one may ask.
func (s *Server) ListSessions(to core.Peer, id string) {
	var whole wire.SessionID
	short, err := strconv.ParseUint(id, 16, 64)
	if err != nil && whole.UnmarshalText([]byte(id)) == nil {
		short, err = uint64(whole.Short()), nil
	}
	if err != nil || to.Role != cluster.Operator {
		s.env.Send(to, &wire.Response{Problem: "only an operator may look a session up, by its short or whole id"})
		return
	}
	var found []Session
	listed := map[sig.PublicKey]int{}
	for _, session := range s.view.Ledger().Sessions(wire.ShortID(short)) {
		if whole != (wire.SessionID{}) && session != whole {
			continue
		}
		client := s.view.Ledger().Client(session)
		if listed[client.Key]++; listed[client.Key] <= listedPerKey && len(found) < MaxListed {
			found = append(found, Session{session, client})
		}
	}
	s.respond(found, to)
}
