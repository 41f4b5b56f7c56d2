package guard

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A kill of every process of this program leaves the command's children to init, with nobody to stop them.
// So a shell waits for the guard's end, and then starts this program again as the sweeper.
// That knows the job's processes by a mark in their environment.

// postSweeper returns a function to call once the job with that mark has ended.
// Without a shell there is no sweeper.
func postSweeper(mark string) (dismiss func()) {
	program, err := os.Open(self())
	if err != nil {
		return func() {}
	}
	defer program.Close()
	ignored := strings.Trim(fmt.Sprintf("%d", passed), "[]")
	script := fmt.Sprintf("trap '' %s %d; read line; exec %s 0 %s", ignored, uncatchable, asSweeper, mark)
	waiter := exec.Command("/bin/sh", "-c", script) //nolint:gosec,noctx // every word is ours, and dismiss ends it
	waiter.ExtraFiles, waiter.SysProcAttr = []*os.File{program}, &syscall.SysProcAttr{Setsid: true}
	// Only this process has the pipe's other end.
	if _, err := waiter.StdinPipe(); err != nil || waiter.Start() != nil {
		return func() {}
	}
	return func() {
		_ = waiter.Process.Kill() // both fail only if it has ended
		_ = waiter.Wait()
	}
}

// sweep is the sweeper's process. It kills all that have the mark, and their descendants.
func sweep(_ *os.File, marks []string) (int, error) {
	// A process shows no environment while it starts another program, so one look can miss it.
	for empty := 0; empty < 2; time.Sleep(tick) {
		if empty++; killTrees(marked(marks)) {
			empty = 0
		}
	}
	return 0, nil
}

// marked lists the processes that were started with one of the marks in their environment.
func marked(marks []string) (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err == nil && slices.ContainsFunc(strings.Split(procFile(pid, "environ"), "\x00"), func(v string) bool { return slices.Contains(marks, v) }) {
			pids = append(pids, pid)
		}
	}
	return pids
}
