package shell

import (
	"maps"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file shares a node's open files and memory between clients' links. One key may take most of them,
// since all workers may share it. No link is ever taken back, since any may be a holder's, and to a witness those look idle.
// The rules look only at how many links each key would have, so the same links fit again after a restart, in any order.

const (
	// The largest key may have this many times the room that it leaves, the next likewise of the rest, and so on.
	greed = 7
	// About what an idle link takes, nearly all of it in TLS.
	perLink = 12 << 10
	// Links may have the memory divided by this whatever else fills it, so that a full node can still be relieved.
	linksShare = 8
	// New links are refused beyond the collector's limit.
	refusePercent = 90
)

// Memory returns the bytes that a process could not do without, and its limit.
type Memory func() (used, limit int64)

type slots struct {
	memory Memory // nil if only files count
	files  int
	staff  int // more for operators, once the others are taken: only they can evict a crowd

	mu          sync.Mutex
	used, extra int
	byKey       map[sig.PublicKey]int
}

type slot struct {
	key   sig.PublicKey
	staff bool
}

// take returns a slot for a client's link, or else the reason why there is none.
func (s *slots) take(client core.Peer) (*slot, answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byKey == nil {
		s.byKey = map[sig.PublicKey]int{}
	}
	verdict := s.add(client.Key)
	if verdict == welcome {
		return &slot{key: client.Key}, welcome
	}
	if client.Role != cluster.Operator || s.extra >= s.staff {
		return nil, verdict
	}
	s.extra++
	return &slot{staff: true}, welcome
}

func (s *slots) count(key sig.PublicKey, links int) {
	s.used += links
	if s.byKey[key] += links; s.byKey[key] == 0 {
		delete(s.byKey, key)
	}
}

// add counts one more link of a key, if all of them then fit.
func (s *slots) add(key sig.PublicKey) (verdict answer) {
	var used, limit int64
	if s.memory != nil {
		used, limit = s.memory()
	}
	switch s.count(key, 1); {
	case !s.shared(s.files):
		verdict = crowded
	case s.memory != nil && (!s.shared(int((core.NewBudget(limit, 1).Links+perLink-1)/perLink)) || s.fills(key, used, limit)):
		verdict = noMemory
	default:
		return welcome
	}
	s.count(key, -1)
	return verdict
}

// shared reports whether the links fit a room, and the largest keys leave their part of it to the others.
func (s *slots) shared(room int) bool {
	if s.used <= room/(greed+1)*greed {
		return true // whoever has them
	}
	allowed, taken := 0, 0
	for _, links := range slices.Backward(slices.Sorted(maps.Values(s.byKey))) {
		allowed += ((room-allowed)*greed + greed) / (greed + 1)
		if taken += links; taken > allowed {
			return false
		}
	}
	return true
}

// fills reports whether the memory is too full for a key's newest link. That leaves out
// the other keys' share beside the largest, which may have come before the memory filled.
func (s *slots) fills(key sig.PublicKey, used, limit int64) bool {
	fullWithout := func(links int) bool {
		return int64(s.used-1-links)*perLink > limit/linksShare && used-int64(links)*perLink >= limit/100*refusePercent
	}
	if !fullWithout(0) {
		return false
	}
	largest := slices.Max(slices.Collect(maps.Values(s.byKey)))
	others, share := s.used-largest, largest/greed
	owed := s.byKey[key] < largest && others <= share
	return !owed && fullWithout(min(others, share))
}

// give is called once a link has ended. The slot is nil if it had none.
func (s *slots) give(link *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case link == nil:
	case link.staff:
		s.extra--
	default:
		s.count(link.key, -1)
	}
}
