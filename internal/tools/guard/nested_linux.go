package guard

import (
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
)

// A signal by name reaches both of two nested runs, and the outer one passes it on to the inner as well.
// So a guard announces to a run what it passes on, by a real-time signal whose number is higher by this.
const announcement = 40

// announce does nothing to any other command, which the announcement would kill.
func announce(command *os.Process, s syscall.Signal) {
	ours, _ := os.Stat(self())
	theirs, _ := os.Stat(fmt.Sprintf("/proc/%d/exe", command.Pid))
	// The gate is this program too, but has no sentinel.
	if os.SameFile(ours, theirs) && slices.ContainsFunc(children(command.Pid), isSentinel) {
		_ = command.Signal(s + announcement) // fails only if it has ended
	}
}

func isSentinel(pid int) bool { return strings.HasPrefix(procFile(pid, "cmdline"), string(asSentinel)) }

// catchAnnouncements returns a function that lists the signals announced since its last call.
func catchAnnouncements() func() []syscall.Signal {
	caught := make(chan os.Signal, Backlog)
	for _, s := range passed {
		number, _ := s.(syscall.Signal)
		signal.Notify(caught, number+announcement)
	}
	return func() (announced []syscall.Signal) {
		for len(caught) > 0 {
			number, _ := (<-caught).(syscall.Signal)
			announced = append(announced, number-announcement)
		}
		return announced
	}
}
