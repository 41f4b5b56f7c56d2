package e2e

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

const (
	cutAccounts = 400
	cutBalance  = 1000
)

func succeed(ctx context.Context, t *testing.T, args ...string) string {
	t.Helper()
	stdout, stderr, status := command(ctx, t, args...)
	if status != 0 {
		t.Fatalf("lockledger %q exited with %d:\n%s%s", args, status, stdout, stderr)
	}
	return stdout
}

// exportedWrites checks that an export conserves money, and returns how many writes it holds.
func exportedWrites(ctx context.Context, t *testing.T, c *cluster) (writes int64) {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(succeed(ctx, t, "export", "--profile", filepath.Join(c.dir, "reader")))).ReadAll()
	must(t, err)
	money := 0
	for _, row := range rows[1:] {
		balance, _ := strconv.Atoi(row[1])
		version, _ := strconv.ParseInt(row[2], 10, 64)
		money, writes = money+balance, writes+version
	}
	if len(rows)-1 != cutAccounts || money != cutAccounts*cutBalance {
		t.Fatalf("the export has %d accounts with %d in all", len(rows)-1, money)
	}
	return writes - cutAccounts
}

// churn posts transfers until stop is called, and counts those acknowledged.
func churn(ctx context.Context, t *testing.T, client *lockledger.Client, acknowledged *atomic.Int64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	for seed := range uint64(48) {
		workers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; {
				n := random.IntN(cutAccounts)
				from, to := fmt.Sprint("acct/", n), fmt.Sprint("acct/", (n+1+random.IntN(cutAccounts-1))%cutAccounts)
				g, err := client.Acquire(ctx, lockledger.Exclusive(from), lockledger.Exclusive(to))
				if err != nil {
					continue
				}
				amount := 1 + random.IntN(500)
				for name, change := range map[string]int{from: -amount, to: amount} {
					balance, _ := strconv.Atoi(string(g.Value(name)))
					g.Set(name, []byte(strconv.Itoa(balance+change)))
				}
				if g.Commit(ctx) == nil {
					acknowledged.Add(1)
				}
			}
		})
	}
	stop = func() {
		cancel()
		workers.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestCutsAndRestoreUnderTransfersAcrossShards(t *testing.T) {
	lengthy.Test(t)
	ctx, dir := begin(t), t.TempDir()
	c := ownCluster(t, filepath.Join(dir, "old"), "--shards", "3", "--witnesses", "3")
	accounts := []byte("name,value\n")
	for n := range cutAccounts {
		accounts = fmt.Appendf(accounts, "acct/%d,%d\n", n, cutBalance)
	}
	must(t, os.WriteFile(filepath.Join(dir, "accounts.csv"), accounts, 0o600))
	succeed(ctx, t, "import", "--profile", c.profile(), filepath.Join(dir, "accounts.csv"))
	client := open(ctx, t, c.profile())
	g, err := client.Acquire(ctx, lockledger.Once("job"))
	must(t, err)
	must(t, g.MarkDone(ctx))
	overdraw := func(n int, amount int64) error {
		_, err := client.Apply(ctx, lockledger.Add("overdrawn", -amount).AtLeast(0), lockledger.Once(fmt.Sprint("overdraft/", n)))
		return err
	}
	const overdrafts = 8 // so that each shard has some
	for n := range overdrafts {
		wantError(t, overdraw(n, 1), lockledger.ErrCondition)
	}

	var acknowledged atomic.Int64
	stop := churn(ctx, t, client, &acknowledged)
	eventually(ctx, t, "transfers", func() bool { return acknowledged.Load() > 100 })
	for range 6 {
		if before, writes := acknowledged.Load(), exportedWrites(ctx, t, c); writes < 2*before {
			t.Fatalf("the export has %d writes, after %d transfers were acknowledged", writes, before)
		}
	}
	backup, before := filepath.Join(dir, "backup"), acknowledged.Load()
	succeed(ctx, t, "backup", "--profile", c.profile(), backup)
	stop()
	last, err := client.Acquire(ctx, lockledger.Exclusive("acct/1"))
	must(t, err)
	must(t, client.Close())
	c.stop()

	succeed(ctx, t, "restore", backup, "--owner", filepath.Join(c.dir, "owner"), "--local", filepath.Join(dir, "new"), "--shards", "2")
	c = ownCluster(t, filepath.Join(dir, "new"))
	if writes := exportedWrites(ctx, t, c); writes < 2*before {
		t.Fatalf("the restored records have had %d writes, after %d transfers were acknowledged", writes, before)
	}
	client = open(ctx, t, c.profile())
	if _, err := client.Acquire(ctx, lockledger.Once("job")); !errors.Is(err, lockledger.ErrAlreadyCommitted) {
		t.Errorf("the Once id gives %v", err)
	}
	must(t, put(ctx, client, "overdrawn", "100"))
	for n := range overdrafts {
		wantError(t, overdraw(n, 1), lockledger.ErrCondition)
		wantError(t, overdraw(n, 2), lockledger.ErrIDReused)
	}
	if g, err = client.Acquire(ctx, lockledger.Exclusive("acct/1")); err != nil || g.Token("acct/1") <= last.Token("acct/1") {
		t.Fatalf("the token is not above %d: %v", last.Token("acct/1"), err)
	}
}
