package session

import (
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A shard that is short of memory frees a silent session's unacknowledged parts, and says so in the next. A live
// client has usually had them, and only its acknowledgement is late. It then loses nothing.

var errFreed = errors.New("replies were lost on their way, and the cluster has had to free its copies")

func saysFreed(it *wire.Item) bool { return it.Op == wire.GuestOp && it.Answer == wire.Overloaded }

// freedGap is the parts that a session lacks, and that a witness has shown to be freed.
type freedGap struct {
	last  uint64 // of those parts
	since time.Duration
}

// missesFreed is given a certified part that does not follow the session's last, and reports whether those between have been freed.
// The session then ends, unless they may still be on their way from the leader.
func (s *Session) missesFreed(from core.Peer, part *wire.Part) bool {
	for _, it := range part.All {
		if !saysFreed(it) {
			continue
		}
		if from.Role != cluster.Witness || !s.link.linked {
			s.restart(errFreed)
		} else if s.freed.last <= s.stamp.Seq {
			s.freed = freedGap{part.Seq - 1, s.now}
		}
		return true
	}
	return false
}

// stepFreed bounds the wait for the leader's copies, since no witness can make up for those.
func (s *Session) stepFreed() time.Duration {
	if s.freed.last <= s.stamp.Seq {
		return s.never()
	}
	if waited := s.now - s.freed.since; waited < ousting || waited < s.Lease && s.arriving() {
		return s.now + overdueAfter
	}
	s.restart(errFreed)
	return s.now
}
