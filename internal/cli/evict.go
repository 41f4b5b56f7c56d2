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
		summary: "End a stuck client, without ever making two holders.",
		detail: "Needs an operator's profile. The session's client can no longer commit, acquire or renew its lease, in any shard. " +
			"Its locks pass on when that lease has run out, by which time their holder has been told.",
		example: "lockledger locks acct/1\nlockledger evict --profile cluster/operator 5f0c9e1b22d47a03",
	})
}

type evictCommand struct {
	Session string `arg:"" help:"One of the client's sessions, as locks shows it, or an id that this command has printed."`
	ProfileFlag
}

func (c *evictCommand) Run(ctx context.Context) error {
	_, notShort := strconv.ParseUint(c.Session, 16, 64)
	notWhole := new(wire.SessionID).UnmarshalText([]byte(c.Session))
	client, notClient := wire.ParseIdentity(c.Session)
	if notShort != nil && notWhole != nil && notClient != nil {
		return fmt.Errorf("%q is not a session: that is 16 hex digits, as `lockledger locks` shows", c.Session)
	}
	member, err := c.client(ctx)
	if err != nil {
		return err
	}
	if !member.Credential.Role.May(cluster.Operator) {
		return fmt.Errorf("not allowed: only an operator may evict, and %s is a %s's profile", c.Profile, member.Credential.Role)
	}
	var unanswered error
	if notClient != nil {
		var found *wire.Identity
		if found, unanswered = inspect.ClientOf(ctx, member, c.Session); found == nil {
			return unanswered
		}
		client = *found
	}
	if notWhole == nil {
		unanswered = nil // only a short id could fit another client too
	}
	answers := order.Evict(ctx, member, client)
	// The session may be forgotten before the command is repeated, so the errors name the client itself.
	switch err := cmp.Or(cmp.Or(answers...), unanswered); {
	case err != nil && slices.Contains(answers, nil):
		return fmt.Errorf("the client is evicted in the shards that answer, but the eviction is not complete: %w\nRepeat it with the id %v", err, client)
	case err != nil:
		return fmt.Errorf("the eviction is not complete: %w\nRepeat it with the id %v", err, client)
	}
	fmt.Fprintf(stdout, "Evicted %s in every shard. Its locks pass on when its lease has run out.\n", c.Session)
	return nil
}
