package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestAJobThatMayHaveRunWaitsForAPerson(t *testing.T) {
	lengthy.Test(t)
	profile := startSmallCluster(t)
	// `try COMMAND FLAGS` prints "ran" or "repeated" if the job starts, and then run's status. In COMMAND, $RUN is run itself.
	// `behind COMMAND` runs a command once the paused run has lost its lock.
	const script = `export GORACE="$GORACE atexit_sleep_ms=0"; echo in
		try() { (export RUN=$BASHPID; exec lockledger run --once "${ID:-$N}" "${@:2}" $N -- \
			sh -c '[ "$LOCKLEDGER_REPEAT" ] && echo repeated || echo ran; '"$1"); echo $?; }
		behind() { until [ -s paused ]; do sleep 0.01; done; lockledger run $N -- true; "$@"; kill -CONT $(cat paused); wait; }
		off() { lockledger call-off "${ID:-$N}"; echo $?; }
		pause='echo $RUN >paused; kill -STOP $RUN'; die='kill -KILL $RUN'
		`
	for _, c := range []struct{ name, script, want string }{
		{"run is killed after the job's work", `try "$die"; try true; try true --shared; try true --again; try false; try false --again`, "ran 137 71 71 repeated 0 0 0"},
		{"a repeat is killed too", `try "$die"; try "$die" --again; try true; try true --again`, "ran 137 repeated 137 71 repeated 0"},
		{"a repeat fails", `try "$die"; try false --again; try true`, "ran 137 repeated 1 repeated 0"},
		{"a repeat cannot start", `try "$die"; echo '#!/missing' >bad; chmod +x bad; lockledger run --once $N --again $N -- ./bad; echo $?; try true`, "ran 137 127 71"},
		{"a repeat is interrupted", `try "$die"; try 'kill $RUN; exec sleep 100' --again; try true`, "ran 137 repeated 143 71"},
		{"the run around it is killed", `(export OUTER=$BASHPID; exec lockledger run $N/outer -- lockledger run --once $N $N -- sh -c 'echo ran; kill -KILL $OUTER; exec sleep 100')
			lockledger run $N/outer -- true; try true`, "ran 71"},
		{"a first run with --again is no repeat", `LOCKLEDGER_REPEAT=1 try true --again`, "ran 0"},
		{"failures leave it free", `try "exit 3"; try "exit 76"; try "exit 255"; try true`, "ran 3 repeated 76 repeated 255 repeated 0"},
		{"the job is killed", `try 'kill -KILL $$'; try true`, "ran 137 71"},
		{"its last step is killed", `try 'sh -c "kill -KILL \$\$"; exit $?' 2>/dev/null; try true`, "ran 137 71"},
		{"its orphan is killed", `try '(while kill -0 $$; do sleep 0.01; done; exec sh -c "kill -KILL \$\$") 2>/dev/null &'; try true`, "ran 70 71"},
		{"run is told to stop", `try 'kill $RUN; exec sleep 100'; try true`, "ran 143 71"},
		{"and the job then fails", `try 'trap "exit 1" TERM; kill $RUN; while :; do :; done'; try true`, "ran 1 71"},
		{"or succeeds", `try 'trap "exit 0" TERM; kill $RUN; while :; do :; done'; try true`, "ran 76 71"},
		{"a signal that stops nothing", `try 'trap "exit 0" USR1; kill -USR1 $RUN; while :; do :; done'; try false`, "ran 0 0"},
		{"the last of many tries counts", `for i in {1..11}; do try false >/dev/null; done; try "$die"; try true`, "repeated 137 71"},
		{"its guard is killed", `try 'kill -KILL $PPID; exec sleep 100'; try true`, "ran 76 71"},
		{"the lock is lost during the job", `try "$pause; exec sleep 100" & behind try true; try true`, "ran 71 76 71"},
		{"the lock is lost after a success", `try "$pause" & behind try true; try false`, "ran 71 0 0"},
		{"the lock is lost after a failure", `try "$pause; exit 3" & behind try true; try true`, "ran 71 3 repeated 0"},
		{"a late failure does not clear a repeat's mark", `try "$pause; exit 3" & behind try "$die" --again; try true`, "ran repeated 137 3 71"},
		{"a dated job", `day=--issued=2020-01-05T09:00:00Z; try false $day; try "$die" $day; try true $day`, "ran 1 repeated 137 71"},
		{"the longest ids", fmt.Sprintf(`long=%s; ID=${long}a try "$die"; ID=${long}a try true; ID=${long}b try true`, strings.Repeat("x", lockledger.MaxName-2)), "ran 137 71 ran 0"},
		{"a call-off stops it, and says that it may have run", `try "$die"; off; off; try true --again`, "ran 137 71 71 66"},
		{"also after failures", `try false; try false; try "$die"; off`, "ran 1 repeated 1 repeated 137 71"},
		{"a job that has failed may have paid first", `try false; off; try true`, "ran 1 71 66"},
		{"one that has never run is just called off", `off; off; try true`, "0 0 67"},
		// A mark is called off with no look at its own marks, as any id was by 0.6.0.
		{"0.6.0 has called it off after a start", `ID=$N#run-1 try "$die"; off; ID=$N#run-1 try true`, "ran 137 0 66"},
		{"0.6.0 has called it off before any", `off; ID=$N#run-1 try true`, "0 67"},
		{"--again needs an id", `lockledger run --again $N -- echo ran; echo $?`, "2"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			j, _ := startJob(t, profile, script+c.script)
			j.expect(t, strings.ReplaceAll(c.want, " ", "\n")+"\nexit status 0")
		})
	}

	t.Run("a restore has lost an earlier mark", func(t *testing.T) {
		t.Parallel()
		client, err := lockledger.Open(t.Context(), profile)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		g, err := client.Acquire(asRun(t.Context()), lockledger.Once(string(markName(verbatim(t.Name()), 2))))
		if err == nil {
			err = g.MarkFailed(t.Context())
		}
		if err != nil {
			t.Fatal(err)
		}
		j, _ := startJob(t, profile, script+`try "$die"; try true`)
		j.expect(t, "repeated\n137\n71\nexit status 0")
	})
}
