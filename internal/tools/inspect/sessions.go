package inspect

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ClientOf returns the client that has a session with a short or whole id. Anybody can copy a short id, so one that
// fits several clients is refused. If the client is found but some shards do not answer, it is returned beside their error.
func ClientOf(ctx context.Context, member *cluster.Member, session string) (*wire.Identity, error) {
	answers := make([][]listing.Session, len(member.File.Shards))
	_, unanswered := eachShard(member, func(shard int) error {
		return askFreshest(ctx, member, shard, wire.Query{Topic: "sessions", Argument: []byte(session)}, &answers[shard])
	})
	all := slices.Concat(answers...)
	switch {
	case len(all) == 0 && unanswered != nil:
		return nil, unanswered
	case len(all) == 0:
		return nil, fmt.Errorf("the cluster has no session %s; `lockledger locks` shows those that hold or wait", session)
	case slices.ContainsFunc(all, func(s listing.Session) bool { return s.Client != all[0].Client }):
		return nil, fmt.Errorf("%s fits the sessions of several clients; give the whole id of one:%s", session, wholeIDs(all))
	}
	return &all[0].Client, unanswered
}

func wholeIDs(sessions []listing.Session) string {
	var list strings.Builder
	for _, s := range sessions {
		fmt.Fprintf(&list, "\n  %x of the key %v", s.ID[:], s.Client.Key)
	}
	return list.String()
}
