package session

import (
	"errors"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A shard that is short of memory frees a silent session's unacknowledged parts, and says so in the next. A live
// client has usually had them, and only its acknowledgement is late. It then loses nothing.

var errFreed = errors.New("replies were lost on their way, and the cluster has had to free its copies")

func saysFreed(it *wire.Item) bool { return it.Op == wire.GuestOp && it.Answer == wire.Overloaded }

// missesFreed is given a certified part that does not follow the session's last, and reports whether those between have been freed.
// The session then ends, unless they may still be on their way from the leader.
func (s *Session) missesFreed(from core.Peer, part *wire.Part) bool {
	for _, it := range part.All {
		if !saysFreed(it) {
			continue
		}
		if from.Role != cluster.Witness || !s.link.linked || s.now-s.link.heard > s.Lease && !s.arriving() {
			s.restart(errFreed)
		}
		return true
	}
	return false
}
