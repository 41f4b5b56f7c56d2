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
// So a guard takes this name before it sends any. It adopts orphans, and so stays among that run's ancestors.
const stoppingName = "run: stops job"

func showStopping() { _ = os.WriteFile("/proc/self/comm", []byte(stoppingName), 0) } // the job must be stopped regardless

// stoppedFromOutside reports whether an enclosing run has begun to stop its job.
func stoppedFromOutside() bool {
	for pid := os.Getppid(); pid > 0; {
		switch p := describe(pid); {
		case p.name == stoppingName:
			return true
		case p.parent == 0 && errors.Is(syscall.Kill(pid, 0), syscall.ESRCH): // its children have another parent by now
			pid = os.Getppid()
		default:
			pid = p.parent
		}
	}
	return false
}
