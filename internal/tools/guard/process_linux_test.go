package guard

import (
	"os/exec"
	"testing"
)

func TestAProcessThatIsBeingReapedHasEnded(t *testing.T) {
	for range 300 {
		child := exec.CommandContext(t.Context(), "true")
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		pid := child.Process.Pid
		for !describe(pid).ended { //nolint:revive // it ends at once
		}
		reaped := make(chan error, 1)
		go func() { reaped <- child.Wait() }()
		for len(reaped) == 0 {
			if p := describe(pid); !p.ended {
				t.Fatalf("%v seems to run again", p)
			}
		}
	}
}
