package guard

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// family is a child of this process and all that descends from it.
type family struct {
	head   *os.Process
	link   *os.File                // to the head
	exited chan syscall.WaitStatus // yields the head's
	empty  chan struct{}           // closed once this process has no child left but strangers
	// failure is that of the first adopted process to fail. Read it only once empty is closed.
	failure error
	// signalled says that a signal has ended an adopted process.
	signalled atomic.Bool
	// Strangers are the children from before the head, by id. A shell that runs this program by exec leaves it
	// its own, such as the filter of `> >(gzip)`.
	strangers sync.Map
}

// process is a member of a family, as messages name it.
type process struct {
	pid    int
	parent int
	name   string
	ended  bool // it only waits to be reaped
	ours   bool // it is in the session that this process leads, so it is the guard's bystander and no part of the job
}

func (p process) String() string { return fmt.Sprintf("%q (%d)", p.name, p.pid) }

func startFamily(head role, argv, env []string, attributes *syscall.SysProcAttr) (_ *family, err error) {
	if err := adoptOrphans(); err != nil {
		return nil, err
	}
	f := &family{exited: make(chan syscall.WaitStatus, 1), empty: make(chan struct{})}
	strangers := children(os.Getpid())
	for _, pid := range strangers {
		f.strangers.Store(pid, true)
	}
	if f.head, f.link, err = head.start(argv, env, attributes); err != nil {
		return nil, err
	}
	go f.reap(f.head.Pid, len(strangers) == 0)
	return f, nil
}

// kin are the children of this process that belong to the family.
func (f *family) kin() []int {
	return slices.DeleteFunc(children(os.Getpid()), func(pid int) bool {
		_, stranger := f.strangers.Load(pid)
		return stranger
	})
}

func (f *family) reap(head int, alone bool) {
	defer close(f.empty)
	// Only reaping takes a child off the list, so kin misses none here, and is asked again only when all that it gave may have gone.
	for left := 0; ; left-- {
		if !alone && head == 0 && left <= 0 {
			if left = len(f.kin()); left == 0 {
				return
			}
		}
		p, status, err := reapOne()
		_, stranger := f.strangers.LoadAndDelete(p.pid)
		switch {
		case errors.Is(err, syscall.ECHILD):
			return
		case err != nil: // it was interrupted
		case p.pid == head:
			f.exited <- status
			head = 0 // an orphan may get the same id
		case exitStatus(status) != 0 && !p.ours && !stranger:
			f.noteFailure(p, exitStatus(status))
		}
	}
}

func (f *family) noteFailure(p process, status int) {
	if bySignal(status) {
		f.signalled.Store(true)
	}
	if f.failure == nil {
		f.failure = fmt.Errorf("the job has failed, because its process %v outlived its parent and ended with status %d. "+
			"If that is no failure, have the parent wait for it", p, status)
	}
}

// stop sends SIGTERM, and from killAt on SIGKILL, until nobody is left.
func (f *family) stop(killAt time.Duration) {
	if f.gone() {
		return
	}
	if shell.Now() < killAt {
		f.terminate(killAt)
	}
	for ; !f.gone(); time.Sleep(tick / 5) {
		if shell.Now() >= killAt {
			f.kill() // each time, for any that forked meanwhile
		}
	}
}

func (f *family) childless() bool {
	select {
	case <-f.empty:
		return true
	default:
		return false
	}
}
