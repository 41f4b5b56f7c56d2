package guard

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const lastPassed = announcement - 1

// adoptOrphans keeps even a daemon among this process's descendants, so that
// having no child means that the whole family has ended.
func adoptOrphans() error {
	if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%[1]d/children", os.Getpid())); err != nil {
		return fmt.Errorf("the command's children could not be found to be stopped; that needs /proc and CONFIG_PROC_CHILDREN: %w", err)
	}
	return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
}

func commandAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// self is this very program, even after an upgrade has replaced or removed its file.
func self() string { return "/proc/self/exe" }

func (f *family) gone() bool { return f.childless() }

// signal skips what it cannot read or reach: stop goes on until all have ended.
// It reads only the family's part of /proc, since a busy host's whole takes too long.
func (f *family) signal(s syscall.Signal) {
	for queue := f.kin(); len(queue) > 0; queue = queue[1:] {
		queue = append(queue, children(queue[0])...) // first, or they would move to another parent
		_ = syscall.Kill(queue[0], s)
	}
}

func children(pid int) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for word := range strings.FieldsSeq(string(text)) {
			if child, err := strconv.Atoi(word); err == nil {
				pids = append(pids, child)
			}
		}
	}
	return pids
}
