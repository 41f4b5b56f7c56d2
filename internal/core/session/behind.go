package session

import "time"

// Behind is how long the oldest unsent request has waited for servers that are full. An outage does not count. Any goroutine may call it.
func (s *Session) Behind() time.Duration { return time.Duration(s.outbox.door.behind.Load()) }

func (s *Session) showBehind() {
	var longest time.Duration
	for _, queue := range s.outbox.requests {
		if len(queue) > 0 {
			longest = max(longest, s.waitedAmidAnswers(queue[0]))
		}
	}
	s.outbox.door.behind.Store(int64(longest))
}
