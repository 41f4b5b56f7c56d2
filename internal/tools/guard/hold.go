package guard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// End is how a command has ended.
type End struct {
	Status   int
	Outlived bool   // it had a SIGINT while it ran, so its status is its answer to that
	Stopped  string // the names of the processes that it left running, if any
}

// Hold runs a command under a guard. It gets SIGTERM when remaining falls to grace, and SIGKILL when
// it reaches zero, which leaves it the lease's whole margin to die in. It also gets the signals
// that are already in caught, a channel with room for Backlog.
func Hold(argv, env []string, caught chan os.Signal, remaining func() time.Duration, grace time.Duration) (End, error) {
	catchIn(caught)
	announced := catchAnnouncements()
	f, err := startFamily(asGuard, argv, env, nil)
	if err != nil {
		return End{Status: Failed}, err
	}
	defer f.link.Close()
	// The sentinel starts after the gate, so whatever the group gives it has reached the command's
	// process too. It is ready before the first note opens the gate, so it misses nothing that the command sees.
	await(f.link)
	s, err := startSentinel()
	if err != nil {
		f.stop(0)
		return End{Status: Failed}, err
	}
	defer s.close()
	signals := make(chan received)
	go s.sort(caught, announced, signals)
	n := note{Grace: grace}
	var overdue <-chan time.Time
	for renew, wake := time.Tick(grace/10), time.Tick(10*grace); ; {
		now := shell.Now()
		if left := remaining(); left > 0 {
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
			return End{Status: Lost}, errors.New("the lock was lost, so the command was killed")
		case status := <-f.exited:
			verdict := s.verdict(status.ExitStatus())
			s.close()
			var last farewell
			if binary.Read(f.link, binary.BigEndian, &last) != nil {
				f.stop(0)
			}
			if status.Signaled() && slices.Contains(passed, os.Signal(status.Signal())) {
				return End{Status: exitStatus(status)}, nil // it had not yet caught them, so it had started nothing
			} else if status.Signaled() {
				return End{Status: Lost}, fmt.Errorf("the command's guard ended (%v), so the command was killed", status.Signal())
			}
			return End{verdict, last.Outlived, strings.TrimRight(string(last.Stopped[:]), "\x00")}, nil
		}
	}
}

// sort says of each signal whether it went to the whole group, and whether it was announced.
func (s *sentinel) sort(caught <-chan os.Signal, announced func() []syscall.Signal, sorted chan<- received) {
	had, relayed := recent{}, recent{} // one that the sentinel has had, or that was announced, may still be on its way here
	for first := range caught {
		batch := []os.Signal{first}
		for asked := 0; asked < len(batch) && asked < Backlog; {
			asked = len(batch)
			time.Sleep(tick) // a sender may take the processes one by one
			answer, _ := s.ask()
			for number := range answer {
				had[number] = shell.Now()
			}
			for len(caught) > 0 {
				batch = append(batch, <-caught)
			}
		}
		for _, number := range announced() {
			relayed[number] = shell.Now()
		}
		toGroup := map[syscall.Signal]bool{}
		for _, each := range batch {
			number, _ := each.(syscall.Signal)
			toGroup[number] = had.take(number) || toGroup[number]
			sorted <- received{int64(number), toGroup[number], relayed.take(number)}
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
