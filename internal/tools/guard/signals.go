package guard

import (
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// passed are the signals that go on to the command: all that Go can catch, up to those that this package sends itself.
var passed = func() (all []os.Signal) {
	for s := syscall.Signal(1); s <= lastPassed; s++ {
		if !slices.Contains(kept, s) {
			all = append(all, s)
		}
	}
	return all
}()

// kept are the signals that are not passed on.
var kept = []syscall.Signal{
	syscall.SIGKILL, syscall.SIGSTOP, // nobody can catch them
	syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU, syscall.SIGCONT, // job control acts on the whole group
	syscall.SIGCHLD, syscall.SIGPIPE, // they are about run's own children and writes
	syscall.SIGURG, syscall.SIGPROF, 32, 33, 34, // Go's runtime and the C libraries reserve them
}

// stopSignals end the wait for what the command has left running.
var stopSignals = []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGTERM}

func asksToStop(s syscall.Signal) bool { return slices.Contains(stopSignals, s) }

// Backlog is how many signals can wait to be passed on.
const Backlog = 64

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

// announcements holds the times at which the guard of an enclosing run said that it was passing on a signal.
type announcements chan time.Duration

// take reports, once for each time, that there has just been one.
func (a announcements) take() bool {
	for len(a) > 0 {
		if shell.Now()-<-a < memory {
			return true
		}
	}
	return false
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

// relay is the guard's means to give the command each signal once.
type relay struct {
	caught   chan os.Signal // the guard's own; only the holder's word counts
	own      map[os.Signal]bool
	sent     map[bool]recent // by Relayed
	jobGroup int
	beside   bystander
}

// newRelay must be called inside the command's process group.
func newRelay() *relay {
	return &relay{caught: catch(), own: map[os.Signal]bool{}, sent: map[bool]recent{false: {}, true: {}}, jobGroup: syscall.Getpgrp()}
}

// pass sends the command those of the holder's signals that it has not had already. The guard's own must have settled.
func (r *relay) pass(signals []received, command *os.Process) {
	for len(r.caught) > 0 {
		r.own[<-r.caught] = true
	}
	r.beside.look()
	for _, got := range signals {
		// The guard is outside the group. What it got too was sent to each process,
		// and has missed the command if that was by name.
		s := syscall.Signal(got.Signal)
		group, _ := syscall.Getpgid(command.Pid)
		toAll := r.beside.shared(s, command.Pid)
		arrived := got.ToGroup && (toAll || !r.own[s] && group == r.jobGroup)
		// One that comes both directly and through an enclosing run was sent once, to both.
		if !arrived && !r.sent[!got.Relayed].take(s) {
			r.sent[got.Relayed][s] = shell.Now()
			announce(command)
			_ = command.Signal(s) // fails only if it has ended
		}
		delete(r.own, s)
	}
}
