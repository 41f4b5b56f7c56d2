package drill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/order"
)

// This file has the calls of a trial that are the first of their session, which the load's seldom are.

// revoked enrols a worker, revokes it, checks that it is barred, and returns its profile.
func (t *trial) revoked(name string) (profile string) {
	t.within(patience, "a key was not revoked", func(ctx context.Context) (err error) {
		if profile, err = t.cluster.Enrol(name, cluster.Worker); err != nil {
			return err
		}
		member, err := profiles.LoadMember(profile)
		owner, ownerErr := t.cluster.Owner()
		if err = errors.Join(err, ownerErr); err != nil {
			return err
		}
		if err := order.Revoke(ctx, t.operator, t.cluster.File.Revoke(owner, member.Credential.Key)); err != nil {
			return err
		}
		err = withClient(ctx, profile, func(c *lockledger.Client) error {
			_, err := c.Get(ctx, t.recordPerShard("revoked")[0])
			return err
		})
		if !errors.Is(err, lockledger.ErrDenied) {
			return errors.Join(errors.New("its revocation was acknowledged, and its read not denied"), err)
		}
		return nil
	})
	return profile
}

func withClient(ctx context.Context, profile string, use func(*lockledger.Client) error) error {
	c, err := lockledger.Open(ctx, profile, lockledger.WithLogger(slog.New(slog.DiscardHandler)))
	if err != nil {
		return err
	}
	return errors.Join(use(c), c.Close())
}

// newcomers has new clients take a record, in each mode, and checks that nobody else can meanwhile.
func (t *trial) newcomers() {
	name := t.recordPerShard("newcomer")[0]
	for i := range 6 {
		t.within(patience, "a new client was not served", func(ctx context.Context) error {
			return withClient(ctx, t.cluster.Profile(), func(c *lockledger.Client) error {
				g, err := c.Acquire(ctx, []func(string) lockledger.Lock{lockledger.Shared, lockledger.Exclusive}[i%2](name))
				if err != nil {
					return err
				}
				return errors.Join(withClient(ctx, t.cluster.Profile(), func(rival *lockledger.Client) error {
					if _, err := rival.TryAcquire(ctx, lockledger.Exclusive(name)); !errors.Is(err, lockledger.ErrBusy) {
						return errors.Join(fmt.Errorf("%s is held, and another client did not find it busy", name), err)
					}
					return nil
				}), g.Release(ctx))
			})
		})
	}
	t.revoked(fmt.Sprint("revoked-", t.load.Now()))
}
