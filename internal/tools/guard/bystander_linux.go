package guard

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// A signal that reaches all of run's own processes may have gone to everything in the service, or to this
// program's name or path, and so have missed the command. A process of another program, the bystander, gets only
// the first kind. It is a cat that blocks the signals, so the kernel shows what it has had even if it never runs.

// bystander is the guard's end. Without a cat, every such signal is passed on.
type bystander struct {
	cats []*cat // the newest last
	had  recent
}

type cat struct {
	process *os.Process
	input   *os.File // it ends with this
	pending uint64   // the signals that it was seen to have
	since   time.Duration
}

// start must be called outside the command's process group.
func (b *bystander) start() {
	path, err := exec.LookPath("cat")
	if err != nil {
		path = "/bin/cat" // a service's path may have only its own programs
	}
	theirs, ours, err := os.Pipe()
	if err != nil {
		return
	}
	defer theirs.Close()
	var blocked, was unix.Sigset_t
	blocked.Val[0] = passedMask()
	runtime.LockOSThread() // a child inherits its thread's mask
	defer runtime.UnlockOSThread()
	if unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &was) == nil {
		command := exec.Command(path) //nolint:gosec,noctx // it is the system's, or on the path that the command has, and close ends it
		command.Stdin = theirs
		err = command.Start()
		_ = unix.PthreadSigmask(unix.SIG_SETMASK, &was, nil)
		if err == nil {
			b.cats = append(b.cats, &cat{process: command.Process, input: ours})
			return
		}
	}
	ours.Close()
}

// look notes the signals that have come. Those stay pending, so another cat then starts.
// The old one stays for a while, since the sender of a second signal may have listed only that.
func (b *bystander) look() {
	now, again := shell.Now(), false
	b.cats = slices.DeleteFunc(b.cats, func(c *cat) bool {
		pending := pendingSignals(c.process.Pid)
		if fresh := pending &^ c.pending; fresh != 0 && c.process.Signal(syscall.Signal(0)) == nil { // its id may be another's
			b.note(fresh, now)
			again, c.pending, c.since = again || c.pending == 0, pending, now
		}
		done := c.pending != 0 && now-c.since > memory
		if done {
			c.close()
		}
		return done
	})
	if again {
		b.start()
	}
}

func (b *bystander) note(signals uint64, now time.Duration) {
	if b.had == nil {
		b.had = recent{}
	}
	for s := syscall.Signal(1); signals != 0; s, signals = s+1, signals>>1 {
		if signals&1 != 0 {
			b.had[s] = now
		}
	}
}

// shared reports, once for each time, that a signal has just gone to all of the service that a process is in.
func (b *bystander) shared(s syscall.Signal, pid int) bool {
	return b.had.take(s) && procFile(pid, "cgroup") == procFile(os.Getpid(), "cgroup")
}

func (b *bystander) close() {
	for _, c := range b.cats {
		c.close()
	}
	b.cats = nil
}

func (c *cat) close() {
	_ = c.process.Kill() // fails only if it has ended
	_ = c.process.Release()
	c.input.Close()
}
