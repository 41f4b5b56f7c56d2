// Package guard runs a command only for as long as a lease lasts.
//
// The process that holds the lease starts a guard, which starts the command.
// The holder keeps sending the guard its deadline, so the guard stops the command
// even if the holder is paused or killed. The holder stops it if the guard is.
//
// The command stays in the holder's process group, so the terminal treats it as the job
// itself. Its process starts as a gate, and runs none of the command's code until the guard
// has left that group and the sentinel has joined it. All four are this program.
package guard

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// Exit statuses that are not the command's own.
const (
	Lost      = 76  // the command was stopped, because the lease could not be relied on
	Failed    = 125 // the command was not started, for a reason of our own
	CannotRun = 126
	NotFound  = 127
)

// Timers stand still while the machine is suspended, so the clock is read this often.
const tick = 10 * time.Millisecond

// note is what the holder sends. It is small enough to arrive whole.
type note struct {
	Until time.Duration // by shell.Now: when to send SIGTERM
	Grace time.Duration // from then until SIGKILL
	received
}

// received is a signal that the holder got, or zero.
type received struct {
	Signal  int64
	ToGroup bool // the sentinel got it too
	Relayed bool // the guard of an enclosing run passed it on
}

// farewell is what the guard sends once the command and all that it started have ended.
type farewell struct {
	Outlived bool       // the command was still running when word of a SIGINT came
	Stopped  [1024]byte // the names of what it left running, then zeros
}

// passed are the signals that go on to the command.
var passed = []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2}

// Backlog is how many signals can wait to be passed on.
const Backlog = 16

// A signal that another process has had counts for this long, or a kill of that alone would later swallow one that is meant for the command.
const memory = time.Second

// recent holds when another process was seen to have each signal.
type recent map[syscall.Signal]time.Duration

// take reports, once for each time, that it has just had a signal.
func (r recent) take(s syscall.Signal) bool {
	at, had := r[s]
	delete(r, s)
	return had && shell.Now()-at < memory
}

// catch leaves an ignored signal ignored, so that the command inherits that, as under nohup.
// Go remembers that only of SIGHUP and SIGINT.
func catch() chan os.Signal { return catchIn(make(chan os.Signal, Backlog)) }

func catchIn(caught chan os.Signal) chan os.Signal {
	for _, s := range passed {
		if !signal.Ignored(s) {
			signal.Notify(caught, s)
		}
	}
	return caught
}

// gate becomes the command when its guard says so.
func gate(guard *os.File, argv []string) (int, error) {
	if !await(guard) {
		return Lost, nil
	}
	path, err := exec.LookPath(argv[0])
	if err == nil {
		err = &exec.Error{Name: argv[0], Err: syscall.Exec(path, argv, os.Environ())} //nolint:gosec // the user's own command
	}
	return StatusOf(err), err
}

// serve is the guard's process. It returns once the command and all that it started have ended.
func serve(link *os.File, argv []string) (int, error) {
	caught := catch() // only the holder's word counts
	jobGroup := syscall.Getpgrp()
	f, err := startFamily(asGate, argv, os.Environ(), commandAttributes())
	if err != nil {
		return Failed, err
	}
	// Outside the group, the guard escapes what is sent to it, such as Ctrl-Z. Another group of the same
	// session would not do: the command's end could then orphan its group, whose paused members get SIGHUP.
	if _, err := syscall.Setsid(); err != nil {
		return Failed, err
	}
	var beside bystander
	beside.start()
	defer beside.close()
	tell(link)
	h := &holder{link: link}
	h.read()
	if now := h.catchUp(); h.gone || now >= h.Until {
		return Lost, errors.New("the lock was lost before the command started")
	}
	tell(f.link)
	own := map[os.Signal]bool{}
	sent := map[bool]recent{false: {}, true: {}} // by Relayed
	var last farewell
	told := false // to stop
	stop := func() {
		beside.close()
		f.stop(min(h.Until, shell.Now()) + h.Grace)
		_ = binary.Write(link, binary.BigEndian, last) // fails only if the holder has gone
	}
	for check := time.Tick(tick); ; {
		select {
		case status := <-f.exited:
			left, cut := drain(h, exitStatus(status) == 0 && !told, f.leftovers)
			now := h.catchUp()
			copy(last.Stopped[:], survivors(left))
			stop()
			if now >= h.Until+h.Grace {
				return Lost, errors.New("the command may have outlasted the lock")
			} else if cut {
				return Lost, errors.New("the lock was lost before a filter of the command's output had ended")
			}
			return exitStatus(status), nil
		case <-check:
		}
		switch now := h.catchUp(); {
		case h.gone:
			stop()
			return Lost, errors.New("the lock's holder has gone, so the command was stopped")
		case now >= h.Until:
			stop()
			return Lost, errors.New("the lock was lost, so the command was stopped")
		}
		for len(caught) > 0 {
			own[<-caught] = true
		}
		beside.look()
		for _, r := range h.signals {
			// The guard is outside the group. What it got too was sent to each process,
			// and has missed the command if that was by name.
			s := syscall.Signal(r.Signal)
			group, _ := syscall.Getpgid(f.head.Pid)
			toAll := beside.shared(s, f.head.Pid)
			arrived := r.ToGroup && (toAll || !own[s] && group == jobGroup)
			// One that comes both directly and through an enclosing run was sent once, to both.
			if !arrived && !sent[!r.Relayed].take(s) {
				sent[r.Relayed][s] = shell.Now()
				announce(f.head, s)
				_ = f.head.Signal(s) // fails only if it has ended
			}
			delete(own, s)
			last.Outlived, told = last.Outlived || s == syscall.SIGINT, told || r.stops()
		}
		h.signals = nil
	}
}

// holder is what the guard has heard through its link.
type holder struct {
	link    *os.File
	note               // the latest
	signals []received // not yet passed on
	gone    bool
}

// read waits for one note.
func (h *holder) read() {
	h.gone = binary.Read(h.link, binary.BigEndian, &h.note) != nil
	if !h.gone && h.Signal != 0 {
		h.signals = append(h.signals, h.received)
	}
}

// catchUp returns the time, having read every note sent before it. A guard that
// was slow to start, or kept from running, must not go by a deadline since renewed.
func (h *holder) catchUp() time.Duration {
	now := shell.Now()
	for link := []unix.PollFd{{Fd: int32(h.link.Fd()), Events: unix.POLLIN}}; !h.gone; h.read() {
		if ready, _ := unix.Poll(link, 0); ready <= 0 {
			break
		}
	}
	return now
}

// StatusOf is a shell's exit status for a command that could not be started.
func StatusOf(err error) int {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOEXEC) || errors.Is(err, syscall.EISDIR) {
		return CannotRun
	}
	return NotFound
}

func exitStatus(s syscall.WaitStatus) int {
	if s.Signaled() {
		return 128 + int(s.Signal())
	}
	return s.ExitStatus()
}
