package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/host/ask"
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

// Others returns each shard's further sessions of the clients of some evicted ones, of which a shard has one or zero.
// A client takes a new short id in each shard by itself, but keeps its key and signer. What is found is returned beside any error.
func Others(ctx context.Context, member *cluster.Member, evicted []wire.SessionID) ([][]wire.SessionID, error) {
	named := make([]listing.Session, len(evicted))
	_, err := eachShard(member, func(shard int) error {
		id := evicted[shard]
		if id == (wire.SessionID{}) {
			return nil
		}
		found, err := withShortID(ctx, member, shard, id.Short())
		if i := slices.IndexFunc(found, func(s listing.Session) bool { return s.ID == id }); i >= 0 {
			named[shard] = found[i]
			return nil
		}
		return cmp.Or(err, fmt.Errorf("shard %d does not list the session, so its client's others cannot be found", shard))
	})
	others, asked := make([][]wire.SessionID, len(evicted)), map[string]bool{}
	for _, s := range named {
		client := slices.Concat(s.Key[:], s.Signer[:])
		if s.Signer == (sig.PublicKey{}) || asked[string(client)] {
			continue
		}
		asked[string(client)] = true
		_, unanswered := eachShard(member, func(shard int) error {
			var ids []wire.SessionID
			err := askFreshest(ctx, member, shard, wire.Query{Topic: "client", Argument: client}, &ids)
			if errors.Is(err, ask.Refusal(listing.UnknownTopic)) {
				return nil // until the upgrade is done, it goes by the short id alone
			} else if len(ids) >= listing.MaxListed {
				err = fmt.Errorf("the client may have more sessions in shard %d than one answer lists", shard)
			}
			others[shard] = append(others[shard], slices.DeleteFunc(ids, func(id wire.SessionID) bool { return id == evicted[shard] })...)
			return err
		})
		err = cmp.Or(err, unanswered)
	}
	return others, err
}

// lookUp returns each shard's sessions with a short id, or nil if no shard answers.
func lookUp(ctx context.Context, member *cluster.Member, short wire.ShortID) ([][]listing.Session, error) {
	answers := make([][]listing.Session, len(member.File.Shards))
	answered, err := eachShard(member, func(shard int) (err error) {
		answers[shard], err = withShortID(ctx, member, shard, short)
		return err
	})
	if !answered {
		return nil, err
	}
	return answers, err
}

func withShortID(ctx context.Context, member *cluster.Member, shard int, short wire.ShortID) ([]listing.Session, error) {
	var found []listing.Session
	err := askFreshest(ctx, member, shard, wire.Query{Topic: "sessions", Argument: []byte(short.String())}, &found)
	return found, err
}

func wholeIDs(sessions []listing.Session) string {
	var list strings.Builder
	for _, s := range sessions {
		fmt.Fprintf(&list, "\n  %x of the key %v", s.ID[:], s.Key)
	}
	return list.String()
}
