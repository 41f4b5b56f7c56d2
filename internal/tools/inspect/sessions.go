package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Sessions returns each shard's session with a short id, or zero where there is none.
// Any key can copy a short id, so one that fits several keys' sessions, or two in a shard, is refused.
// If only some shards answer, it returns theirs beside the error.
func Sessions(ctx context.Context, member *cluster.Member, short wire.ShortID) ([]wire.SessionID, error) {
	answers, err := lookUp(ctx, member, short)
	if answers == nil {
		return nil, err
	}
	ids := make([]wire.SessionID, len(answers))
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
	return nil, fmt.Errorf("%v fits several sessions; give the whole id of one:%s", short, wholeIDs(all))
}

// SessionsBeside is Sessions for a whole id, which names a client's session in one shard. Its others have the same short id and key.
// Where those are not certain, every shard is given the whole id, beside an error that lists them.
func SessionsBeside(ctx context.Context, member *cluster.Member, whole wire.SessionID) ([]wire.SessionID, error) {
	alone := slices.Repeat([]wire.SessionID{whole}, len(member.File.Shards))
	if len(alone) == 1 {
		return alone, nil
	}
	answers, err := lookUp(ctx, member, whole.Short())
	named := func(s listing.Session) bool { return s.ID == whole }
	all := slices.Concat(answers...)
	own := slices.IndexFunc(all, named)
	ids := slices.Clone(alone)
	var elsewhere []listing.Session
	ambiguous := own < 0
	for shard, found := range answers {
		found = slices.DeleteFunc(found, func(s listing.Session) bool { return own >= 0 && s.Key != all[own].Key })
		ambiguous = ambiguous || len(found) > 1
		if len(found) > 0 && !slices.ContainsFunc(found, named) {
			elsewhere, ids[shard] = append(elsewhere, found...), found[0].ID
		}
	}
	if !ambiguous || len(elsewhere) == 0 {
		return ids, err
	}
	return alone, cmp.Or(err, fmt.Errorf("these sessions may be of the same client, and each needs its own whole id:%s", wholeIDs(elsewhere)))
}

// lookUp returns each shard's sessions with a short id, or nil if no shard answers.
func lookUp(ctx context.Context, member *cluster.Member, short wire.ShortID) ([][]listing.Session, error) {
	answers := make([][]listing.Session, len(member.File.Shards))
	answered, err := eachShard(member, func(shard int) error {
		return askFreshest(ctx, member, shard, wire.Query{Topic: "sessions", Argument: []byte(short.String())}, &answers[shard])
	})
	if !answered {
		return nil, err
	}
	return answers, err
}

func wholeIDs(sessions []listing.Session) string {
	var list strings.Builder
	for _, s := range sessions {
		fmt.Fprintf(&list, "\n  %x of the key %v", s.ID[:], s.Key)
	}
	return list.String()
}
