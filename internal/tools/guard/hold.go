package guard

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// End is how a job has ended.
type End struct {
	Status   int
	Outlived bool // the command had a SIGINT while it ran, so its status is its answer to that
	// CutOff says that the job may have started, and was stopped, ended by a signal or outlasted its lock. No status then tells whether it had done its work.
	CutOff    bool
	Unstarted bool // none of the command's code has run
}

// Job is a command to run under a lease.
type Job struct {
	Argv, Env []string
	// Caught has room for Backlog signals. The command also gets those that are in it already.
	Caught chan os.Signal
	// Recorded says that the job's ending will be saved. A signal to stop then cuts it off, even if it goes on to succeed.
	Recorded bool
	// The job gets SIGTERM when Remaining falls to Grace, and SIGKILL when it reaches zero,
	// which leaves it the lease's whole margin to die in.
	Remaining func() time.Duration
	Grace     time.Duration
	// Awaiting is called at most once, on a goroutine of its own, with the names of processes that go on after the command.
	Awaiting func(names string)
}

// Hold runs a job under a guard, and returns once none of its processes is left.
// The error says why it has failed, if the command's own status does not.
func Hold(job Job) (End, error) {
	if job.Recorded || anyGuardHidden() {
		return holdWarily(job)
	}
	return hold(job, nil)
}

// hold does not start the command if stops has a signal by the time that its guard is ready.
func hold(job Job, stops <-chan os.Signal) (End, error) {
	catchIn(job.Caught)
	announced := catchAnnouncements()
	f, err := startFamily(asGuard, job.Argv, job.Env, nil)
	if err != nil {
		return End{Status: Failed, Unstarted: true}, err
	}
	defer f.link.Close()
	// The sentinel starts after the gate, so whatever the group gives it has reached the command's
	// process too. It is ready before the first note opens the gate, so it misses nothing that the command sees.
	await(f.link)
	ignoreUncatchable()
	s, err := startSentinel()
	if err != nil {
		f.stop(0)
		return End{Status: Failed, Unstarted: true}, err
	}
	defer s.reap()
	if len(stops) > 0 {
		f.stop(0)
		return End{Status: 128 + number(<-stops), Unstarted: true}, nil
	}
	last := readReports(f.link, job.Awaiting)
	signals := make(chan received)
	go s.sort(job.Caught, announced, signals)
	grace := job.Grace
	n := note{Grace: grace}
	var overdue <-chan time.Time
	for renew, wake := time.Tick(grace/10), time.Tick(10*grace); ; {
		now := shell.Now()
		if left := job.Remaining(); left > 0 {
			n.Until = now + left - grace
		} else if overdue == nil {
			n.Until, overdue = min(n.Until, now), time.After(grace/3)
		}
		// A guard that has ended, or does not read, is dealt with below.
		_ = f.link.SetWriteDeadline(time.Now().Add(tick))
		next := signals
		if binary.Write(f.link, binary.BigEndian, n) == nil {
			n.received = received{}
		} else if n.Signal != 0 {
			next = nil // it goes with the next note
		}
		select {
		case <-renew:
		case <-wake:
			// No shell continues a paused guard, which is in no job. The lock would outlast the command for good.
			_ = f.head.Signal(syscall.SIGCONT) // fails only if it has ended
		case n.received = <-next:
		case <-overdue:
			s.close()
			f.stop(0)
			if exitStatus(<-f.exited) == 0 { // the guard had seen the job succeed in time
				return End{Outlived: (<-last).Outlived}, nil
			}
			return End{Status: Lost, CutOff: true}, errors.New("the lock was lost, so the job was killed")
		case status := <-f.exited:
			verdict := s.verdict(status.ExitStatus())
			s.close()
			r, ok := <-last
			if !ok {
				f.stop(0)
			}
			if status.Signaled() && slices.Contains(passed, os.Signal(status.Signal())) {
				return End{Status: exitStatus(status), Unstarted: true}, nil // it had not yet caught them
			} else if status.Signaled() {
				return End{Status: Lost, CutOff: true}, fmt.Errorf("the command's guard ended (%v), so the job was killed", status.Signal())
			}
			if r.Trouble != "" {
				err = errors.New(r.Trouble)
			}
			unstarted := r.Unstarted || !ok && verdict == Failed
			cutOff := !ok || verdict == Lost && err != nil || bySignal(verdict) || r.PartSignalled
			return End{Status: verdict, Outlived: r.Outlived, CutOff: cutOff && !unstarted, Unstarted: unstarted}, err
		}
	}
}

// readReports yields the guard's last report, and is closed without one if the guard ends early.
func readReports(link *os.File, awaiting func(string)) <-chan report {
	last := make(chan report, 1)
	go func() {
		defer close(last)
		for reports := json.NewDecoder(link); ; {
			var r report
			if reports.Decode(&r) != nil {
				return
			} else if r.Awaited == "" {
				last <- r
				return
			}
			go awaiting(r.Awaited)
		}
	}()
	return last
}

// maxBatch bounds how long a stream of signals can hold back the first.
const maxBatch = 16

// sort says of each signal whether it went to the whole group, and whether it was announced.
func (s *sentinel) sort(caught <-chan os.Signal, announced announcements, sorted chan<- received) {
	had := recent{}    // one that the sentinel has had may still be on its way here
	streaming := false // the next signal was here at the last answer, however long ago that was
	for first := range caught {
		batch := []os.Signal{first}
		maps.DeleteFunc(had, func(_ syscall.Signal, at time.Duration) bool { return !streaming && shell.Now()-at >= memory })
		for asked := 0; asked < len(batch); {
			asked = len(batch)
			time.Sleep(tick) // a sender may take the processes one by one
			answer, _ := s.ask()
			for number := range answer {
				had[number] = shell.Now()
			}
			for len(caught) > 0 && len(batch) < maxBatch {
				batch = append(batch, <-caught)
			}
		}
		streaming = len(caught) > 0
		toGroup := map[syscall.Signal]bool{}
		for _, each := range batch {
			number, _ := each.(syscall.Signal)
			if _, ok := had[number]; ok {
				toGroup[number] = true
				delete(had, number)
			}
			sorted <- received{int64(number), toGroup[number], announced.take()}
		}
	}
}

// verdict blames a failure after Ctrl-C on the Ctrl-C, even if the command caught
// it. The shell around would otherwise go on to its next command.
func (s *sentinel) verdict(status int) int {
	if status > 0 && status != Lost {
		if _, interrupted := s.ask(); interrupted {
			return 128 + int(syscall.SIGINT)
		}
	}
	return status
}
