package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/audit"
)

// Calls keep coming while the leader is paused, so most wait in their client and then get a quick round.
func TestTheAuditCountsWhatWorkersSawOfAPausedLeader(t *testing.T) {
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
