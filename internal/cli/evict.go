package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/inspect"
	"github.com/lockledger/lockledger/internal/tools/order"
)

func init() {
	register(command{
		name: "evict", group: groupOperate, order: 40, flags: &evictCommand{},
		summary: "End a stuck session, without ever making two holders.",
		detail: "Needs an operator's profile. The session can no longer commit, acquire or renew its lease, and nor can its client's others. " +
			"Its locks pass on when that lease has run out, by which time their holder has been told.",
		example: "lockledger locks acct/1\nlockledger evict --profile cluster/operator 5f0c9e1b22d47a03",
	})
}

type evictCommand struct {
	Session string `arg:"" help:"The session, as locks shows it, or its whole id."`
	ProfileFlag
}

func (c *evictCommand) Run(ctx context.Context) error {
	var whole wire.SessionID
	short, notShort := strconv.ParseUint(c.Session, 16, 64)
	if notShort != nil && whole.UnmarshalText([]byte(c.Session)) != nil {
		return fmt.Errorf("%q is not a session: that is 16 hex digits, as `lockledger locks` shows", c.Session)
	}
	member, err := c.client()
	if err != nil {
		return err
	}
	if member.Credential.Role < cluster.Operator {
		return fmt.Errorf("not allowed: only an operator may evict, and %s is a %s's profile", c.Profile, member.Credential.Role)
	}
	var sessions []wire.SessionID
	var unanswered error
	if notShort == nil {
		sessions, unanswered = inspect.Sessions(ctx, member, wire.ShortID(short))
	} else {
		sessions, unanswered = inspect.SessionsBeside(ctx, member, whole)
	}
	if sessions == nil {
		return unanswered
	}
	answers := slices.DeleteFunc(evictClient(ctx, member, sessions), order.Unknown)
	switch err := cmp.Or(unanswered, cmp.Or(answers...)); {
	case err != nil && slices.Contains(answers, nil):
		return fmt.Errorf("the session is evicted in the shards that answer, but the eviction is not complete, and is safe to repeat: %w", err)
	case err != nil:
		return fmt.Errorf("the eviction is not complete, and is safe to repeat: %w", err)
	case len(answers) == 0:
		return fmt.Errorf("the cluster has no session %s; `lockledger locks` shows those that hold or wait", c.Session)
	}
	fmt.Fprintf(stdout, "Evicted %s. Its locks pass on when its lease has run out.\n", c.Session)
	return nil
}

// evictClient evicts each shard's session, and then those that their client has under other short ids. It returns all the answers.
func evictClient(ctx context.Context, member *cluster.Member, sessions []wire.SessionID) []error {
	answers, evicted := order.Evict(ctx, member, sessions), make([]wire.SessionID, len(sessions))
	for shard, answer := range answers {
		if answer == nil {
			evicted[shard] = sessions[shard]
		}
	}
	others, err := inspect.Others(ctx, member, evicted)
	if err != nil {
		answers = append(answers, err)
	}
	for n := 0; slices.ContainsFunc(others, func(ids []wire.SessionID) bool { return n < len(ids) }); n++ {
		next := make([]wire.SessionID, len(others))
		for shard, ids := range others {
			if n < len(ids) {
				next[shard] = ids[n]
			}
		}
		answers = append(answers, order.Evict(ctx, member, next)...)
	}
	return answers
}
