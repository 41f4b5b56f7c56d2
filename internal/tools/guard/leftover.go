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

// drain waits for the filters, for a lease at most, and returns what is left. It only looks if the job has failed or
// was told to stop. cut says that the lock was lost while a filter was at work.
func drain(h *holder, wait bool, list func() []leftover) (left []leftover, cut bool) {
	// A look at thousands of processes takes longer than the grace, so the deadline is watched meanwhile.
	type look struct{ first, second []leftover }
	looks, done := make(chan look), make(chan struct{})
	defer close(done)
	go func() {
		for ; ; time.Sleep(tick) {
			select {
			case looks <- look{list(), list()}:
			case <-done:
				return
			}
		}
	}()
	known, working := map[int]bool{}, false // a filter may go on to open another file in the place of its input
	for limit, check := shell.Now()+10*h.Grace, time.Tick(tick); ; {
		looked, unsure := false, false
		select {
		case l := <-looks:
			// During a look, one process can end the input of another that was seen already.
			left, looked, unsure, working = l.second, true, !slices.Equal(l.first, l.second), false
			for _, l := range left {
				known[l.pid] = l.kind == filter || known[l.pid] && l.kind != dead
				working = working || known[l.pid] && l.kind != ending
				unsure = unsure || l.kind == starting || l.kind == ending
			}
		case <-check:
		}
		now := h.catchUp()
		if h.gone || now >= h.Until {
			return left, wait && working
		}
		// What looks like a filter may be none, so a signal must not turn the command's success into a failure.
		wait = wait && now < limit && !slices.ContainsFunc(h.signals, received.stops)
		if looked && (!wait || !working && !unsure) {
			return left, false
		}
	}
}

func (r received) stops() bool {
	s := syscall.Signal(r.Signal)
	return s != syscall.SIGUSR1 && s != syscall.SIGUSR2
}

// survivors names the leftovers that a stop would cut short.
func survivors(left []leftover) string {
	var names []string
	for _, l := range left {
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
