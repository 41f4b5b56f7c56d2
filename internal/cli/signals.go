package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

// stopped is the cause of a command's context ending.
type stopped struct{ signal syscall.Signal }

func (s stopped) Error() string { return s.signal.String() + " signal received" }

func (s stopped) Is(target error) bool { return target == context.Canceled }

// firstProcess is that of a container. No signal of its own can end it, and where Go tries that, it exits with 2.
var firstProcess = os.Getpid() == 1

// catchStops catches the signals that ask a command to stop.
func catchStops(room int, more ...os.Signal) chan os.Signal {
	return catch(room, append(more, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)...)
}

// catch leaves a signal ignored if it was so at the start, as under nohup or after a script's &.
func catch(room int, signals ...os.Signal) chan os.Signal {
	caught := make(chan os.Signal, room)
	for _, s := range signals {
		if !signal.Ignored(s) {
			signal.Notify(caught, s)
		}
	}
	return caught
}

// untilStopped lets a command tidy up when it is asked to stop. After settle, the
// context shows any signal that has come, and a later one ends the process if it can.
// A writer then has its status to give, so only SIGINT ends it.
func untilStopped(command *kong.Node) (_ context.Context, settle func()) {
	var more []os.Signal
	if slices.Contains(writers, command.Name) {
		debug.SetTraceback("crash")
		more = []os.Signal{syscall.SIGQUIT, syscall.SIGABRT} // the first process of a container cannot end by them
	}
	if slices.Contains(slices.Concat(writers, servers), command.Name) || command.Name == "run" {
		// A reader of their messages that has gone must not end their work. A child would inherit an ignored signal.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	if firstProcess {
		catchStops(1, more...) // which outlasts settle
	}
	caught := catchStops(1, more...)
	if slices.Contains(writers, command.Name) {
		catch(1, append(more, syscall.SIGTERM, syscall.SIGHUP)...) // which outlasts settle
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	go func() {
		if s, ok := (<-caught).(syscall.Signal); ok {
			cancel(stopped{s})
		}
		cancel(nil)
	}()
	return ctx, func() {
		const last = syscall.SIGWINCH // pending signals are delivered in the order of their numbers
		flushed := make(chan os.Signal, 1)
		signal.Notify(flushed, last)
		_ = syscall.Kill(os.Getpid(), last)
		<-flushed
		signal.Stop(caught)
		close(caught)
		<-ctx.Done()
	}
}

// writers promise that status 2 means no write, so Go must not end them with it, as it does after a panic or SIGQUIT.
var writers = []string{"add", "batch", "call-off", "delete", "put"}

// servers run until a signal comes, which is their success.
var servers = []string{"agent", "archive", "coordinator", "dashboard", "gateway", "up", "witness"}

// interruptible reports whether SIGINT should end a command that has a status of its own to give.
func interruptible(command *kong.Node) bool {
	if c, ok := command.Target.Addr().Interface().(interface{ heededSignal() bool }); ok {
		return !c.heededSignal()
	}
	return !slices.Contains(servers, command.Name)
}

func (s stopped) status() int { return 128 + int(s.signal) }

// die ends the process by the signal. A shell stops its script after Ctrl-C only
// if the command ended that way, and not if it exited with the same status.
func (s stopped) die() int {
	if !firstProcess {
		signal.Reset(s.signal)
		_ = syscall.Kill(os.Getpid(), s.signal)
		time.Sleep(time.Second) // another thread may take it
	}
	return s.status()
}
