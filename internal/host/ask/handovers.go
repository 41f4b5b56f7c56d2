package ask

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// HandOvers fetches hand-overs for an agent's callers, each only once however many ask. Any goroutine may use it.
type HandOvers struct {
	asking singleflight.Group
	known  sync.Map // the bytes of each, by its name in asking
}

// After returns the encoded wire.HandOver that takes a shard past a set. Those who ask at once share the first one's context.
func (all *HandOvers) After(ctx context.Context, member *cluster.Member, shard uint16, set uint32) ([]byte, error) {
	if int(shard) >= len(member.File.Shards) {
		return nil, fmt.Errorf("%w: the cluster has no shard %d", session.ErrInvalid, shard)
	}
	if set >= member.In(shard).File.Set() {
		_, _, _ = all.asking.Do(fmt.Sprint(shard), func() (any, error) { return CatchUpIn(ctx, member, shard), nil })
	}
	if member = member.In(shard); set >= member.File.Set() || member.File.OfSet(set) == nil {
		return nil, fmt.Errorf("%w: shard %d is not known to have left the set %d", session.ErrInvalid, shard, set)
	}
	name := fmt.Sprint(shard, "/", set)
	encoded, err, _ := all.asking.Do(name, func() (any, error) {
		if known, is := all.known.Load(name); is {
			return known, nil
		}
		encoded, err := fetchHandOver(ctx, member, shard, set)
		if err == nil {
			all.known.Store(name, encoded)
		}
		return encoded, err
	})
	return encoded.([]byte), err
}

// fetchHandOver asks all witnesses at once, so that a hung one delays nothing.
func fetchHandOver(ctx context.Context, member *cluster.Member, shard uint16, set uint32) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	witnesses := len(member.File.Shards[shard].Witnesses)
	replies := make(chan wire.Message, witnesses)
	for n := range witnesses {
		go func() {
			link := To(member, int(shard), core.Witness(n), handOverWithin)
			defer link.Close()
			reply, _ := link.exchange(ctx, &wire.FetchHandOver{Set: set}) // another witness may answer
			replies <- reply
		}()
	}
	for range witnesses {
		if h, ok := (<-replies).(*wire.HandOver); ok && passes(member.File, shard, set, h) {
			return codec.Append(nil, h), nil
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
