package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// job is a `run --once` whose command exits with the status that it reads, or succeeds when its input ends.
type job struct {
	run    *exec.Cmd
	args   []string
	input  io.WriteCloser
	output *bufio.Reader
}

func startJob(ctx context.Context, t *testing.T, cl *cluster, id string, flags ...string) *job {
	t.Helper()
	j := &job{args: slices.Concat([]string{"run", "--profile", cl.profile()}, flags, []string{"--once", id, id, "--", "sh", "-c", "echo ran; read status; exit ${status:-0}"})}
	j.run = exec.CommandContext(ctx, binary, j.args...)
	input, err := j.run.StdinPipe()
	must(t, err)
	output, err := j.run.StdoutPipe()
	must(t, err)
	j.run.Stderr, j.input, j.output = j.run.Stdout, input, bufio.NewReader(output)
	must(t, j.run.Start())
	j.wantLine(t, "ran")
	return j
}

func (j *job) wantLine(t *testing.T, want string) {
	t.Helper()
	if line, err := j.output.ReadString('\n'); !strings.Contains(line, want) {
		t.Fatalf("run printed %q (%v), want %q", line, err, want)
	}
}

// finishUnrecorded returns a lease after the command has succeeded.
func (j *job) finishUnrecorded(t *testing.T) {
	t.Helper()
	must(t, j.input.Close())
	j.wantLine(t, "waiting until")
}

func (j *job) wantRecorded(ctx context.Context, t *testing.T) {
	t.Helper()
	if rest, _ := io.ReadAll(j.output); j.run.Wait() != nil {
		t.Errorf("%v: %s", j.run.ProcessState, rest)
	}
	if again := succeed(ctx, t, j.args...); again != "" {
		t.Errorf("the next host printed %q", again)
	}
}

func TestASuccessIsRecordedAfterAnOutageLongerThanTheLease(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1")
	j := startJob(ctx, t, cl, "interest")
	cl.kill(t, "coordinator-0")
	j.finishUnrecorded(t)
	time.Sleep(time.Second)
	cl.start(t, "coordinator-0")
	j.wantRecorded(ctx, t)
}

// The lease is so short that nothing may be awaited between the success and its commit.
func TestASuccessIsSentWhileTheWitnessesHang(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1")
	for ctx.Err() == nil {
		j := startJob(ctx, t, cl, fresh(), "--lease", "2s")
		cl.signal(t, syscall.SIGSTOP, "witness-0", "witness-1", "witness-2")
		must(t, j.input.Close())
		said, _ := j.output.ReadString('\n')
		time.Sleep(time.Second)
		cl.signal(t, syscall.SIGCONT, "witness-0", "witness-1", "witness-2")
		if strings.Contains(said, "the command succeeded") {
			j.wantRecorded(ctx, t)
			return
		}
		// A busy machine has cost it the lock before its command ended.
		if _ = j.run.Wait(); j.run.ProcessState.ExitCode() != 76 {
			t.Fatalf("%v: %s", j.run.ProcessState, said)
		}
	}
	t.Fatal(ctx.Err())
}

func TestARunThatAwaitsItsLockGoesOnInAFreeze(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2", "--coordinators", "1")
	holder := acquire(r.ctx, t, open(r.ctx, t, r.profile(), lockledger.WithLease(patience)), lockledger.Exclusive("jobs/pay"))
	waiter := r.start("run --profile @worker --lease 1m --label the-waiter --once pay-8 jobs/pay -- echo paid", "waiter.log")
	eventually(r.ctx, t, "the run's tickets", func() bool {
		return strings.Contains(r.run("locks --profile @worker jobs/pay"), "the-waiter") && strings.Contains(r.run("locks --profile @worker"), "pay-8#run-2")
	})
	r.run("freeze --owner @owner --out @freeze.json")
	freeze := r.start("freeze --profile @operator @freeze.json", "freeze.log")
	eventually(r.ctx, t, "both shards to freeze", func() bool {
		status, _, _ := command(r.ctx, t, "status", "--profile", r.profile())
		return strings.Count(status, "FROZEN") == 2
	})
	must(t, holder.Release(r.ctx))
	if err := errors.Join(waiter.Wait(), freeze.Wait()); err != nil || read(t, r.path("waiter.log")) != "paid\n" {
		t.Errorf("%v: %s", err, read(t, r.path("waiter.log")))
	}
}

// Any of them may get the marks, and another the lock. Without a timeout, a run would take a starved cluster for one that is down.
func TestRunsThatRaceForOneJobDoItOnce(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2", "--coordinators", "1")
	for n := range 4 {
		id, name := fmt.Sprint("pay-", n), fmt.Sprint("jobs/", n)
		holder := acquire(r.ctx, t, open(r.ctx, t, r.profile()), lockledger.Exclusive(name))
		var runs []*exec.Cmd
		for i := range 4 {
			runs = append(runs, r.start(fmt.Sprintf("run --profile @worker --lease 1m --timeout %v --once %s %s -- echo paid", patience, id, name), fmt.Sprint(id, "-", i)))
		}
		time.Sleep(time.Duration(n) * 50 * time.Millisecond)
		_ = holder.Release(r.ctx) // or a busy machine has ended it
		paid := 0
		for i, run := range runs {
			err := run.Wait()
			said := read(t, r.path(fmt.Sprint(id, "-", i)))
			if paid += strings.Count(said, "paid\n"); err != nil {
				t.Errorf("%v: %s", err, said)
			}
		}
		if paid != 1 {
			t.Errorf("%s was paid %d times", id, paid)
		}
	}
}

func TestAFailureIsRecordedInAFreezeAndAfterAnOutage(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2", "--coordinators", "1")
	ctx, cl := r.ctx, r.cluster
	fail := func(j *job) {
		_, err := io.WriteString(j.input, "3\n")
		must(t, errors.Join(err, j.input.Close()))
	}
	wantFailed := func(j *job) {
		if rest, _ := io.ReadAll(j.output); j.run.Wait() == nil || j.run.ProcessState.ExitCode() != 3 {
			t.Errorf("%v: %s", j.run.ProcessState, rest)
		}
	}
	frozen := startJob(ctx, t, cl, "frozen", "--lease", "1m")
	r.run("freeze --owner @owner --out @freeze.json")
	r.run("thaw --owner @owner --out @thaw.json")
	freeze := exec.CommandContext(ctx, binary, "freeze", "--profile", filepath.Join(cl.dir, "operator"), filepath.Join(cl.dir, "freeze.json")) // it waits for the job
	must(t, freeze.Start())
	eventually(ctx, t, "both shards to freeze", func() bool {
		status, _, _ := command(ctx, t, "status", "--profile", cl.profile())
		return strings.Count(status, "FROZEN") == 2
	})
	fail(frozen)
	wantFailed(frozen)
	must(t, freeze.Wait())
	r.run("thaw --profile @operator @thaw.json")

	down := startJob(ctx, t, cl, "down")
	cl.kill(t, "coordinator-0")
	fail(down)
	down.wantLine(t, "waiting until")
	cl.start(t, "coordinator-0")
	wantFailed(down)

	for _, j := range []*job{frozen, down} {
		if again := succeed(ctx, t, j.args...); again != "ran\n" {
			t.Errorf("the next host printed %q", again)
		}
	}
}

// Some of these ids have a gate, which a call-off would take for all that it needs if the run had not saved it.
func TestACallOffFindsAStartedRunInAnyShard(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "3", "--coordinators", "1")
	c := open(r.ctx, t, r.profile())
	for n := range 6 {
		started, stopped := fmt.Sprint("started-", n), fmt.Sprint("stopped-", n)
		r.refuses("run --profile @worker --lease 1m --once "+started+" jobs/x -- false", "")
		wantError(t, c.CallOff(r.ctx, lockledger.Once(started)), lockledger.ErrMayHaveRun)
		must(t, c.CallOff(r.ctx, lockledger.Once(stopped)))
		r.refuses("run --profile @worker --lease 1m --once "+stopped+" jobs/x -- true", "called off")

		namesake := fmt.Sprint("namesake-", n)
		must(t, acquire(r.ctx, t, c, lockledger.Once(namesake+"#run-1")).MarkFailed(r.ctx))
		r.refuses("run --profile @worker --lease 1m --once "+namesake+" jobs/x -- false", "")
		wantError(t, c.CallOff(r.ctx, lockledger.Once(namesake)), lockledger.ErrMayHaveRun)
	}
}
