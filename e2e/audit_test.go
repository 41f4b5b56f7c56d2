package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

// Calls keep coming while the leader is paused, so most wait in their client and then get a quick round.
func TestTheAuditCountsWhatWorkersSawOfAPausedLeader(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1")
	client := open(ctx, t, c.profile())
	const replyTime = 100 * time.Millisecond
	took, from := make([]time.Duration, 2000), time.Now()
	var calls sync.WaitGroup
	for i := range took {
		switch time.Sleep(time.Until(from.Add(time.Duration(i) * time.Millisecond))); i {
		case 500:
			c.signal(t, syscall.SIGSTOP, "coordinator-0")
		case 1500:
			c.signal(t, syscall.SIGCONT, "coordinator-0")
		}
		calls.Go(func() {
			called := time.Now()
			g, err := client.Acquire(ctx, lockledger.Exclusive(fmt.Sprint("r/", i)))
			if took[i] = time.Since(called); err == nil {
				err = g.Release(ctx)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	must(t, client.Close())
	stdout, stderr, _ := command(ctx, t, "audit", "--json", "--profile", filepath.Join(c.dir, "reader"), "--reply-time", replyTime.String())
	var report audit.Report
	if err := json.Unmarshal([]byte(stdout), &report); err != nil {
		t.Fatal(err, stderr)
	}
	// A caller's own time includes its goroutine's wait for a core, so it bounds the audit's from above.
	var late, farLate int64
	for _, d := range took {
		if d > replyTime {
			late++
		}
		if d > 3*replyTime {
			farLate++
		}
	}
	w := report.Writes
	t.Logf("the audit counts %d late, and the callers %d", w.Late, late)
	if w.Requests != int64(len(took)) || w.Unconfirmed+report.Releases.Unconfirmed != 0 || w.Late > late+late/100 || w.Late < farLate || farLate == 0 {
		t.Errorf("callers saw %d late, %d of them by far, and the audit %+v", late, farLate, w)
	}
}

func TestTheAuditCountsCallsAcrossShardsAsWorkersDo(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "4")
	client := open(ctx, t, c.profile())
	const each = 20
	time.Sleep(100 * time.Millisecond) // past the requests with which the cluster was found ready
	from := time.Now().Format(time.RFC3339Nano)
	var took []time.Duration
	timed := func(f func() error) {
		called := time.Now()
		must(t, f())
		took = append(took, time.Since(called))
	}
	for i := range each {
		var names []string
		var steps []lockledger.Step
		var locks []lockledger.Lock
		for n := range 16 {
			name := fmt.Sprint("r/", i, "/", n)
			names, steps, locks = append(names, name), append(steps, lockledger.Add(name, 1)), append(locks, lockledger.Exclusive(name))
		}
		var g *lockledger.Grant
		acquire := func() (err error) { g, err = client.Acquire(ctx, locks...); return err }
		timed(func() error { _, err := client.Apply(ctx, steps...); return err })
		timed(acquire)
		for _, name := range names {
			g.Set(name, make([]byte, 8<<10)) // which needs reservations
		}
		timed(func() error { return g.Commit(ctx) })
		timed(acquire)
		timed(func() error { return g.Release(ctx) })
		timed(func() error {
			steps[0] = lockledger.Delete(names[0]).IfVersion(0)
			for n := range steps[1:] {
				steps[n+1] = lockledger.Delete(names[n+1])
			}
			if _, err := client.Apply(ctx, steps...); !errors.Is(err, lockledger.ErrCondition) {
				return fmt.Errorf("a condition that fails gives %w", err)
			}
			return nil
		})
		timed(func() error { _, err := client.Get(ctx, names...); return err })
	}
	must(t, client.Close())
	late := func(replyTime time.Duration) (lines [4]int64, all int64) {
		stdout, stderr, _ := command(ctx, t, "audit", "--json", "--profile", filepath.Join(c.dir, "reader"), "--from", from, "--reply-time", replyTime.String())
		var r audit.Report
		if err := json.Unmarshal([]byte(stdout), &r); err != nil {
			t.Fatal(err, stderr)
		}
		for i, l := range []audit.Line{r.Reads, r.Writes, r.Commits, r.Releases} {
			lines[i], all = l.Requests, all+l.Late
			if l.Unconfirmed != 0 {
				t.Errorf("%+v", l)
			}
		}
		return lines, all
	}
	if lines, all := late(time.Microsecond); lines != [4]int64{each, 4 * each, each, each} || all != int64(len(took)) {
		t.Errorf("of %d calls, the audit counts %v, and %d as late", len(took), lines, all)
	}
	// A caller's own time bounds the audit's from above.
	slices.Sort(took)
	if _, all := late(took[len(took)/2]); all > int64(len(took)/2) {
		t.Errorf("callers saw %d late, and the audit %d", len(took)/2, all)
	}
}

// The Apply has its first shard's record and waits for the second's, when its client is cut off for longer than its lease.
func TestTheAuditCountsAnApplyThatIsTriedAgainOnce(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "2")
	profile, links := c.distantProfile(t)
	cutOff, other := open(ctx, t, profile, lockledger.WithLease(2*time.Second)), open(ctx, t, c.profile(), lockledger.WithLease(time.Minute))
	first, second := onShard(t, c, "r", 0), onShard(t, c, "r", 1)
	held, err := other.Acquire(ctx, lockledger.Shared(second))
	must(t, err)
	from := time.Now().Format(time.RFC3339Nano)
	applied := make(chan error, 1)
	go func() {
		_, err := cutOff.Apply(ctx, lockledger.Add(first, 1), lockledger.Add(second, 1))
		applied <- err
	}()
	eventually(ctx, t, "the Apply's wait", func() bool {
		g, err := other.TryAcquire(ctx, lockledger.Shared(second))
		if err == nil {
			must(t, g.Release(ctx))
		}
		return errors.Is(err, lockledger.ErrBusy)
	})
	links.Blackhole()
	_, err = other.Get(ctx, first) // which waits until that lock has expired
	must(t, err)
	links.Heal()
	must(t, held.Release(ctx))
	must(t, <-applied)
	must(t, cutOff.Close())
	stdout, stderr, _ := command(ctx, t, "audit", "--json", "--profile", filepath.Join(c.dir, "reader"), "--from", from, "--reply-time", "1h")
	var r audit.Report
	if err := json.Unmarshal([]byte(stdout), &r); err != nil {
		t.Fatal(err, stderr)
	}
	if r.Writes.Requests != 1 || r.Writes.Unconfirmed != 0 {
		t.Errorf("one call is counted as %+v", r.Writes)
	}
}

// The look at a repeat's id often answers the call while the request for its records is still in the client.
func TestTheAuditTakesNoAnsweredRepeatForACallThatGaveUp(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "3")
	client := open(ctx, t, c.profile())
	var calls sync.WaitGroup
	for i := range 200 {
		calls.Go(func() {
			id, from, to := lockledger.Once(fmt.Sprint("job/", i)), fmt.Sprint("from/", i), fmt.Sprint("to/", i)
			if _, err := client.Apply(ctx, id, lockledger.Add(from, -1), lockledger.Add(to, 1)); err != nil {
				t.Error(err)
			}
			for range 10 {
				if _, err := client.Acquire(ctx, id, lockledger.Exclusive(from), lockledger.Exclusive(to)); !errors.Is(err, lockledger.ErrIDReused) && !errors.Is(err, lockledger.ErrAlreadyCommitted) {
					t.Errorf("the repeat by Acquire gives %v", err)
				}
				if _, err := client.Apply(ctx, id, lockledger.Add(from, -1), lockledger.Add(to, 1)); !errors.Is(err, lockledger.ErrAlreadyCommitted) {
					t.Errorf("the repeat by Apply gives %v", err)
				}
				if err := client.Update(ctx, func(*lockledger.Tx) error { return nil }, id, lockledger.Exclusive(from), lockledger.Exclusive(to)); !errors.Is(err, lockledger.ErrIDReused) && !errors.Is(err, lockledger.ErrAlreadyCommitted) {
					t.Errorf("the repeat by Update gives %v", err)
				}
			}
		})
	}
	calls.Wait()
	must(t, client.Close())
	stdout, stderr, _ := command(ctx, t, "audit", "--json", "--profile", filepath.Join(c.dir, "reader"))
	var report audit.Report
	if err := json.Unmarshal([]byte(stdout), &report); err != nil {
		t.Fatal(err, stderr)
	}
	if report.Writes.Requests == 0 || report.ExpiredUnsent != 0 {
		t.Errorf("every call was answered, and the audit counts %d writes and %d calls that gave up", report.Writes.Requests, report.ExpiredUnsent)
	}
}

func TestTheAuditCountsEachTransferToAFeeAccountOnce(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "3")
	client, fees := open(ctx, t, c.profile()), onShard(t, c, "fees", 1)
	time.Sleep(100 * time.Millisecond) // past the requests with which the cluster was found ready
	from := time.Now().Format(time.RFC3339Nano)
	const transfers = 200
	var calls sync.WaitGroup
	for i := range transfers {
		calls.Go(func() {
			payer := lockledger.Add(fmt.Sprint("from/", i), -1).AtLeast(int64(-i % 2))
			if _, err := client.Apply(ctx, lockledger.Once(fmt.Sprint("job/", i)), payer, lockledger.Add(fees, 1)); errors.Is(err, lockledger.ErrCondition) != (i%2 == 0) {
				t.Errorf("transfer %d gives %v", i, err)
			}
		})
	}
	calls.Wait()
	must(t, client.Close())
	stdout, stderr, _ := command(ctx, t, "audit", "--json", "--profile", filepath.Join(c.dir, "reader"), "--from", from, "--reply-time", "1h")
	var r audit.Report
	if err := json.Unmarshal([]byte(stdout), &r); err != nil {
		t.Fatal(err, stderr)
	}
	if w := r.Writes; w.Requests != transfers || w.Unconfirmed+r.Reads.Requests+r.Commits.Requests+r.Releases.Requests != 0 {
		t.Errorf("%d calls are counted as %+v", transfers, []audit.Line{r.Reads, w, r.Commits, r.Releases})
	}
}
