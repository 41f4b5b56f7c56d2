package shell

// beside runs f on another goroutine, which Close waits for. It prefers one that has
// worked before: a new one must first grow its stack, which delays a round by tens of microseconds.
func (s *Shell) beside(f func()) {
	defer letGo()
	select {
	case s.jobs <- f:
		return
	default:
	}
	s.goroutines.Go(func() {
		for f(); s.idlers.Add(1) <= maxIdlers; f() {
			select {
			case f = <-s.jobs:
				s.idlers.Add(-1)
			case <-s.ctx.Done():
				return
			}
		}
		s.idlers.Add(-1)
	})
}

const maxIdlers = 8

// letGo follows the waking of a goroutine that should run beside its waker. Go keeps the last one woken for the waker's own thread,
// and another thread first sleeps for over 50 µs before it takes that one. So an empty one takes its place. See journal/round-hand-offs.md.
func letGo() { go func() {}() }
