package guard

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A kill of every process of this program leaves the command's children to init, with nobody to stop them.
// So a shell waits for the guard's end, and then starts this program again as the sweeper.
// That knows the job's processes by a mark in their environment. A step may clear that, so the mark also sets their
// limit on file locks, which every child inherits and which Linux has not enforced since 2.4.25.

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
func sweep(_ *os.File, args []string) (int, error) {
	// A process shows no environment while it starts another program, so one look can miss it.
	for empty := 0; empty < 2; time.Sleep(tick) {
		if empty++; killTrees(marked(args[0])) {
			empty = 0
		}
	}
	return 0, nil
}

// limitOf returns a limit that only the job with this mark has. It is too high to hinder any.
func limitOf(mark string) uint64 {
	sum := sha256.Sum256([]byte(mark))
	return binary.BigEndian.Uint64(sum[:])>>2 | 1<<62
}

// markLimit gives a process the limit of a mark. It fails only under a lower hard limit, and the environment then has to do.
func markLimit(pid int, mark string) {
	var limit unix.Rlimit
	if unix.Prlimit(pid, unix.RLIMIT_LOCKS, nil, &limit) == nil {
		limit.Cur = limitOf(mark)
		_ = unix.Prlimit(pid, unix.RLIMIT_LOCKS, &limit, nil)
	}
}

// marked lists the processes of the job with a mark. It spares the sweeper of a run within the job, whose own job has another limit.
func marked(mark string) (pids []int) {
	limit := fmt.Sprintf(" %d ", limitOf(mark))
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || !strings.Contains(procFile(pid, "limits"), limit) && !slices.Contains(strings.Split(procFile(pid, "environ"), "\x00"), mark) {
			continue
		}
		// One that has ended keeps its limits until it is reaped.
		if !describe(pid).ended && !isSweeper(pid) {
			pids = append(pids, pid)
		}
	}
	return pids
}

// isSweeper is true of the shell that waits to become one too.
func isSweeper(pid int) bool {
	return strings.Contains(strings.ReplaceAll(procFile(pid, "cmdline"), "\x00", " "), string(asSweeper)+" 0 "+markPrefix)
}
