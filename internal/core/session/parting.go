package session

import "slices"

// part sends a closing session's releases at once if answers are missing. They would wait for one that
// it will not stay for, and its requests could then be granted to nobody, for a whole lease.
func (s *Session) part() {
	s.takeBackCommits()
	if _, room := s.due(); len(s.frames) == 0 || room && !s.Stalled() {
		return
	}
	for before := uint64(0); before != s.number; {
		before = s.number
		s.sendReleases()
	}
	s.lastWrite = s.number // the witnesses will offer its requests to the next leader, so they must have these too
}

// takeBackCommits turns a closing session's unsent commits into releases, which wait for neither credit nor answers.
func (s *Session) takeBackCommits() {
	o := &s.outbox
	o.closings, o.heavy = append(o.heavy, o.closings...), nil
	for _, r := range slices.Clone(o.closings) {
		r.TakeBackCommit(ErrClosed)
	}
}
