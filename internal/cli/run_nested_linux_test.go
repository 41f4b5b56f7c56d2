package cli

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// A run in another PID namespace has the mark of the run around it, and cannot see that one's guard. Not every user may make a namespace, so the mark is set by hand.
func TestARunThatCannotSeeTheOneAroundItTrustsNoSuccessAfterSIGTERM(t *testing.T) {
	lengthy.Test(t)
	profile := startSmallCluster(t)
	const loop = `sh -c "trap 'exit 0' TERM; echo in; kill %s; while :; do :; done"`
	for name, c := range map[string]struct{ script, want string }{
		"passed on by run":   {`export LOCKLEDGER_JOB_HIDDEN=1; exec lockledger run $N -- ` + fmt.Sprintf(loop, "$$"), "exit status 76"},
		"sent to the group":  {`export LOCKLEDGER_JOB_HIDDEN=1; exec lockledger run $N -- ` + fmt.Sprintf(loop, "0"), "exit status 76"},
		"with no signal":     {`export LOCKLEDGER_JOB_HIDDEN=1; exec lockledger run $N -- echo in`, "exit status 0"},
		"with no run around": {`exec lockledger run $N -- ` + fmt.Sprintf(loop, "$$"), "exit status 0"},
		"with one in sight":  {`exec lockledger run $N/outer -- lockledger run $N -- ` + fmt.Sprintf(loop, "$$"), "exit status 0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			j, _ := startJob(t, profile, c.script)
			j.expect(t, c.want)
		})
	}
}
