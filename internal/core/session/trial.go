package session

import "fmt"

func (s *Session) TrialState() string {
	o := &s.outbox
	f := ""
	if o.saturated {
		f += "S"
	}
	if s.sheds() {
		f += "X"
	}
	return fmt.Sprintf("p%.2f all%d bl%d w%d o%d u%d f%d r%d b%d %s", o.window.waited, s.requests.Len(), o.door.backlog, o.window.size, s.open[reads], o.waiting(), len(s.frames), s.rounds.latest[0].Milliseconds(), s.rounds.base.Milliseconds(), f)
}
