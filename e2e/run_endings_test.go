package e2e

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/liar"
)

// runEnding is a way to end a `run --once` whose job has paid, with what a plain run and a call-off are then told.
type runEnding struct {
	script  string // $RUN is run itself
	repeat  int
	callOff error
}

const ranAgain = -1

var runEndings = map[string]runEnding{
	"success": {"true", 0, lockledger.ErrAlreadyCommitted},
	// These marks are also what 0.6.0 left of a job that a signal had ended.
	"failure":              {"exit 3", ranAgain, lockledger.ErrMayHaveRun},
	"job-killed":           {"kill -KILL $$", 71, lockledger.ErrMayHaveRun},
	"run-stopped":          {"kill $RUN; exec sleep 100", 71, lockledger.ErrMayHaveRun},
	"success-after-a-stop": {`trap "exit 0" TERM; kill $RUN; while :; do sleep 0.01; done`, 71, lockledger.ErrMayHaveRun},
	"guard-killed":         {"kill -KILL $PPID; exec sleep 100", 71, lockledger.ErrMayHaveRun},
	"run-killed":           {"kill -KILL $RUN; exec sleep 100", 71, lockledger.ErrMayHaveRun},
}

// Each ending has a job for each of these, which ask first.
var askers = []string{"run", "direct", "agent"}

// endedRuns has ended a run in every way, once for each asker.
type endedRuns struct {
	*runbook
	issued time.Time
}

func endRuns(ctx context.Context, t *testing.T, before func(*runbook), flags ...string) *endedRuns {
	r := &runbook{ownCluster(t, t.TempDir(), append([]string{"--witnesses", "3", "--coordinators", "1", "--shards", "2", "--agents", "1"}, flags...)...), ctx, t}
	before(r)
	e := &endedRuns{r, time.Now().Truncate(time.Second)}
	for _, asker := range askers {
		var running sync.WaitGroup
		for name, ending := range runEndings {
			running.Go(func() {
				if status := e.runJob(asker+"/"+name, ending.script); status != ranAgain {
					t.Errorf("the first run of %s exited with %d, and did not pay", name, status)
				}
			})
		}
		running.Wait()
	}
	e.awaitNoLocks()
	return e
}

// runJob returns ranAgain if the job has paid, and otherwise run's status.
func (e *endedRuns) runJob(id, script string) int {
	run := exec.CommandContext(e.ctx, "sh", "-c", `RUN=$$ exec "$@"`, "sh", binary, "run", "--profile", e.profile(),
		"--once", id, "--issued", e.issued.Format(time.RFC3339), id, "--", "sh", "-c", "echo paid; "+script)
	if out, _ := run.Output(); strings.Contains(string(out), "paid") {
		return ranAgain
	}
	return run.ProcessState.ExitCode()
}

func (e *endedRuns) awaitNoLocks() {
	c := open(e.ctx, e.t, e.profile())
	for _, asker := range askers {
		_, err := c.Get(e.ctx, asker+"/run-killed")
		must(e.t, err)
	}
	c.Close()
}

// ask checks what each asker is told. Instead has what may come in place of the usual answers.
func (e *endedRuns) ask(dated bool, insteadOfRepeat []int, insteadOfCallOff ...error) {
	clients := map[string]*lockledger.Client{"direct": open(e.ctx, e.t, e.profile()), "agent": open(e.ctx, e.t, e.profile(), e.agents())}
	for name, ending := range runEndings {
		if got := e.runJob("run/"+name, "true"); got != ending.repeat && !slices.Contains(insteadOfRepeat, got) {
			e.t.Errorf("after %s, a plain run gave %d, want %d", name, got, ending.repeat)
		}
		for asker, c := range clients {
			id := lockledger.Once(asker + "/" + name)
			if dated {
				id = id.Issued(e.issued)
			}
			for range 2 {
				err := c.CallOff(e.ctx, id)
				if !slices.ContainsFunc(append(insteadOfCallOff, ending.callOff), func(want error) bool { return errors.Is(err, want) }) {
					e.t.Errorf("after %s, a %s call-off gave %v, want %v", name, asker, err, ending.callOff)
				}
			}
			// The id's memo is all that `job`, `verify` and `audit` go by.
			if got := e.runJob(asker+"/"+name, "true"); got == ranAgain || got == 67 {
				e.t.Errorf("after %s and a %s call-off, a run gave %d", name, asker, got)
			}
		}
	}
}

func TestNobodyIsToldThatAStartedJobNeverRan(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	nothing := func(*runbook) {}
	t.Run("at once", func(t *testing.T) { endRuns(begin(t), t, nothing).ask(true, nil) })
	t.Run("in a freeze", func(t *testing.T) {
		e := endRuns(begin(t), t, nothing)
		e.run("freeze --owner @owner --out @freeze.json")
		e.run("thaw --owner @owner --out @thaw.json")
		e.run("freeze --profile @operator @freeze.json")
		e.ask(true, []int{75}, lockledger.ErrFrozen)
		e.run("thaw --profile @operator @thaw.json")
		e.ask(true, nil)
	})
	t.Run("after a restore to a cut before it", func(t *testing.T) {
		var cut string
		e := endRuns(begin(t), t, func(r *runbook) {
			r.run("backup @backup --profile @worker")
			cut = strings.TrimSpace(r.run("changes --cursor --profile @worker"))
		})
		e.stop()
		restored := filepath.Join(t.TempDir(), "new")
		e.says(fmt.Sprintf("restore @backup --archive @archive --cut %s --owner @owner --local %s", cut, restored), "Kept as too old: once:run/success.")
		e.cluster = ownCluster(t, restored, "--agents", "1")
		if got := e.runJob("run/success", "true"); got != 66 {
			t.Errorf("a job whose writes the cut may have taken back gave %d", got)
		}
		e.ask(true, []int{66}, lockledger.ErrMayHaveRun)
	})
	t.Run("once its marks are forgotten", func(t *testing.T) {
		t.Parallel()
		const retention = time.Second
		ctx, cancel := context.WithTimeout(t.Context(), liar.LapsesWithin(retention)+2*patience)
		defer cancel()
		e := endRuns(ctx, t, nothing, "--retention", retention.String())
		time.Sleep(liar.LapsesWithin(retention))
		e.ask(false, []int{66}, lockledger.ErrTooOld)
	})
}

// Only the last shard has forgotten the jobs' date, so some of their ids are new and their marks too old.
func TestACallOffAndTheNextDeliveryAgreeThatAJobIsTooOld(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const retention = time.Second
	ctx, cancel := context.WithTimeout(t.Context(), liar.LapsesWithin(retention)+2*patience)
	defer cancel()
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "2", "--retention", retention.String())
	c, issued := open(ctx, t, cl.profile()), time.Now()
	_, err := c.Apply(ctx, lockledger.Once("{last-8452112}/paid").Issued(issued), lockledger.Add("{last-8452112}/fees", 1))
	must(t, err)
	time.Sleep(liar.LapsesWithin(retention))
	for n := range 40 {
		id, want := lockledger.Once(fmt.Sprint("job/", n)).Issued(issued), lockledger.ErrCalledOff
		if err := c.CallOff(ctx, id); err != nil {
			want = lockledger.ErrTooOld
			wantError(t, err, want)
		}
		_, err := c.Apply(ctx, id, lockledger.Add("acct", 1))
		wantError(t, err, want)
	}
}
