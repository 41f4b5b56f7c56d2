package session

import "time"

// Behind is about how long a new request would wait unsent because the servers are full. It is zero in an outage. Any goroutine may call it.
func (s *Session) Behind() (wait time.Duration) {
	d := &s.outbox.door
	if d.round.Load() == 0 {
		return 0
	}
	for class := range d.lines {
		l := &d.lines[class]
		wait = max(wait, time.Duration(l.length.Load()*l.each.Load()))
	}
	return wait
}
