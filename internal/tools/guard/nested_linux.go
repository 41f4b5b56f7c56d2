package guard

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// A signal by name reaches both of two nested runs, and the outer one passes it on to the inner as well.
// So a guard announces to a run that it passes a signal on, by sending this one first.
const announcement = syscall.Signal(63)

// announce does nothing to any other command, which the announcement would kill.
func announce(command *os.Process) {
	ours, _ := os.Stat(self())
	theirs, _ := os.Stat(fmt.Sprintf("/proc/%d/exe", command.Pid))
	// The gate is this program too, but has no sentinel.
	if os.SameFile(ours, theirs) && slices.ContainsFunc(children(command.Pid), isSentinel) {
		_ = command.Signal(announcement) // fails only if it has ended
	}
}

func isSentinel(pid int) bool { return strings.HasPrefix(procFile(pid, "cmdline"), string(asSentinel)) }

// catchAnnouncements must be called before the sentinel starts, which tells an enclosing guard that it may announce.
func catchAnnouncements() announcements {
	caught, times := make(chan os.Signal, Backlog), make(announcements, Backlog)
	signal.Notify(caught, announcement)
	go func() {
		for range caught {
			times <- shell.Now()
		}
	}()
	return times
}

// A command may exit with 0 on SIGTERM, and a run within the job cannot tell a guard's signal from an operator's.
// So a guard takes one name before it sends any, and another once it has sent all. It adopts orphans, and so stays among that run's ancestors.
const stoppingName, stoppedName = "run: stops job", "run: awaits end"

func takeName(name string) { _ = os.WriteFile("/proc/self/comm", []byte(name), 0) } // the job must be stopped regardless

// stoppers returns the guards of enclosing runs that have begun to stop their jobs, and whether any is still sending SIGTERM.
func stoppers() (guards []int, sending bool) {
	for _, p := range ancestors() {
		if p.name == stoppingName || p.name == stoppedName {
			guards, sending = append(guards, p.pid), sending || p.name == stoppingName
		}
	}
	return guards, sending
}

func guardsInSight() (n int) {
	for _, p := range ancestors() {
		if strings.HasPrefix(procFile(p.pid, "cmdline"), string(asGuard)) {
			n++
		}
	}
	return n
}

func ancestors() (all []process) {
	for pid := os.Getppid(); pid > 0; {
		p := describe(pid)
		all = append(all, p)
		if pid = p.parent; pid == 0 && errors.Is(syscall.Kill(p.pid, 0), syscall.ESRCH) { // its children have another parent by now
			all, pid = nil, os.Getppid()
		}
	}
	return all
}
