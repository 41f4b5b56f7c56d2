package guard

import (
	"crypto/rand"
	"os"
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
