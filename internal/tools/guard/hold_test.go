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

func TestASignalFromBeforeTheStartIsPassedOn(t *testing.T) {
	caught := make(chan os.Signal, Backlog)
	caught <- syscall.SIGTERM
	end, err := Hold(Job{Argv: []string{"sleep", "20"}, Env: os.Environ(), Caught: caught, Remaining: func() time.Duration { return time.Minute }, Grace: time.Second})
	if end.Status != 128+int(syscall.SIGTERM) || err != nil {
		t.Errorf("the command ended with %d: %v", end.Status, err)
	}
}
