package guard

import (
	"os"
	"syscall"
)

// macOS lets no process adopt orphans, so here a family is a process group.

func adoptOrphans() error { return nil }

func children(int) []int { return nil }

func commandAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func self() string {
	path, _ := os.Executable() // starting "" fails too
	return path
}

func (f *family) gone() bool { return f.childless() && syscall.Kill(-f.head.Pid, 0) != nil }

func (f *family) signal(s syscall.Signal) { _ = syscall.Kill(-f.head.Pid, s) }

// Without /proc no filter is known, and nothing is named.
func (*family) leftovers() []leftover { return nil }

// bystander is for Linux, whose service managers signal each process of a service.
type bystander struct{}

func (*bystander) start() {}
func (*bystander) look()  {}
func (*bystander) close() {}

func (*bystander) shared(syscall.Signal, int) bool { return false }

// macOS has no real-time signals to announce another with.

func announce(*os.Process, syscall.Signal) {}

func catchAnnouncements() func() []syscall.Signal { return func() []syscall.Signal { return nil } }
