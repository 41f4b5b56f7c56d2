package e2e

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func wantListed(ctx context.Context, t *testing.T, c *lockledger.Client, prefix string, want []string) {
	t.Helper()
	var got []string
	for name, err := range c.List(ctx, prefix) {
		must(t, err)
		got = append(got, name)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%d names start with %q, want %d: %.200s", len(got), prefix, len(want), fmt.Sprintf("%q", got))
	}
}

func TestListHasAllWrittenNamesInOrderAndNoOthers(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		c, reader, prefix := open(ctx, t, cl.profile()), open(ctx, t, filepath.Join(cl.dir, "reader")), fresh()+"/"
		var names []string
		for n := range 4 * wire.NamesPerPage {
			names = append(names, fmt.Sprintf("%s%04d", prefix, n))
		}
		wantListed(ctx, t, reader, prefix, nil)
		for i := 0; i < len(names); i += 128 {
			locks := []lockledger.Lock{lockledger.Once(names[i] + "-job"), lockledger.Exclusive(names[i] + "-locked")}
			for _, name := range names[i:][:128] {
				locks = append(locks, lockledger.Exclusive(name))
			}
			must(t, c.Update(ctx, func(tx *lockledger.Tx) error {
				for _, name := range names[i:][:128] {
					tx.Set(name, nil)
				}
				return nil
			}, locks...))
			wantListed(ctx, t, reader, prefix, names[:i+128])
		}
		acquire(ctx, t, c, lockledger.Exclusive(names[0]), lockledger.Exclusive(prefix+"held")).Set(prefix+"held", nil)
		wantListed(ctx, t, c, prefix, names)
		wantListed(ctx, t, c, prefix+"12", names[1200:1300])
		wantListed(ctx, t, c, wire.OncePrefix, nil)

		failure := func(prefix string) (last error) {
			for _, last = range c.List(ctx, prefix) { //nolint:revive // only the last counts
			}
			return last
		}
		wantError(t, failure(strings.Repeat("x", lockledger.MaxName+1)), lockledger.ErrTooLarge)
		must(t, c.Close())
		wantError(t, failure(prefix), lockledger.ErrClosed)
	})
}

func TestListMissesNothingWhileItsWitnessIsPausedBehindOrEmptied(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, filepath.Join(t.TempDir(), "c"), "--witnesses", "3", "--coordinators", "1")
	c := open(ctx, t, cl.profile())
	var names []string
	// A new client starts with the first witness.
	grow := func() {
		t.Helper()
		for range 20 {
			names = append(names, fmt.Sprintf("%04d", len(names)))
			must(t, put(ctx, c, names[len(names)-1], ""))
		}
		wantListed(ctx, t, open(ctx, t, cl.profile()), "", names)
		wantListed(ctx, t, c, "", names)
	}
	grow()
	cl.signal(t, syscall.SIGSTOP, "witness-0")
	grow()
	cl.signal(t, syscall.SIGCONT, "witness-0")
	grow()
	cl.kill(t, "witness-0")
	grow()
	must(t, os.RemoveAll(filepath.Join(cl.dir, "witness-0", "data")))
	cl.start(t, "witness-0")
	grow()
}

func TestAListingWaitsOutAnOutage(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, filepath.Join(t.TempDir(), "c"), "--witnesses", "3", "--coordinators", "1")
	c, witnesses := open(ctx, t, cl.profile()), []string{"witness-0", "witness-1", "witness-2"}
	name := func(i int) string { return fmt.Sprintf("%04d", i) }
	for i := 0; i <= wire.NamesPerPage; i += 128 {
		var steps []lockledger.Step
		for n := range 128 {
			steps = append(steps, lockledger.Put(name(i+n), nil))
		}
		_, err := c.Apply(ctx, steps...)
		must(t, err)
	}
	// Each listing stops at the end of its first page, and says later what follows.
	paused := func(ctx context.Context) (resume func() <-chan error) {
		next, stop := iter.Pull2(c.List(ctx, ""))
		for range wire.NamesPerPage {
			_, err, _ := next()
			must(t, err)
		}
		return func() <-chan error {
			ended := make(chan error, 1)
			go func() {
				defer stop()
				got, err, _ := next()
				if err == nil && got != name(wire.NamesPerPage) {
					err = fmt.Errorf("the next name is %q", got)
				}
				ended <- err
			}()
			return ended
		}
	}
	brief, cancel := context.WithCancel(ctx)
	defer cancel()
	patient, impatient, revoked := paused(ctx), paused(brief), paused(ctx)
	cl.kill(t, witnesses...)
	waiting, cancelled := patient(), impatient()
	select {
	case err := <-waiting:
		t.Fatalf("with time left, it gave %v", err)
	case <-time.After(300 * time.Millisecond):
	}
	cancel()
	wantError(t, <-cancelled, context.Canceled)
	cl.start(t, witnesses...)
	must(t, <-waiting)

	// Waiting does not cure this.
	order := filepath.Join(t.TempDir(), "order")
	key := strings.TrimSpace(succeed(ctx, t, "keygen", "--dir", cl.profile()))
	succeed(ctx, t, "revoke", "--owner", filepath.Join(cl.dir, "owner"), "--key", key, "--out", order)
	succeed(ctx, t, "revoke", "--profile", filepath.Join(cl.dir, "operator"), order)
	member, err := profiles.LoadMember(cl.profile())
	must(t, err)
	for n := range witnesses {
		link := ask.To(member, 0, core.Witness(n), patience)
		eventually(ctx, t, "a witness to hear of it", func() bool {
			return errors.Is(link.Query(ctx, wire.Query{}, nil), ask.Refusal("this key has been revoked"))
		})
	}
	wantError(t, <-revoked(), lockledger.ErrDenied)
}

func TestAWitnessListsNothingForABatchThatItLacks(t *testing.T) {
	ctx := begin(t)
	member, err := profiles.LoadMember(common(t).profile())
	must(t, err)
	link := ask.To(member, 0, core.Witness(0), patience)
	defer link.Close()
	wanted := wire.NamesWanted{Certified: wire.Position{Index: 1 << 40}}
	wantError(t, link.Query(ctx, wire.Query{Topic: wire.NamesTopic, Argument: codec.Append(nil, &wanted)}, new(wire.Names)), ask.Refusal("the witness is behind"))
}
