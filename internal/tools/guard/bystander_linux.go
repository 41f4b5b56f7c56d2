package guard

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// A signal that reaches all of run's own processes may have gone to everything in the service, or to this
// program's name or path, and so have missed the command. A process of another program, the bystander, gets only
// the first kind. It is a cat that blocks the signals, so the kernel shows what it has had even if it never runs.

// A signal counts for this long, or a kill of every cat would later swallow one that is meant for the command.
const bystanderMemory = time.Second

// bystander is the guard's end. Without a cat, every such signal is passed on.
type bystander struct {
	process *os.Process
	input   *os.File // it ends with this
	had     map[syscall.Signal]time.Duration
}

// start must be called outside the command's process group.
func (b *bystander) start() {
	path, err := exec.LookPath("cat")
	if err != nil {
		return
	}
	theirs, ours, err := os.Pipe()
	if err != nil {
		return
	}
	defer theirs.Close()
	b.input = ours
	var blocked, was unix.Sigset_t
	for _, s := range passed {
		number, _ := s.(syscall.Signal)
		blocked.Val[0] |= 1 << (number - 1)
	}
	runtime.LockOSThread() // a child inherits its thread's mask
	defer runtime.UnlockOSThread()
	if unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &was) == nil {
		cat := exec.Command(path) //nolint:gosec,noctx // it is on the path that the command has, and close ends it
		cat.Stdin = theirs
		_ = cat.Start() // which leaves no process if it fails
		b.process = cat.Process
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &was, nil)
	}
}

// look notes the signals that have come. Those stay pending, so another process then takes over.
func (b *bystander) look() {
	if b.process == nil {
		return
	}
	_, line, _ := strings.Cut(procFile(b.process.Pid, "status"), "\nShdPnd:\t")
	line, _, _ = strings.Cut(line, "\n")
	pending, _ := strconv.ParseUint(line, 16, 64)
	if pending == 0 || b.process.Signal(syscall.Signal(0)) != nil { // its id may be another's
		return
	}
	if b.had == nil {
		b.had = map[syscall.Signal]time.Duration{}
	}
	for s := syscall.Signal(1); pending != 0; s, pending = s+1, pending>>1 {
		if pending&1 != 0 {
			b.had[s] = shell.Now()
		}
	}
	b.close()
	b.start()
}

// shared reports, once for each time, that a signal has just gone to all of the service that a process is in.
func (b *bystander) shared(s syscall.Signal, pid int) bool {
	at, had := b.had[s]
	delete(b.had, s)
	return had && shell.Now()-at < bystanderMemory && procFile(pid, "cgroup") == procFile(os.Getpid(), "cgroup")
}

func (b *bystander) close() {
	if b.process != nil {
		_ = b.process.Kill() // fails only if it has ended
		_ = b.process.Release()
	}
	b.input.Close()
	b.process = nil
}

func procFile(pid int, name string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return string(text)
}
