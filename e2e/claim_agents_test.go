package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

// The simulator has no agents, so this has real ones, and hours of a second. The coordinator stalls across the end of one.
func TestHourlyCountsOfWorkersBehindAgentsAddUpToAWholeReplay(t *testing.T) {
	lengthy.Test(t)
	const hours = 5
	r := newRunbook(t, "--shards", "2", "--coordinators", "1", "--agents", "2")
	ctx, cancel := context.WithTimeout(t.Context(), 4*patience) // the log must go on for some seconds, and is replayed several times
	defer cancel()
	var clients []*lockledger.Client
	for range 4 {
		clients = append(clients, open(ctx, t, r.path("worker"), r.agents()))
	}
	file, err := profiles.Load(r.path("cluster.json"))
	must(t, err)
	var kept *archive.Archive
	eventually(ctx, t, "the archive has begun", func() bool { // hours are counted from then on
		if kept, err = archive.Open(r.path("archive"), file); err != nil {
			return false
		}
		kept.Await(ctx, time.Now())
		spans, _ := kept.Spans(0)
		return len(spans) > 0 && !spans[0].From.IsZero()
	})
	terms := audit.Terms{ReplyTime: 50 * time.Millisecond, From: time.Now().Truncate(time.Second)}
	terms.To = terms.From.Add(hours * time.Second)
	var working sync.WaitGroup
	for n, c := range clients {
		working.Go(func() {
			for job := 0; time.Now().Before(terms.To) && !t.Failed(); job++ {
				if err := workAndWait(ctx, c, fmt.Sprint("acct/", n), job); err != nil {
					t.Error(err)
				}
			}
		})
	}
	time.Sleep(time.Until(terms.From.Add(2900 * time.Millisecond)))
	r.signal(t, syscall.SIGSTOP, "coordinator-0")
	time.Sleep(250 * time.Millisecond)
	r.signal(t, syscall.SIGCONT, "coordinator-0")
	working.Wait()

	count := func() bool {
		must(t, os.RemoveAll(r.path("archive/counts")))
		must(t, (&audit.Counter{Archive: kept, Terms: audit.Terms{ReplyTime: terms.ReplyTime}, Hour: 1}).CountHours(ctx, terms.To))
		_, err := os.Stat(r.path("archive/counts"))
		return err == nil
	}
	eventually(ctx, t, "the log has settled every call", func() bool {
		time.Sleep(time.Second)
		kept.Await(ctx, time.Now())
		return count()
	})
	if r.stop(); !count() { // again, with the statements that the whole replay has
		t.Fatal("the hours are not counted")
	}
	statements, err := kept.Statements()
	must(t, err)
	whole := audit.NewClaimant(file, terms, statements)
	must(t, whole.Archive(ctx, kept, nil))

	logs, _ := filepath.Glob(r.path("archive/shard-*/log-*"))
	for _, path := range logs {
		must(t, os.Remove(path))
	}
	added, _, err := (&audit.Counter{Archive: kept, Statements: statements, Terms: terms, Hour: 1}).Claim(ctx)
	must(t, err)
	sum, err := claim.Check(file, added.Seal(nil))
	must(t, err)
	if want := whole.Claim().Replies; !slices.Equal(added.Replies, want) || sum.Requests == 0 {
		t.Errorf("the hours add up to %+v, and a whole replay has %+v", added.Replies, want)
	}
}

// workAndWait makes a call of each kind. Workers queue for the held record, so some wait across an hour's end.
func workAndWait(ctx context.Context, c *lockledger.Client, own string, job int) error {
	if _, err := c.Apply(ctx, lockledger.Add(own, 1), lockledger.Add(fmt.Sprint("other/", job%8), -1)); err != nil {
		return err
	} else if _, err := c.Get(ctx, own); err != nil {
		return err
	}
	g, err := c.Acquire(ctx, lockledger.Exclusive("held"), lockledger.Shared(own))
	if err != nil {
		return err
	}
	time.Sleep(30 * time.Millisecond)
	return g.Release(ctx)
}
