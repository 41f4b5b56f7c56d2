package inspect

import (
	"context"
	"fmt"
	"strings"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Sessions returns each shard's session with a short id, or zero where there is none.
// Any key can copy a short id, so one that fits several keys' sessions, or two in a shard, is refused.
// If only some shards answer, it returns theirs beside the error.
func Sessions(ctx context.Context, member *cluster.Member, short wire.ShortID) ([]wire.SessionID, error) {
	ids := make([]wire.SessionID, len(member.File.Shards))
	answers := make([][]listing.Session, len(ids))
	answered, err := eachShard(member, func(shard int) error {
		return askFreshest(ctx, member, shard, wire.Query{Topic: "sessions", Argument: []byte(short.String())}, &answers[shard])
	})
	if !answered {
		return nil, err
	}
	var all []listing.Session
	ambiguous := false
	for shard, found := range answers {
		for _, s := range found {
			all, ids[shard] = append(all, s), s.ID
			ambiguous = ambiguous || len(found) > 1 || s.Key != all[0].Key
		}
	}
	if !ambiguous {
		return ids, err
	}
	var list strings.Builder
	for _, s := range all {
		fmt.Fprintf(&list, "\n  %x of the key %v", s.ID[:], s.Key)
	}
	return nil, fmt.Errorf("%v fits several sessions; give the whole id of one:%s", short, &list)
}
