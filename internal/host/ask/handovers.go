package ask

import (
	"context"
	"fmt"
	"sync"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// HandOvers fetches hand-overs for an agent's callers, each only once however many ask. Any goroutine may use it.
type HandOvers struct {
	mu    sync.Mutex // held during a fetch
	known map[ending][]byte
}

type ending struct {
	shard uint16
	set   uint32
}

// After returns the encoded wire.HandOver that takes a shard past a set.
func (all *HandOvers) After(ctx context.Context, member *cluster.Member, shard uint16, set uint32) ([]byte, error) {
	if int(shard) >= len(member.File.Shards) {
		return nil, fmt.Errorf("%w: the cluster has no shard %d", session.ErrInvalid, shard)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if known := all.known[ending{shard, set}]; known != nil {
		return known, nil
	}
	if set >= member.In(shard).File.Set() {
		CatchUpIn(ctx, member, shard)
	}
	if member = member.In(shard); set >= member.File.Set() || member.File.OfSet(set) == nil {
		return nil, fmt.Errorf("%w: shard %d is not known to have left the set %d", session.ErrInvalid, shard, set)
	}
	for n := range member.File.Shards[shard].Witnesses {
		link := To(member, int(shard), core.Witness(n), handOverWithin)
		reply, _ := link.exchange(ctx, &wire.FetchHandOver{Set: set}) // another witness may answer
		link.Close()
		if h, ok := reply.(*wire.HandOver); ok && passes(member.File, shard, set, h) {
			if all.known == nil {
				all.known = map[ending][]byte{}
			}
			all.known[ending{shard, set}] = codec.Append(nil, h)
			return all.known[ending{shard, set}], nil
		}
	}
	return nil, fmt.Errorf("%w: no witness of shard %d gives the hand-over that ends the set %d", session.ErrUnavailable, shard, set)
}

func passes(f *cluster.File, shard uint16, set uint32, h *wire.HandOver) bool {
	ended := f.At(h.Header.Epoch)
	if ended == nil || ended.Set() > set {
		return false
	}
	next, err := verify.HandOver(ended, shard, h)
	return err == nil && next.Set() > set
}
