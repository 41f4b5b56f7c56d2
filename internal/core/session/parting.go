package session

// part sends a closing session's releases at once if answers are missing. They would wait for one that
// it will not stay for, and its requests could then be granted to nobody, for a whole lease.
func (s *Session) part() {
	if _, room := s.due(); len(s.frames) == 0 || room && !s.Stalled() {
		return
	}
	for before := uint64(0); before != s.number; {
		before = s.number
		s.sendReleases()
	}
	s.lastWrite = s.number // the witnesses will offer its requests to the next leader, so they must have these too
}
