package session

import (
	"cmp"
	"slices"
	"time"
)

// lastCall is how long a closing session goes on sending commits with ids. It leaves half of a client's wait for their releases.
const lastCall = time.Second

// part sends a closing session's releases at once if answers are missing. They would wait for one that
// it will not stay for, and its requests could then be granted to nobody, for a whole lease.
func (s *Session) part() {
	s.partBy = cmp.Or(s.partBy, s.now+lastCall)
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
// One with an id first has its last call, since its job may have acted elsewhere, and would do so again.
func (s *Session) takeBackCommits() {
	o := &s.outbox
	for _, r := range slices.Concat(o.heavy, o.closings) {
		if r.IDs == nil || s.now >= s.partBy {
			r.TakeBackCommit(ErrClosed)
		}
	}
	for range len(o.heavy) {
		if r := pop(&o.heavy); r.leavesAsCommit() {
			o.heavy = append(o.heavy, r)
		} else {
			o.closings = append(o.closings, r)
		}
	}
}
