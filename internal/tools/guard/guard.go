// Package guard runs a job only for as long as a lease lasts. The job is a command and all
// that descends from it. It succeeds if the command and each process that outlives its parent
// end by themselves, with status 0.
//
// The process that holds the lease starts a guard, which starts the command.
// The holder keeps sending the guard its deadline, so the guard stops the command
// even if the holder is paused or killed. The holder stops it if the guard is,
// and a sweeper if both are killed.
//
// The command stays in the holder's process group, so the terminal treats it as the job
// itself. Its process starts as a gate, and runs none of the command's code until the guard
// has left that group and the sentinel has joined it. All four are this program.
package guard

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// Exit statuses that are not the command's own.
const (
	PartFailed = 70  // the command succeeded, but a process that outlived its parent did not
	Lost       = 76  // the command was stopped, because the lease could not be relied on
	Failed     = 125 // the command was not started, for a reason of our own
	CannotRun  = 126
	NotFound   = 127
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

// quiet is how long the guard waits for the rest of a job before it says so, or stops it for a signal.
// Most filters end sooner. Cron would mail a message about each, and a job that has tidied up after a signal would fail by chance.
const quiet = 250 * time.Millisecond

// report is what the guard sends, in JSON. The guard prints nothing while the job runs, since a write could block or kill it.
type report struct {
	Awaited string // names processes that go on after the command; empty in the last report
	// The rest is set in the last report, once the whole job has ended.
	Outlived  bool // the command was still running when word of a SIGINT came
	Unstarted bool // the gate was never opened
	// PartSignalled says that a signal has ended a process which outlived its parent, before the guard stopped any.
	PartSignalled bool
	Trouble       string // why the job has failed, if the command's status does not say it all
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

// serve is the guard's process. It returns once the whole job has ended.
func serve(link *os.File, argv []string) (int, error) {
	g := guard{holder: holder{link: link}, relay: newRelay()}
	mark := newMark()
	dismiss := postSweeper(mark) // first, so that it is no part of the family
	defer dismiss()
	var err error
	if g.job, err = startFamily(asGate, argv, append(os.Environ(), mark), commandAttributes()); err != nil {
		return Failed, err
	}
	markLimit(g.job.head.Pid, mark)
	// Outside the group, the guard escapes what is sent to it, such as Ctrl-Z. Another group of the same
	// session would not do: the command's end could then orphan its group, whose paused members get SIGHUP.
	if _, err := syscall.Setsid(); err != nil {
		return Failed, err
	}
	ignoreUncatchable()
	g.relay.beside.start()
	tell(link)
	g.read()
	g.awaitStoppers()
	status, err := Lost, errors.New("the lock was lost before the command started")
	unstarted := g.lost() != nil
	if !unstarted {
		tell(g.job.link)
		status, err = g.awaitJob()
	}
	g.relay.beside.close()
	partSignalled := g.job.signalled.Load()
	g.job.stop(min(g.Until, shell.Now()) + g.Grace)
	last := report{Outlived: g.outlived, Unstarted: unstarted, PartSignalled: partSignalled}
	if err != nil {
		last.Trouble = err.Error()
	}
	g.send(last)
	if g.gone {
		return status, err // nobody else is left to say it
	}
	return status, nil
}

// guard is the state of the guard's process.
type guard struct {
	holder
	job      *family
	relay    *relay
	stopBy   syscall.Signal // the latest signal that asked the job to stop, or zero
	outlived bool           // as in report
	spent    []int          // the stoppers that had sent all their SIGTERMs before the command began
}

// awaitStoppers lets enclosing runs finish sending SIGTERM. A job that begins after that, as from a script's trap, is whole if it succeeds.
func (g *guard) awaitStoppers() {
	for ; g.lost() == nil; time.Sleep(tick) {
		if guards, sending := stoppers(); !sending {
			g.spent = guards
			return
		}
	}
}

// stoppedFromOutside reports whether an enclosing run's SIGTERM may have reached the job, by itself or through a script that passed it on.
func (g *guard) stoppedFromOutside() bool {
	guards, _ := stoppers()
	return slices.ContainsFunc(guards, func(pid int) bool { return g.stopBy != 0 || !slices.Contains(g.spent, pid) })
}

// awaitJob returns the job's status once it has ended or must be stopped. The status is 0 only if no process is left.
func (g *guard) awaitJob() (int, error) {
	status, err := g.awaitCommand()
	if err != nil {
		return Lost, err
	}
	g.relay.beside.close()
	if status == 0 {
		status, err = g.awaitRest()
	} else if left := g.job.running(); left != "" {
		err = fmt.Errorf("the command failed, so what it left running was stopped: %s", left)
	}
	if g.stoppedFromOutside() { // then neither a success nor a failure is the job's own
		return Lost, errors.New("the run around this one has stopped the job")
	}
	if status != Lost && g.catchUp() >= g.Until+g.Grace {
		return Lost, errors.New("the job may have outlasted the lock")
	}
	return status, err
}

// awaitCommand passes signals on until the command has ended. It fails if the lock is lost.
func (g *guard) awaitCommand() (int, error) {
	for check := time.Tick(tick); ; {
		select {
		case status := <-g.job.exited:
			return exitStatus(status), nil
		case <-check:
		}
		if err := g.lost(); err != nil {
			return 0, err
		}
		signals := g.takeSignals()
		if len(signals) > 0 {
			settle(func() bool { return g.lost() != nil })
		}
		g.relay.pass(signals, g.job.head)
		for _, got := range signals {
			g.outlived = g.outlived || got.Signal == int64(syscall.SIGINT)
		}
	}
}

// awaitRest waits for all that a command which succeeded has left running, such as the filter in bash's `> >(sort)`.
// Nothing tells that from a daemon, so only a signal or the loss of the lock ends the wait early.
func (g *guard) awaitRest() (int, error) {
	empty, lookAt, said := g.job.empty, shell.Now()+quiet, false
	for check := time.Tick(tick); ; {
		select {
		case <-empty:
			empty = nil // on macOS the rest are no children
		case <-check:
		}
		if g.job.gone() {
			if g.job.failure != nil {
				return PartFailed, g.job.failure
			}
			return 0, nil
		}
		if err := g.lost(); err != nil {
			return Lost, err
		}
		g.takeSignals()
		if shell.Now() < lookAt || said && g.stopBy == 0 {
			continue
		}
		if left := g.job.running(); left != "" && g.stopBy != 0 {
			return 128 + int(g.stopBy), fmt.Errorf("a signal came before the whole job had ended, so the rest was stopped: %s", left)
		} else if left != "" {
			g.send(report{Awaited: left})
			said = true
		}
	}
}

// takeSignals returns the signals that the holder has told of since the last call.
func (g *guard) takeSignals() (signals []received) {
	signals, g.signals = g.signals, nil
	for _, got := range signals {
		if s := syscall.Signal(got.Signal); asksToStop(s) {
			g.stopBy = s
		}
	}
	return signals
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

func (h *holder) send(r report) { _ = json.NewEncoder(h.link).Encode(r) } // fails only if the holder has gone

// lost returns why the job must be stopped, if the lock can no longer be relied on.
func (h *holder) lost() error {
	switch now := h.catchUp(); {
	case h.gone:
		return errors.New("the lock's holder has gone, so the job was stopped")
	case now >= h.Until:
		return errors.New("the lock was lost, so the job was stopped")
	}
	return nil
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

// bySignal reports whether a status is that of a process which a signal has ended, or of a shell which passes that on.
func bySignal(status int) bool { return status > 128 && status <= 128+lastSignal }

const lastSignal = 64

func exitStatus(s syscall.WaitStatus) int {
	if s.Signaled() {
		return 128 + int(s.Signal())
	}
	return s.ExitStatus()
}
