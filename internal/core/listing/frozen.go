package listing

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// listFrozen gives values only in a complete freeze. No transfer is half written then, and no grant waits for the encoding.
func (s *Server) listFrozen(to core.Peer, names feed.Wanted) {
	for _, name := range names {
		if !s.mayRead(to, name) {
			return
		}
	}
	var answer feed.Frozen
	if l := s.view.Ledger(); standsStill(l) {
		answer.Tip = l.Tip()
		for _, name := range names {
			if r, _ := l.Record(name); r.HasValue && !wire.IsOnce(name) {
				answer.Records = append(answer.Records, feed.Write{Name: name, Version: r.After.Version, New: append([]byte{}, r.Value...)})
			}
		}
	}
	s.respond(answer, to)
}

func standsStill(l Ledger) bool {
	if l.State() == cluster.Thawed {
		return false
	}
	for range l.Locked {
		return false
	}
	return true
}
