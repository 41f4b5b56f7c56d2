package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// LastCall is how long a closing session goes on sending commits with ids. It leaves half of a client's wait for their releases.
const LastCall = time.Second

// part sends a closing session's releases at once if answers are missing. They would wait for one that
// it will not stay for, and its requests could then be granted to nobody, for a whole lease.
func (s *Session) part() {
	s.partBy = cmp.Or(s.partBy, s.now+LastCall)
	s.takeBackCommits()
	s.trailEarlyCommits()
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

// trailEarlyCommits sends a release behind each early commit that may yet be stale. That would keep its locks, and the session may not stay to hear of it.
func (s *Session) trailEarlyCommits() {
	if !s.wanting.guessed {
		return
	}
	doubtful := slices.DeleteFunc(s.requests.Sorted(), func(r *Request) bool {
		return !r.commitsEarly() || !r.sent || r.early().trailed || r.AsOffered()
	})
	for len(doubtful) > 0 && s.mayCarry() {
		c := codec.Writer(nil)
		for len(doubtful) > 0 && len(c.Rest()) < frameBytes {
			r := pop(&doubtful)
			r.early().trailed = true
			(&wire.Op{Verb: wire.Release, Number: r.Op.Number}).Code(&c)
		}
		s.lastClose = s.number + 1
		s.send(c.Rest())
	}
}

// freedByTrailer reports whether an answer shows that such a release has ended the request.
func (r *Request) freedByTrailer(answer wire.Answer) bool {
	return answer == wire.NotOpen && r.Op.Early && r.early().trailed
}
