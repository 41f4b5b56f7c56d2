package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// enrolAs gives the key in a directory a certificate, and makes the key if there is none.
func enrolAs(ctx context.Context, t *testing.T, cl *cluster, role, dir string, limits ...string) {
	t.Helper()
	key := strings.TrimSpace(succeed(ctx, t, "keygen", "--dir", dir))
	succeed(ctx, t, append([]string{"enrol", "--owner", filepath.Join(cl.dir, "owner"), "--role", role, "--key", key, "--out", dir}, limits...)...)
}

func lastError[T any](all func(func(T, error) bool)) (err error) {
	for _, failure := range all {
		err = failure
	}
	return err
}

func TestEachCallOutsideThePrefixesIsDeniedAndCostsNoLock(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		profile := t.TempDir()
		enrolAs(ctx, t, cl, "worker", profile, "--write", "tenant/", "--read", "tariff/")
		c := open(ctx, t, profile)
		held, err := c.Acquire(ctx, lockledger.Exclusive("tenant/held"), lockledger.Shared("tariff/1"))
		must(t, err)
		second := func(_ any, err error) error { return err }
		for call, err := range map[string]error{
			"Acquire":    second(c.Acquire(ctx, lockledger.Shared("tenant/1"), lockledger.Shared("other"))),
			"TryAcquire": second(c.TryAcquire(ctx, lockledger.Exclusive("tariff/1"))),
			"an id":      second(c.Acquire(ctx, lockledger.Exclusive("tenant/1"), lockledger.Once("tariff/1"))),
			"Get":        second(c.Get(ctx, "tenant/1", "other")),
			"Apply":      second(c.Apply(ctx, lockledger.Add("tenant/1", 1), lockledger.Add("other", -1))),
			"Apply's id": second(c.Apply(ctx, lockledger.Once("other"), lockledger.Add("tenant/1", 1), lockledger.Add("tenant/2", 1))),
			"CallOff":    c.CallOff(ctx, lockledger.Once("other")),
			"Update":     c.Update(ctx, func(*lockledger.Tx) error { return errors.New("it has run") }, lockledger.Exclusive("other")),
			"List":       lastError(c.List(ctx, "ten")),
			"Changes":    lastError(c.Changes(ctx, "", "")),
		} {
			if !errors.Is(err, lockledger.ErrDenied) || !strings.Contains(fmt.Sprint(err), `"tenant/"`) {
				t.Errorf("%s gives %v", call, err)
			}
		}
		must(t, c.Shard(0).Ping(ctx))
		held.Set("tenant/held", []byte("1"))
		must(t, held.Commit(ctx))
		must(t, lastError(c.List(ctx, "tenant/")))
	})
}

func TestARunningClientTakesUpARenewedCertificate(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		profile := t.TempDir()
		enrolAs(ctx, t, cl, "worker", profile, "--write", "renewed/", "--expires", "1ms")
		c := open(ctx, t, profile)
		reads := func(name string) error {
			_, err := c.Get(ctx, name)
			return err
		}
		eventually(ctx, t, "the expiry", func() bool { return errors.Is(reads("renewed/1"), lockledger.ErrDenied) })
		wantError(t, c.ShardOf("renewed/1").Ping(ctx), lockledger.ErrDenied)
		wantError(t, lastError(c.List(ctx, "renewed/")), lockledger.ErrDenied)
		wantError(t, lastError(c.Changes(ctx, "renewed/", "")), lockledger.ErrDenied)

		enrolAs(ctx, t, cl, "worker", profile, "--expires", "1h")
		held, err := c.Acquire(ctx, lockledger.Exclusive("renewed/1"))
		must(t, err)
		must(t, lastError(c.List(ctx, "renewed/"))) // which leaves links under this certificate

		must(t, os.WriteFile(filepath.Join(profile, "cert.pem"), []byte("half written"), 0o600))
		wantError(t, reads("widened/1"), lockledger.ErrDenied)
		must(t, reads("renewed/2"))

		must(t, os.Remove(filepath.Join(profile, "cert.pem")))
		enrolAs(ctx, t, cl, "worker", profile, "--write", "renewed/", "--read", "widened/")
		must(t, reads("widened/1"))
		must(t, lastError(c.List(ctx, "widened/")))
		held.Set("renewed/1", []byte("1"))
		must(t, held.Commit(ctx))
	})
}

func TestARunningGatewayTakesUpARenewedCertificate(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3", "--gateways", "1")
	dir := filepath.Join(cl.dir, "gateway-0")
	cl.kill(t, "gateway-0")
	must(t, errors.Join(os.Remove(filepath.Join(dir, "key.pem")), os.Remove(filepath.Join(dir, "cert.pem"))))
	enrolAs(ctx, t, cl, "gateway", dir, "--read", "tenant/", "--expires", "1h")
	cl.start(t, "gateway-0")
	profile, network := cl.distantProfile(t)
	network.Cut()
	opens := func() error {
		soon, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		c, err := lockledger.Open(soon, profile, lockledger.WithGateways(cl.gateways(t)...))
		if err == nil {
			return c.Close()
		}
		return err
	}
	eventually(ctx, t, "a worker to refuse the gateway", func() bool { return strings.Contains(fmt.Sprint(opens()), "prefixes do not cover") })
	enrolAs(ctx, t, cl, "gateway", dir, "--read-all")
	eventually(ctx, t, "the gateway to carry the worker", func() bool { return opens() == nil })
}
