package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// startSmallCluster returns a worker's profile.
func startSmallCluster(t *testing.T) string {
	t.Helper()
	heedSignals()
	c, err := local.Start(t.Context(), filepath.Join(t.TempDir(), "d"), local.Options{Witnesses: 3, Coordinators: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c.Profile()
}

func TestTheJobIsItsWholeProcessTree(t *testing.T) {
	lengthy.Test(t)
	profile := startSmallCluster(t)
	// The script prints run's status, the job's report, "done" if a repeat was skipped, and each kind of message.
	// In a command, `gone $$` returns once the guard has reaped it, and `awaited` once run has said that it waits.
	// A run that its command has paused goes on once its guard has ended.
	const script = `export GORACE="$GORACE atexit_sleep_ms=0"; echo in
		gone() { while kill -0 $1 2>/dev/null; do sleep 0.01; done; }
		asleep() { until [ "$(cat /proc/$1/comm)" = sleep ]; do sleep 0.01; done; }
		awaited() { until grep -q "keeps the lock until" said; do sleep 0.01; done; }
		export -f gone asleep awaited; touch report
		(until [ -s paused ]; do sleep 0.05; done; read -r run guard <paused
			until grep -q zombie /proc/$guard/status; do sleep 0.05; done; kill -CONT $run) >&- 2>&- &
		(RUN=$BASHPID; export RUN; exec lockledger run --once $N --lease 5s $N -- bash -c '%s' 2>said)
		status=$?; kill $! 2>/dev/null
		lockledger run --once $N --again $N -- false 2>/dev/null && recorded=done
		echo $status $(cat report) $recorded $(grep -o '%s' said)`
	for _, c := range []struct{ name, command, message, want string }{
		{"nothing is said of a job that leaves nothing", `true`, `.`, "0 done"},
		{"a filter that needs more than a lease", `seq 300000 > >(sort -r | (sleep 5.5; wc -l) >report)`, `stopped`, "0 300000 done"},
		{"a filter that is only just forked", `echo 1 > >(cat >report)`, `stopped`, "0 1 done"},
		{"the reader of a named pipe", `mkfifo p; (exec 3<p; awaited; cat <&3 >report) & echo 1 >p`, `stopped`, "0 1 done"},
		{"a daemon keeps the lock", `setsid bash -c "awaited; lockledger get --no-wait $N; echo \$? >report" </dev/null &`, `stopped`, "0 75 done"},
		{"what it waits for is named", `mkfifo p; cat p & (awaited; : >p) & until [ "$(cat /proc/$(jobs -p %1)/comm)" = cat ]; do :; done`, `"cat"`, `0 done "cat"`},
		{"a run within the job", `lockledger run $N/inner -- true; exec lockledger run $N/inner -- true`, `.`, "0 done"},
		{"a helper that was stopped and waited for", `sleep 100 & asleep $!; kill $!; wait $!; true`, `failed`, "0 done"},
		{"a signal that stops nothing", `(awaited; kill -USR1 $RUN; kill -WINCH $RUN; sleep 0.2; echo 1 >report) &`, `stopped`, "0 1 done"},

		{"a filter fails", `: > >(gone $$; exec false)`, `"false" \|status 1`, `70 "false" status 1`},
		{"a filter is killed", `: > >(gone $$; kill -KILL $BASHPID)`, `status 137`, "70 status 137"},
		{"an orphan fails while the command runs", `gone $( (sleep 0.1; exit 4) >&- & echo $!)`, `status 4`, "70 status 4"},
		{"the rest goes on after a failure", `(gone $$; exit 4) & (gone $!; echo 1 >report) &`, `status 4`, "70 1 status 4"},
		{"the rest is stopped if the command fails", `sleep 100 & asleep $!; exit 3`, `stopped\|"sleep"`, `3 stopped "sleep"`},
		{"none works on while the others are killed", `trap "" TERM; mkfifo p; (for i in {1..100}; do (read <p; echo 1 >>report) & done; exec sleep 100 >p) & asleep $!; exit 3`, `stopped`, "3 stopped"},
		{"a signal stops the rest", `(trap "exit 0" TERM; awaited; kill $RUN; while :; do sleep 0.01; done) &`, `stopped`, "143 stopped"},
		{"so does one that the command had", `sleep 100 & asleep $!; trap "exit 0" TERM; kill $RUN; while :; do sleep 0.01; done`, `stopped`, "143 stopped"},
		{"a success after a signal is not recorded", `trap "exit 0" TERM; kill $RUN; while :; do :; done`, `halfway`, "76 halfway"},
		{"what it leaves may still end by itself", `trap "(gone $$; echo 1 >report) & exit 0" TERM; kill $RUN; while :; do :; done`, `was stopped`, "76 1"},
		{"the lock is lost in the wait", `(trap "exit 0" TERM; gone $$; kill -STOP $RUN; echo $RUN $PPID >paused; sleep 100 & wait) &`, `lock was lost`, "76 lock was lost"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			j, _ := startJob(t, profile, fmt.Sprintf(script, c.command, c.message))
			j.expect(t, c.want+"\nexit status 0")
		})
	}

	t.Run("a success is recorded though the lock is lost just after it", func(t *testing.T) {
		t.Parallel()
		j, _ := startJob(t, profile, `(exec lockledger run --once $N $N -- sh -c "echo in; touch ran; kill -STOP $BASHPID") &
			until [ -e ran ]; do sleep 0.01; done
			lockledger run $N -- true; kill -CONT $!; wait $!; echo $?
			lockledger run --once $N $N -- echo twice`)
		j.expect(t, "0\nexit status 0")
	})
	t.Run("and though its place in the queue is lost after that", func(t *testing.T) {
		t.Parallel()
		j, _ := startJob(t, profile, `(exec lockledger run --lease 3s --once $N $N -- sh -c "echo in; touch ran; kill -STOP $BASHPID") &
			until [ -e ran ]; do sleep 0.01; done
			waits() { lockledger locks $N | grep -q waits; }; export -f waits
			lockledger run $N -- bash -c "kill -CONT $!; until waits; do sleep 0.1; done; kill -STOP $!; while waits; do sleep 0.1; done"
			kill -CONT $!; wait $!; echo $?
			lockledger run --once $N $N -- echo twice`)
		j.expect(t, "0\nexit status 0")
	})
	t.Run("an inner run records no job that the outer has stopped", func(t *testing.T) {
		t.Parallel()
		// The long lease leaves the inner run time to record. The pipe closes once all have ended.
		j, _ := startJob(t, profile, `(exec lockledger run --lease 5m $N/outer -- lockledger run --once $N $N -- \
				sh -c "trap 'exit 0' TERM; echo in; kill -KILL $BASHPID; while :; do :; done") | cat
			lockledger run --once $N $N -- echo silently; echo $?
			lockledger run --once $N --again $N -- echo again`)
		j.expect(t, "71\nagain\nexit status 0")
	})
	t.Run("but records one that begins after the outer's SIGTERM", func(t *testing.T) {
		t.Parallel()
		j, _ := startJob(t, profile, `(exec lockledger run --lease 5m $N/outer -- \
				sh -c "trap 'lockledger run --once \$N \$N -- echo tidied; exit' TERM; echo in; kill -KILL $BASHPID; while :; do :; done") | cat
			lockledger run --once $N $N -- echo again`)
		j.expect(t, "tidied\nexit status 0")
	})
	t.Run("Ctrl-C ends the wait and the script around it", func(t *testing.T) {
		t.Parallel()
		j, _ := startJob(t, profile, `lockledger run $N -- sh -c 'sleep 100 &' 2> >(trap "" INT; head -1; cat >/dev/null); echo on`)
		j.signalGroup(syscall.SIGINT)
		j.expect(t, "signal: interrupt")
	})
	t.Run("the wait goes on if nobody reads the messages", func(t *testing.T) {
		t.Parallel()
		j, _ := startJob(t, profile, `echo in; exec 2> >(:); wait $!; lockledger run $N -- sh -c '(sleep 1; echo whole) &'`)
		j.expect(t, "whole\nexit status 0")
	})
}

func TestRunPassesOnEverySignal(t *testing.T) {
	lengthy.Test(t)
	profile := startSmallCluster(t)
	const trapping = `exec lockledger run $N -- sh -c 'for s in %s; do trap "echo $s" $s; done; trap "exit 7" TERM; echo in; while :; do :; done'`
	all := []syscall.Signal{
		syscall.SIGQUIT, syscall.SIGILL, syscall.SIGTRAP, syscall.SIGABRT, syscall.SIGBUS, syscall.SIGFPE, syscall.SIGSEGV, syscall.SIGALRM,
		syscall.SIGSTKFLT, syscall.SIGXCPU, syscall.SIGXFSZ, syscall.SIGVTALRM, syscall.SIGWINCH, syscall.SIGIO, syscall.SIGPWR, syscall.SIGSYS,
	}
	for s := syscall.Signal(35); s <= 62; s++ {
		all = append(all, s)
	}
	numbers := ""
	for _, s := range all {
		numbers += fmt.Sprintf(" %d", s)
	}
	for _, to := range []string{"run", "group"} {
		t.Run("to the "+to, func(t *testing.T) {
			t.Parallel()
			j, _ := startJob(t, profile, fmt.Sprintf(trapping, numbers))
			for _, s := range all {
				if to == "group" {
					j.signalGroup(s)
				} else {
					_ = j.Process.Signal(s)
				}
				if got := j.line(); got != fmt.Sprintf("%d", s) {
					t.Fatalf("the command got %q for signal %d", got, s)
				}
			}
			_ = j.Process.Signal(syscall.SIGTERM)
			j.expect(t, "exit status 7")
		})
	}
	t.Run("signal 34 to the group, which Go cannot catch", func(t *testing.T) {
		t.Parallel()
		j, _ := startJob(t, profile, fmt.Sprintf(trapping, "34"))
		j.signalGroup(34)
		if got := j.line(); got != "34" {
			t.Fatalf("the command got %q", got)
		}
		_ = j.Process.Signal(syscall.SIGTERM)
		j.expect(t, "exit status 7")
	})
	t.Run("SIGABRT ends a waiting run by that signal", func(t *testing.T) {
		t.Parallel()
		j, _ := startJob(t, profile, `ulimit -c 0; lockledger run $N -- sh -c 'touch held; exec sleep 50' >&- 2>&- & until [ -e held ]; do sleep 0.01; done
			(until lockledger locks $N | grep -q waits; do :; done; echo in) & exec lockledger run $N -- true 2>&-`)
		_ = j.Process.Signal(syscall.SIGABRT)
		j.expect(t, "signal: aborted")
		j.signalGroup(syscall.SIGKILL)
	})
}

func TestRunDoesNotTakeAJobThatEndedOtherwiseForDone(t *testing.T) {
	lengthy.Test(t)
	profile, ctx := startSmallCluster(t), t.Context()
	client, err := lockledger.Open(ctx, profile)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	g, err := client.Acquire(ctx, lockledger.Exclusive("job"), lockledger.Once("failed"))
	if err == nil {
		err = errors.Join(g.MarkFailed(ctx), client.CallOff(ctx, lockledger.Once("off")))
	}
	if err == nil {
		g, err = client.Acquire(ctx, lockledger.Exclusive("job"), lockledger.Once("worked"))
	}
	if err == nil {
		err = g.MarkDone(ctx)
	}
	if err != nil {
		t.Fatal(err)
	}
	const day = " --issued 2020-01-05T09:00:00Z"
	for _, c := range []struct{ flags, want string }{
		{"--once worked", "exit status 0"},
		{"--once worked --shared", "exit status 125"},
		{"--once off", "exit status 67"},
		{"--once off --no-wait", "exit status 67"},
		{"--once failed", "exit status 68"},
		{"--once failed --timeout 50s", "exit status 68"},
		{"--once new" + day, "ran\nexit status 0"},
		{"--once new" + day, "exit status 0"},
		{"--once early --issued 2099-01-01T00:00:00Z", "exit status 125"}, // so the date reaches the call
		{day, "exit status 2"},
	} {
		t.Run(c.flags, func(t *testing.T) {
			j, _ := startJob(t, profile, "echo in; exec lockledger run "+c.flags+" job -- echo ran")
			j.expect(t, c.want)
		})
	}
}
