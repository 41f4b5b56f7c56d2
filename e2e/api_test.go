package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestValuesAndVersions(t *testing.T) {
	lengthy.Test(t)
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		c := open(ctx, t, cl.profile())
		written, emptied, untouched, rate := fresh(), fresh(), fresh(), fresh()
		must(t, put(ctx, c, rate, "1.08"))
		locks := []lockledger.Lock{lockledger.Exclusive(written), lockledger.Exclusive(emptied), lockledger.Exclusive(untouched), lockledger.Shared(rate)}
		want := func(g *lockledger.Grant, name string, value []byte, version uint64) {
			t.Helper()
			if got := g.Value(name); !bytes.Equal(got, value) || (got == nil) != (value == nil) || g.Version(name) != version {
				t.Errorf("%s holds %#v at version %d, want %#v at %d", name, got, g.Version(name), value, version)
			}
		}

		g := acquire(ctx, t, c, locks...)
		want(g, written, nil, 1<<62)
		want(g, rate, []byte("1.08"), 1)
		g.Set(written, []byte("discarded"))
		must(t, g.Release(ctx))

		g = acquire(ctx, t, c, locks...)
		want(g, written, nil, 1<<62)
		buffer := []byte("kept")
		g.Set(written, buffer)
		g.Set(emptied, []byte{})
		must(t, g.Commit(ctx))
		must(t, g.Release(ctx))
		clear(buffer)

		g = acquire(ctx, t, open(ctx, t, cl.profile()), locks...)
		want(g, written, []byte("kept"), 1)
		want(g, emptied, []byte{}, 1)
		want(g, untouched, nil, 1<<62)
		want(g, rate, []byte("1.08"), 1)
	})
}

func TestReadersShare(t *testing.T) {
	ctx := begin(t)
	a, b, name := open(ctx, t, common(t).profile()), open(ctx, t, common(t).profile()), fresh()
	first, second := acquire(ctx, t, a, lockledger.Shared(name)), acquire(ctx, t, b, lockledger.Shared(name))
	must(t, first.Release(ctx))
	if !isBusy(ctx, t, a, lockledger.Exclusive(name)) {
		t.Fatal("a writer was let in beside a reader")
	}
	must(t, second.Release(ctx))
	acquire(ctx, t, a, lockledger.Exclusive(name))
}

func TestCloseFreesAllThatItHolds(t *testing.T) {
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		// The lease outlasts the test, so only Close can free the record.
		c, name := open(ctx, t, cl.profile(), lockledger.WithLease(2*patience)), fresh()
		g := acquire(ctx, t, c, lockledger.Exclusive(name))
		g.Set(name, []byte("too late"))
		must(t, c.Close())
		if !isLost(g) {
			t.Error("Lost is open after Close")
		}
		if err := g.Commit(ctx); !errors.Is(err, lockledger.ErrClosed) || errors.Is(err, lockledger.ErrUnknownOutcome) {
			t.Errorf("Commit after Close returned %v", err)
		}
		_, err := c.Acquire(ctx, lockledger.Shared(name))
		wantError(t, err, lockledger.ErrClosed)
		wantValue(ctx, t, open(ctx, t, cl.profile()), name, "")
	})
}

func TestOnce(t *testing.T) {
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		id, from, to := fresh(), fresh(), fresh()
		locks := []lockledger.Lock{lockledger.Exclusive(from), lockledger.Exclusive(to), lockledger.Once(id)}
		c := open(ctx, t, cl.profile())
		must(t, acquire(ctx, t, c, locks...).Release(ctx)) // which does not use the id up

		var posted atomic.Int32
		var deliveries errgroup.Group
		for range 6 {
			c := open(ctx, t, cl.profile())
			deliveries.Go(func() error {
				g, err := c.Acquire(ctx, locks...)
				if errors.Is(err, lockledger.ErrAlreadyCommitted) {
					return nil
				} else if err != nil {
					return err
				}
				posted.Add(1)
				add(g, from, -7)
				add(g, to, 7)
				return g.Commit(ctx)
			})
		}
		must(t, deliveries.Wait())
		if posted.Load() != 1 {
			t.Errorf("the job was granted %d times", posted.Load())
		}
		_, err := c.Acquire(ctx, lockledger.Exclusive(fresh()), lockledger.Once(id))
		wantError(t, err, lockledger.ErrIDReused)
		_, err = c.Acquire(ctx, lockledger.Once(id))
		wantError(t, err, lockledger.ErrIDReused)
		wantValue(ctx, t, c, to, "7")
		wantValue(ctx, t, c, id, "") // an id is not the record of that name
	})
}

func exclusives(n int) (names []string, locks []lockledger.Lock) {
	for range n {
		names = append(names, fresh())
		locks = append(locks, lockledger.Exclusive(names[len(names)-1]))
	}
	return names, locks
}

func TestLimitsOfNames(t *testing.T) {
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		c := open(ctx, t, cl.profile())
		longest := fmt.Sprintf("%-256s", fresh())
		for _, name := range []string{"x", longest} {
			must(t, put(ctx, c, name, "fits"))
			wantValue(ctx, t, c, name, "fits")
		}
		wantError(t, put(ctx, c, longest+"x", "v"), lockledger.ErrTooLarge)
		wantError(t, put(ctx, c, "", "v"), lockledger.ErrInvalid)
		_, err := c.Acquire(ctx)
		wantError(t, err, lockledger.ErrInvalid)

		names, locks := exclusives(lockledger.MaxRecords + 1)
		_, err = c.Acquire(ctx, locks...)
		wantError(t, err, lockledger.ErrTooLarge)
		g := acquire(ctx, t, c, locks[:256]...)
		g.Set(names[255], []byte("last"))
		must(t, g.Commit(ctx))
		wantValue(ctx, t, c, names[255], "last")
	})
}

func TestLimitsOfValues(t *testing.T) {
	onBoth(t, func(ctx context.Context, t *testing.T, cl *cluster) {
		c := open(ctx, t, cl.profile())
		largest := strings.Repeat("v", 64<<10)
		names, locks := exclusives(17)
		write := func(n int, value string) error {
			g := acquire(ctx, t, c, locks...)
			for _, name := range names[:n] {
				g.Set(name, []byte(value))
			}
			return errors.Join(g.Commit(ctx), g.Release(ctx))
		}
		wantError(t, write(1, largest+"v"), lockledger.ErrTooLarge)
		wantError(t, write(17, largest), lockledger.ErrTooLarge)
		wantValue(ctx, t, c, names[0], "")
		must(t, write(16, largest))
		wantValue(ctx, t, c, names[15], largest)
	})
}

func TestMisusingAGrantIsLoud(t *testing.T) {
	ctx := begin(t)
	c, held, read, other := open(ctx, t, common(t).profile()), fresh(), fresh(), fresh()
	// A getter has no way to be loud but to panic. Set may leave it to Commit.
	for what, misuse := range map[string]func(*lockledger.Grant) error{
		"Value":         func(g *lockledger.Grant) error { g.Value(other); return nil },
		"Version":       func(g *lockledger.Grant) error { g.Version(other); return nil },
		"Token":         func(g *lockledger.Grant) error { g.Token(other); return nil },
		"Set, not held": func(g *lockledger.Grant) error { g.Set(other, []byte("v")); return g.Commit(ctx) },
		"Set, shared":   func(g *lockledger.Grant) error { g.Set(read, []byte("v")); return g.Commit(ctx) },
	} {
		g := acquire(ctx, t, c, lockledger.Exclusive(held), lockledger.Shared(read))
		g.Set(held, []byte("half a transfer"))
		var err error
		if !panics(func() { err = misuse(g) }) && err == nil {
			t.Errorf("%s went unremarked", what)
		}
		must(t, g.Release(ctx))
		for _, name := range []string{held, read, other} {
			wantValue(ctx, t, c, name, "")
		}
	}
}

func panics(f func()) (panicked bool) {
	defer func() { panicked = recover() != nil }()
	f()
	return false
}

func TestReaderIsDeniedWrites(t *testing.T) {
	ctx := begin(t)
	reader, name := open(ctx, t, filepath.Join(common(t).dir, "reader")), fresh()
	must(t, put(ctx, open(ctx, t, common(t).profile()), name, "v"))
	wantError(t, put(ctx, reader, name, "w"), lockledger.ErrDenied)
	wantValue(ctx, t, reader, name, "v")
}

func TestOpenRefusesBadInput(t *testing.T) {
	ctx := begin(t)
	edited := filepath.Join(t.TempDir(), "edited")
	copyProfile(t, common(t).profile(), edited)
	file := filepath.Join(edited, "cluster.json")
	text, err := os.ReadFile(file)
	must(t, err)
	must(t, os.WriteFile(file, bytes.Replace(text, []byte("witness-0"), []byte("witness-9"), 1), 0o600))

	for what, c := range map[string]struct {
		profile string
		lease   time.Duration
	}{
		"an empty directory":     {t.TempDir(), 5 * time.Second},
		"an edited cluster file": {edited, 5 * time.Second},
		"a negative lease":       {common(t).profile(), -time.Second},
	} {
		if client, err := lockledger.Open(ctx, c.profile, lockledger.WithLease(c.lease)); err == nil {
			t.Errorf("Open accepted %s", what)
			must(t, client.Close())
		}
	}
}

// A redelivery that could only wait would be tried again and again, until its id had lapsed.
func TestOnceAnswersWhileItsJobWaitsInALowerShard(t *testing.T) {
	lengthy.Test(t)
	ctx, cl := begin(t), sharded(t)
	f, err := profiles.Load(filepath.Join(cl.dir, "cluster.json"))
	must(t, err)
	account, id := fresh(), fresh()
	for f.ShardOf([]byte(account)) >= f.ShardOf([]byte(wire.OncePrefix+id)) {
		account, id = fresh(), fresh()
	}
	c, job := open(ctx, t, cl.profile()), []lockledger.Lock{lockledger.Exclusive(account), lockledger.Once(id)}
	must(t, acquire(ctx, t, c, job...).Commit(ctx))
	acquire(ctx, t, open(ctx, t, cl.profile()), lockledger.Shared(account))

	brief, cancel := context.WithTimeout(ctx, 9*time.Second)
	defer cancel()
	_, err = c.Acquire(brief, job...)
	wantError(t, err, lockledger.ErrAlreadyCommitted)
}
