package lockledger

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file refuses calls outside the key's prefixes before they are sent. The witnesses
// would refuse them too, but a call across shards would hold its other records meanwhile.

// allowed reads the profile again before it refuses, in case that has just been given wider rights.
// It does so after the expiry too, but leaves that refusal to the cluster, since this machine's clock may be wrong.
func (c *Client) allowed(check func(cluster.Rights) error) error {
	if rights := c.member.Rights(); rights.IsZero() || check(rights) == nil && !rights.ExpiredAt(time.Now().UnixNano()) {
		return nil
	}
	_ = c.member.Refresh() // the shell reports a certificate that is of no use
	return check(c.member.Rights())
}

func (c *Client) mayClaim(claims []wire.Claim) error {
	if wire.IsProbe(claims) {
		return nil
	}
	return c.allowed(func(rights cluster.Rights) error { return session.CheckClaims(rights, claims) })
}

func (c *Client) mayReadUnder(prefix string) error {
	if err := c.allowed(func(rights cluster.Rights) error { return rights.CheckPrefix([]byte(prefix)) }); err != nil {
		return fmt.Errorf("%w: %w", ErrDenied, err)
	}
	return nil
}

func (c *Client) badCertificate(err error) {
	cmp.Or(c.evidence.log, slog.Default()).Warn(shell.BadCertificate, "err", err)
}
