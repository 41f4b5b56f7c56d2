package guard

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/host/shell"
)

const lastPassed = announcement - 1

// uncatchable is glibc's SIGRTMIN. Go leaves it to musl, so os/signal can neither catch nor ignore it.
const uncatchable = 34

// ignoreUncatchable lets this process outlive a signal that is meant for the command.
// Children inherit that, so call it only once the gate has started.
func ignoreUncatchable() {
	const ignore, setSize = 1, 8
	action := [5]uintptr{ignore} // the kernel's sigaction, which starts with the handler
	//nolint:gosec // it fails only for bad arguments
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uncatchable, uintptr(unsafe.Pointer(&action)), 0, setSize, 0, 0)
}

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

// terminate sends SIGTERM to as many as it can reach before they must be killed.
func (f *family) terminate(killAt time.Duration) {
	takeName(stoppingName)
	defer takeName(stoppedName)
	for queue := f.kin(); len(queue) > 0 && shell.Now() < killAt; queue = queue[1:] {
		queue = append(queue, children(queue[0])...) // first, or they would move to another parent
		_ = syscall.Kill(queue[0], syscall.SIGTERM)
	}
}

// kill skips what it cannot read or reach: stop goes on until all have ended.
func (f *family) kill() { killTrees(f.kin()) }

// killTrees kills processes and their descendants, and reports whether it reached any.
// It pauses them all first, since the dying would take the processors from it while the rest worked on.
// It reads only their part of /proc, since a busy host's whole takes too long.
func killTrees(pids []int) (reached bool) {
	for paused, listed := 0, 0; listed < len(pids); listed++ {
		for ; paused < len(pids); paused++ { // a signal costs far less than a listing
			_ = syscall.Kill(pids[paused], syscall.SIGSTOP)
		}
		pids = append(pids, children(pids[listed])...)
	}
	// Children go first, since the kernel continues a paused process group whose parent has died.
	for _, pid := range slices.Backward(pids) {
		reached = syscall.Kill(pid, syscall.SIGKILL) == nil || reached
	}
	return reached
}

func children(pid int) (pids []int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		for word := range strings.FieldsSeq(procFile(pid, "task/"+thread.Name()+"/children")) {
			if child, err := strconv.Atoi(word); err == nil {
				pids = append(pids, child)
			}
		}
	}
	return pids
}
