package cli

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/lockledger/lockledger/internal/tools/local"
)

func TestLeftovers(t *testing.T) {
	heedSignals()
	cluster, err := local.Start(t.Context(), filepath.Join(t.TempDir(), "d"), local.Options{Witnesses: 3, Coordinators: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	// In a command, `gone $$` returns once the guard has reaped it. run's input is an ended pipe, as under cron.
	// A run that its command has paused goes on once its guard has ended.
	const script = `export GORACE="$GORACE atexit_sleep_ms=0"; echo in
		gone() { while kill -0 $1 2>/dev/null; do sleep 0.01; done; }
		asleep() { until [ "$(cat /proc/$1/comm)" = sleep ]; do sleep 0.01; done; }
		slowly() { gone $$; sleep 0.1; "$@"; }
		export -f gone asleep slowly; touch report
		(until [ -s paused ]; do sleep 0.05; done; read -r run guard <paused
			until grep -q zombie /proc/$guard/status; do sleep 0.05; done; kill -CONT $run) >&- 2>&- &
		: | (RUN=$BASHPID; export RUN; exec lockledger run --once $N --lease %s $N -- bash -c '%s' 2>said)
		echo $? $(cat report) $(grep -q 'left running: .*"sleep"' said && echo named); kill $! 2>/dev/null; true`
	const never = "5m" // a job is given a minute, so it fails if run waits for this
	for _, c := range []struct{ name, lease, command, want string }{
		{"a filter ends its work", never, `seq 3 > >(slowly sort -r >report)`, "0 3 2 1"},
		{"one that is only just forked", never, `echo 1 > >(cat >report)`, "0 1"},
		{"one that feeds another", never, `exec > >(slowly sort -r >report); seq 2 > >(slowly cat)`, "0 2 1"},
		{"one that has closed its input", never, `echo 1 > >(read -r x; exec <&-; slowly echo $x >report)`, "0 1"},
		{"a daemon beside it is stopped", never, `sleep 100 & asleep $!; echo 1 > >(slowly cat >report)`, "0 1 named"},
		{"the input of run makes no filter", never, `sleep 100 <&0 & asleep $!`, "0 named"},
		{"nor does an input that is open", never, `sleep 100 | sleep 100 & asleep $!`, "0 named"},
		{"a failure is not waited for", never, `: > >(exec sleep 100); asleep $!; exit 3`, "3 named"},
		{"a daemon that looks like a filter has one lease", "5s", `: | sleep 100 & asleep $!`, "0 named"},
		{"a signal ends the wait, and fails no job", never, `: > >(gone $$; sleep 100 & asleep $!; kill $RUN; wait)`, "0 named"},
		{"so does one that the command had", never, `: | sleep 100 & asleep $!; trap "exit 0" TERM; kill $RUN; while :; do sleep 0.01; done`, "0 named"},
		{"a lost lock fails the job", "5s", `: > >(exec tail -f /dev/null); kill -STOP $RUN; echo $RUN $PPID >paused`, "76"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			j, _ := startJob(t, cluster.Profile(), fmt.Sprintf(script, c.lease, c.command))
			j.expect(t, c.want+"\nexit status 0")
		})
	}
}
