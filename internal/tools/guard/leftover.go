package guard

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// bash does not wait for the filter in `job > >(sort >report)`, so a command can succeed with its work unfinished.
// A filter is known by its input having ended. A daemon can look the same, as after `echo | daemon &`,
// and only time tells the two apart. So the wait for filters has a limit.

// leftover is a process of the family that is there after the command.
type leftover struct {
	pid  int
	name string
	kind kind
}

type kind int

const (
	daemon   kind = iota
	filter        // its input has ended
	starting      // it is just forked, and may not have its input yet
	ending        // it may still hold another's input open
	dead
)

// drain waits for the filters, for a lease at most. If they are cut short otherwise, so is the job, and status says how.
func (f *family) drain(h *holder) (status int) {
	known := map[int]bool{} // a filter may go on to open another file in the place of its input
	for limit := shell.Now() + 10*h.Grace; ; time.Sleep(tick) {
		// A look takes time, in which one process can end the input of another that was seen already.
		first, second := f.leftovers(), f.leftovers()
		unsure, working := !slices.Equal(first, second), false
		for _, l := range second {
			known[l.pid] = l.kind == filter || known[l.pid] && l.kind != dead
			working = working || known[l.pid] && l.kind != ending
			unsure = unsure || l.kind == starting || l.kind == ending
		}
		now := h.catchUp()
		if i := slices.IndexFunc(h.signals, received.stops); i >= 0 {
			status = 128 + int(h.signals[i].Signal)
		}
		if h.gone || now >= h.Until {
			status = Lost
		}
		if over := status != 0 || now >= limit; working && over {
			return status
		} else if !working && (over || !unsure) {
			return 0
		}
	}
}

func (r received) stops() bool {
	s := syscall.Signal(r.Signal)
	return s != syscall.SIGUSR1 && s != syscall.SIGUSR2
}

// survivors names the leftovers that a stop would cut short.
func (f *family) survivors() string {
	var names []string
	for _, l := range f.leftovers() {
		if l.kind != ending && l.kind != dead {
			names = append(names, fmt.Sprintf("%q (%d)", l.name, l.pid))
		}
	}
	if len(names) > maxNamed {
		names = append(names[:maxNamed], fmt.Sprintf("and %d more", len(names)-maxNamed))
	}
	return strings.Join(names, ", ")
}

// So many names fit in a farewell, even if each byte is escaped.
const maxNamed = 10
