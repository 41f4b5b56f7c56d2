package rig

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"
)

// Up runs a local cluster with no archive in the folder c, and has Open use its worker.
func Up(flags ...string) {
	cmd := exec.Command("lockledger", append([]string{"up", "--dir", "c", "--archive-size", "0"}, flags...)...)
	cmd.Stdout = Must(os.Create("up.log"))
	Check(cmd.Start())
	Check(os.Setenv("LOCKLEDGER_PROFILE", Must(filepath.Abs("c/worker"))))
	ready := regexp.MustCompile(`(?m)^ready`)
	for patience := Within(time.Minute); !ready.Match(Must(os.ReadFile("up.log"))); time.Sleep(50 * time.Millisecond) {
		Check(patience.Err())
	}
}
