package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

const (
	startTimeout = 3 * time.Minute // enough to load a large checkpoint
	pollEvery    = 10 * time.Millisecond
)

// awaitStart gives up as soon as any node exits, and says what it logged last.
func (c *Cluster) awaitStart(ctx context.Context, nodes []*Node) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ctx, release := context.WithTimeoutCause(ctx, startTimeout,
		fmt.Errorf("the cluster was not ready within %v; each node's directory in %s has its log", startTimeout, c.dir))
	defer release()
	for _, n := range nodes {
		exited := n.Exited()
		go func() {
			select {
			case <-exited:
				cancel(fmt.Errorf("%s stopped while starting; %s ends with:\n%s", n.Name, n.Log(), n.logTail()))
			case <-ctx.Done():
			}
		}()
	}
	for _, n := range nodes {
		if err := poll(ctx, n.listening); err != nil {
			return err
		}
	}
	return c.Ready(ctx)
}

var errStarting = errors.New("it does not listen yet")

// listening takes only the process's own word, since another may answer at its address.
func (n *Node) listening() error {
	log, err := os.Open(n.Log())
	if err != nil {
		return err
	}
	defer log.Close()
	said, err := io.ReadAll(io.NewSectionReader(log, n.logFrom, math.MaxInt64))
	word := " msg=" + node.Started + " "
	if n.Role == agents.role {
		word = "ready: "
	}
	if err == nil && !bytes.Contains(said, []byte(word)) {
		return errStarting
	}
	return err
}

// Ready waits until a client has acquired and released a lock on every shard. If all the
// clients' keys are revoked, their refusal shows that the cluster serves. It skips profiles that have been taken elsewhere.
func (c *Cluster) Ready(ctx context.Context) error {
	for _, role := range []cluster.Role{cluster.Worker, cluster.Operator, cluster.Reader} {
		if err := c.probe(ctx, c.ProfileOf(role)); !errors.Is(err, lockledger.ErrDenied) && hasKey(c.ProfileOf(role)) {
			return err
		}
	}
	return nil
}

// Unrevoked returns the profile of the first of these roles that the witnesses answer, or else of the first.
func (c *Cluster) Unrevoked(ctx context.Context, roles ...cluster.Role) string {
	for _, role := range roles {
		if member, err := profiles.LoadMember(c.ProfileOf(role)); err == nil && inspect.ShardStatus(ctx, member, 0).Serving {
			return c.ProfileOf(role)
		}
	}
	return c.ProfileOf(roles[0])
}

func (c *Cluster) probe(ctx context.Context, profile string) error {
	return poll(ctx, func() error {
		client, err := lockledger.Open(ctx, profile, lockledger.WithGateways())
		if err != nil {
			return err
		}
		defer client.Close()
		for _, name := range c.File.Probes() {
			grant, err := client.Acquire(ctx, lockledger.Shared(name))
			if errors.Is(err, lockledger.ErrFrozen) {
				continue
			} else if err != nil {
				return err
			}
			if err := grant.Release(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// poll repeats try while its error is one that waiting may cure.
func poll(ctx context.Context, try func() error) error {
	for {
		err := try()
		_, network := errors.AsType[*net.OpError](err)
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, errStarting):
		case errors.Is(err, lockledger.ErrDenied), !network && !errors.Is(err, lockledger.ErrUnavailable) && !errors.Is(err, lockledger.ErrLost):
			return err
		}
		time.Sleep(pollEvery)
	}
}
