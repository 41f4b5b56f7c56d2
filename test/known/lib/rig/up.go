package rig

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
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

// PIDs lists the processes of Up's nodes whose names match a pattern.
func PIDs(pattern string) (pids []int) {
	for _, file := range Must(filepath.Glob("c/" + pattern + "/pid")) {
		pids = append(pids, Must(strconv.Atoi(strings.TrimSpace(string(Must(os.ReadFile(file)))))))
	}
	if pids == nil {
		Broken("no node is called %s", pattern)
	}
	return pids
}

// Signal sends those processes a signal.
func Signal(pattern string, s syscall.Signal) {
	for _, pid := range PIDs(pattern) {
		Check(syscall.Kill(pid, s))
	}
}
