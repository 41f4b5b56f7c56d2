package guard

import (
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// settle returns once each signal that was sent to this process before the call is in its channel, or once giveUp says so.
//
// A signal waits in the kernel, then in a thread's handler, and then in Go's queue, and can be held up in each.
// A later signal cannot show that it has passed, since another thread may handle that one.
func settle(giveUp func() bool) {
	runtime.LockOSThread() // this thread is in no handler, and would never be seen asleep
	defer runtime.UnlockOSThread()
	until := func(done func() bool) {
		for !done() && !giveUp() {
			time.Sleep(tick / 10)
		}
	}
	pid, here := os.Getpid(), strconv.Itoa(syscall.Gettid())
	until(func() bool { return pendingSignals(pid)&passedMask() == 0 })

	threads, _ := os.ReadDir("/proc/self/task") // adoptOrphans has seen that it is there
	until(func() bool {
		threads = slices.DeleteFunc(threads, func(thread os.DirEntry) bool {
			state := statusField(pid, "task/"+thread.Name()+"/status", "State")
			return thread.Name() == here || state == "" || state[0] == 'S' // no handler sleeps
		})
		return len(threads) == 0
	})

	queue := make(chan os.Signal, 1)
	signal.Notify(queue, syscall.SIGTERM)
	signal.Stop(queue) // waits until Go's queue is empty
}

// passedMask has the signals that are passed on, as the kernel's set.
func passedMask() (mask uint64) {
	for _, s := range passed {
		number, _ := s.(syscall.Signal)
		mask |= 1 << (number - 1)
	}
	return mask
}

// pendingSignals is the set of those that were sent to a process, and that none of its threads has taken yet.
func pendingSignals(pid int) uint64 {
	set, _ := strconv.ParseUint(statusField(pid, "status", "ShdPnd"), 16, 64)
	return set
}

// statusField reads a line of proc_pid_status(5). It is empty if the process or thread has gone.
func statusField(pid int, file, name string) string {
	_, rest, _ := strings.Cut(procFile(pid, file), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}
