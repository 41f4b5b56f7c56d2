package guard

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

const lastPassed = syscall.SIGUSR2

// macOS lets no process adopt orphans, so here a family is a process group.

func adoptOrphans() error { return nil }

func children(int) []int { return nil }

func commandAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func self() string {
	path, _ := os.Executable() // starting "" fails too
	return path
}

func (f *family) gone() bool { return f.childless() && syscall.Kill(-f.head.Pid, 0) != nil }

func (f *family) terminate(time.Duration) { _ = syscall.Kill(-f.head.Pid, syscall.SIGTERM) }

func (f *family) kill() { _ = syscall.Kill(-f.head.Pid, syscall.SIGKILL) }

// A sweeper needs /proc.

func postSweeper(string) (dismiss func()) { return func() {} }

func markLimit(int, string) {}

func sweep(*os.File, []string) (int, error) { return 0, nil }

// running cannot name the processes without /proc.
func (f *family) running() string {
	if syscall.Kill(-f.head.Pid, 0) != nil {
		return ""
	}
	return fmt.Sprintf("process group %d", f.head.Pid)
}

func reapOne() (p process, status syscall.WaitStatus, err error) {
	p.pid, err = syscall.Wait4(-1, &status, 0, nil)
	return p, status, err
}

// bystander is for Linux, whose service managers signal each process of a service.
type bystander struct{}

func (*bystander) start() {}
func (*bystander) look()  {}
func (*bystander) close() {}

func (*bystander) shared(syscall.Signal, int) bool { return false }

// settle need not wait: the command has a group of its own, so every signal is passed on.
func settle(func() bool) {}

// macOS has no real-time signals.

func announce(*os.Process) {}

func ignoreUncatchable() {}

func catchAnnouncements() announcements { return nil }

// An enclosing run is found only in /proc.

func guardsInSight() int { return 0 }

func stoppers() (guards []int, sending bool) { return nil, false }
