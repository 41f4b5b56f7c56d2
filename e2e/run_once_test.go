package e2e

import (
	"bufio"
	"context"
	"io"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// job is a `run --once` whose command succeeds when its input ends.
type job struct {
	run    *exec.Cmd
	args   []string
	input  io.Closer
	output *bufio.Reader
}

func startJob(ctx context.Context, t *testing.T, cl *cluster, id string, flags ...string) *job {
	t.Helper()
	j := &job{args: slices.Concat([]string{"run", "--profile", cl.profile()}, flags, []string{"--once", id, id, "--", "sh", "-c", "echo ran; cat"})}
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
