package guard

import (
	"os"
	"syscall"
	"testing"
	"time"
)

func init() {
	if play := Role(os.Args); play != nil {
		status, _ := play()
		os.Exit(status)
	}
}

func TestARecordedJobDoesNotStartAfterASignal(t *testing.T) {
	caught := make(chan os.Signal, Backlog)
	caught <- syscall.SIGTERM
	end, err := Hold(Job{Argv: []string{"true"}, Caught: caught, Recorded: true, Remaining: func() time.Duration { return time.Minute }, Grace: time.Second})
	if want := (End{Status: 128 + int(syscall.SIGTERM), Unstarted: true}); end != want || err != nil {
		t.Errorf("it ended as %+v: %v", end, err)
	}
}

func TestASignalWhileTheGuardStartsKeepsTheCommandFromStarting(t *testing.T) {
	stops := make(chan os.Signal, 1)
	stops <- syscall.SIGTERM
	end, err := hold(Job{Argv: []string{"/bin/true"}, Caught: make(chan os.Signal, Backlog), Remaining: func() time.Duration { return time.Minute }, Grace: time.Second}, stops)
	if want := (End{Status: 128 + int(syscall.SIGTERM), Unstarted: true}); end != want || err != nil {
		t.Errorf("it ended as %+v: %v", end, err)
	}
}

func TestASignalFromBeforeTheStartIsPassedOn(t *testing.T) {
	caught := make(chan os.Signal, Backlog)
	caught <- syscall.SIGTERM
	end, err := Hold(Job{Argv: []string{"sleep", "20"}, Env: os.Environ(), Caught: caught, Remaining: func() time.Duration { return time.Minute }, Grace: time.Second})
	if end.Status != 128+int(syscall.SIGTERM) || err != nil {
		t.Errorf("the command ended with %d: %v", end.Status, err)
	}
}
