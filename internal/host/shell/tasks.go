package shell

import (
	"slices"
	"sync/atomic"
)

// taskList collects tasks from any number of goroutines, without a lock. Thousands of a program's calls would queue on
// one whenever its holder paused, and the core and its links would queue behind them. See journal/callers-without-a-lock.md.
type taskList struct{ newest atomic.Pointer[listedTask] }

type listedTask struct {
	task   Task
	before *listedTask
}

// sealed stands in a list that takes no more.
var sealed = new(listedTask)

// push reports false if the list is sealed.
func (l *taskList) push(t Task) bool {
	for n := (&listedTask{task: t}); ; {
		if n.before = l.newest.Load(); n.before == sealed {
			return false
		}
		if l.newest.CompareAndSwap(n.before, n) {
			return true
		}
	}
}

func (l *taskList) empty() bool {
	n := l.newest.Load()
	return n == nil || n == sealed
}

// moveTo appends the tasks to events, oldest first. It leaves the list empty or, if told to, sealed. Its caller must have the core's turn.
func (l *taskList) moveTo(events []event, seal bool) []event {
	var rest *listedTask
	if seal {
		rest = sealed
	}
	from := len(events)
	for n := l.newest.Swap(rest); n != nil && n != sealed; n = n.before {
		events = append(events, event{task: n.task})
	}
	slices.Reverse(events[from:])
	return events
}
