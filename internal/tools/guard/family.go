package guard

import (
	"errors"
	"os"
	"slices"
	"sync"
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
	// Strangers are the children from before this program, by id. A shell that runs it by exec leaves it
	// its own, such as the filter of `> >(gzip)`.
	strangers sync.Map
}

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
	// Only reaping takes a child off the list, so kin misses none here.
	for alone || head != 0 || len(f.kin()) > 0 {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, 0, nil)
		if errors.Is(err, syscall.ECHILD) {
			return
		} else if pid == head {
			f.exited <- status
			head = 0 // an orphan may get the same id
		}
		f.strangers.Delete(pid)
	}
}

// stop sends SIGTERM, and from killAt on SIGKILL, until nobody is left.
func (f *family) stop(killAt time.Duration) {
	if f.gone() {
		return
	}
	if shell.Now() < killAt {
		f.signal(syscall.SIGTERM)
	}
	for ; !f.gone(); time.Sleep(tick / 5) {
		if shell.Now() >= killAt {
			f.signal(syscall.SIGKILL) // each time, for any that forked meanwhile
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
