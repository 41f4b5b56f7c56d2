package guard

import (
	"errors"
	"os"
	"os/signal"
	"syscall"
)

// holdWarily is Hold for a job whose status counts for nothing after a signal to stop, since many programs then exit with 0 halfway.
// A guard signals a process before its descendants, so this one has an enclosing run's signal before the command can act on it.
func holdWarily(job Job) (End, error) {
	stops := make(chan os.Signal, 1)
	for _, s := range stopSignals {
		if !signal.Ignored(s) {
			signal.Notify(stops, s)
		}
	}
	defer signal.Stop(stops)
	if len(job.Caught) > 0 {
		return End{Status: 128 + number(<-job.Caught), Unstarted: true}, nil
	}
	end, err := hold(job, stops)
	if settle(func() bool { return job.Remaining() <= 0 }); len(stops) == 0 || end.Unstarted {
		return end, err
	}
	if end.CutOff = true; end.Status == 0 {
		end.Status = Lost
		err = errors.New("the job ended after a signal to stop, so it may have stopped halfway")
	}
	return end, err
}

func number(s os.Signal) int {
	n, _ := s.(syscall.Signal)
	return int(n)
}
