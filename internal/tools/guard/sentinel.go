package guard

import (
	"os"
	"sync"
	"syscall"
	"time"
)

// The command is in the holder's process group, so a signal to that group has
// reached it already, and one to the holder alone has not. Nothing in a signal
// says which it was. So a third process, the sentinel, stands in the group and
// tells the holder which signals it got too.

// A sentinel that takes longer than this to answer is given up on.
const patience = 5 * time.Second

// watch is the sentinel's process. It answers each question with the numbers of the signals that it has had, and a zero.
func watch(holder *os.File, _ []string) (int, error) {
	caught := catch()
	for asked := true; asked; asked = await(holder) { // the first answer says that it is ready
		settle(func() bool { return false })
		for len(caught) > 0 {
			s, _ := (<-caught).(syscall.Signal)
			_, _ = holder.Write([]byte{byte(s)})
		}
		tell(holder)
	}
	return 0, nil
}

// sentinel is the holder's end. If it fails, every signal is passed on.
type sentinel struct {
	process *os.Process
	answers *os.File

	mu          sync.Mutex
	interrupted bool // it has had a SIGINT
}

// startSentinel returns once it is ready.
func startSentinel() (_ *sentinel, err error) {
	var s sentinel
	if s.process, s.answers, err = asSentinel.start(nil, nil, nil); err == nil {
		s.answer()
	}
	return &s, err
}

// answer returns the signals that the sentinel had between two questions.
func (s *sentinel) answer() map[syscall.Signal]bool {
	had := map[syscall.Signal]bool{}
	_ = s.answers.SetReadDeadline(time.Now().Add(patience)) // fails only once it is closed
	for b := make([]byte, 1); ; had[syscall.Signal(b[0])] = true {
		if _, err := s.answers.Read(b); err != nil {
			s.close()
			return nil
		} else if b[0] == 0 {
			return had
		}
	}
}

// ask also reports whether the group has ever had a SIGINT, as from Ctrl-C.
func (s *sentinel) ask() (had map[syscall.Signal]bool, interrupted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	tell(s.answers) // if it has gone, its answers end
	had = s.answer()
	s.interrupted = s.interrupted || had[syscall.SIGINT]
	return had, s.interrupted
}

// reap ends the sentinel and collects its status. An enclosing run would otherwise adopt it, as a process that has failed.
func (s *sentinel) reap() {
	s.close()
	_, _ = s.process.Wait() // fails if the family has reaped it
}

func (s *sentinel) close() {
	_ = s.process.Kill()
	s.answers.Close()
}
