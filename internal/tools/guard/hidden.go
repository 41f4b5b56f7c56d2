package guard

import (
	"crypto/rand"
	"errors"
	"os"
	"os/signal"
	"strings"
)

// A command may exit with 0 when the guard of an enclosing run stops it. This file is for a run that cannot see that guard,
// as from another PID namespace or on macOS, and so cannot tell its signal from an operator's.

// Each guard adds a variable with this prefix to its job's environment.
const markPrefix = "LOCKLEDGER_JOB_"

// newMark has a name of its own, so that an enclosing run's stays.
func newMark() string { return markPrefix + rand.Text() + "=1" }

// anyGuardHidden reports whether more runs enclose this process than it can see.
func anyGuardHidden() bool {
	marks := 0
	for _, variable := range os.Environ() {
		if strings.HasPrefix(variable, markPrefix) {
			marks++
		}
	}
	return marks > guardsInSight()
}

// holdBlind is Hold for a run with a hidden guard around it. After a signal to stop, it takes the job for cut off, however that ends.
// A guard signals a process before its descendants, so this one has the signal before the command can act on it.
func holdBlind(job Job) (End, error) {
	stops := make(chan os.Signal, 1)
	for _, s := range stopSignals {
		if !signal.Ignored(s) {
			signal.Notify(stops, s)
		}
	}
	defer signal.Stop(stops)
	signalledBefore := len(job.Caught) > 0
	end, err := hold(job)
	if settle(func() bool { return job.Remaining() <= 0 }); !signalledBefore && len(stops) == 0 {
		return end, err
	}
	if end.CutOff = true; end.Status == 0 {
		end.Status = Lost
		err = errors.New("the job ended after a signal, and the run around this one is out of sight, so that may have stopped it halfway")
	}
	return end, err
}
