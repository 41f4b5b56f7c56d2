package session

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// inCrowd has a read in a frame that has just left. It is asked every millisecond, and has lately had three calls under way.
func inCrowd(round time.Duration) *Session {
	s := waiting(cluster.Generate(1, 3, 1, 1))
	o := &s.outbox
	o.pacer.Finished(0, round)
	o.ride.calls.note(s.now, 3)
	o.crowd = crowd{sessions: manySessions, pace: pace{span: float64(time.Millisecond), requests: 1}}
	s.header.Rules = wire.Rules
	return s
}

func asking(mode lock.Mode) *Request {
	return &Request{Op: OpOf(lt.Acquire(0, mode, "b")), Watcher: deaf{}}
}

func TestInACrowdReadsWaitForAWritesFrame(t *testing.T) {
	const ms = time.Millisecond
	const atOnce = ms // a frame gathers for an eighth of a round, also outside a crowd
	read := func(s *Session) { s.Submit(asking(lock.Shared)) }
	write := func(s *Session) { s.Submit(asking(lock.Exclusive)) }
	release := func(s *Session) { s.Release(s.requests.Get(1)) }
	hurry := func(s *Session) { s.Receive(core.Coordinator(0), &wire.Hurry{Session: s.Current(), Op: 1}) }
	readWith := func(change func(*Session, *Request)) func(*Session) {
		return func(s *Session) {
			r := asking(lock.Shared)
			change(s, r)
			s.Submit(r)
		}
	}
	type calls = []func(*Session)
	for name, c := range map[string]struct {
		calls calls
		want  time.Duration
	}{
		"a read":    {calls{read}, 64 * ms},
		"a release": {calls{release}, 64 * ms},

		"a read in a smaller crowd":      {calls{func(s *Session) { s.outbox.crowd.sessions = 32 }, read}, 32 * ms},
		"a read among few sessions":      {calls{func(s *Session) { s.outbox.crowd.sessions = 16 }, read}, 2 * ms},
		"a read under earlier rules":     {calls{func(s *Session) { s.header.Rules = 5 }, read}, 16 * ms},
		"a read of a seldom asked one":   {calls{func(s *Session) { s.outbox.crowd.pace.span *= 100 }, read}, 4 * ms},
		"a read behind a full window":    {calls{func(s *Session) { s.outbox.crowded = true }, read}, 4 * ms},
		"the reads of all its callers":   {calls{read, read, release}, 4 * ms},
		"a read with a short deadline":   {calls{readWith(func(s *Session, r *Request) { r.Deadline = s.now + 40*ms })}, 10 * ms},
		"a read that a write needs":      {calls{readWith(func(_ *Session, r *Request) { r.Rounds = &Rounds{OfWrite: true} })}, 2 * ms},
		"one of a few writes":            {calls{write}, atOnce},
		"a read beside one":              {calls{read, write}, atOnce},
		"one of many writes":             {calls{func(s *Session) { s.outbox.writeShare = 0.5 }, write}, 4 * ms},
		"an exclusive lock's release":    {calls{func(s *Session) { s.requests.Get(1).Op.Claims[0].Mode = lock.Exclusive }, release}, 2 * ms},
		"a release that others await":    {calls{func(s *Session) { s.requests.Get(1).awaited = true }, release}, atOnce},
		"one that the leader hurries":    {calls{release, hurry}, 2 * ms},
		"one that it has hurried first":  {calls{hurry, release}, 2 * ms},
		"a read while that lock is held": {calls{hurry, read}, 64 * ms},
	} {
		s := inCrowd(8 * ms)
		for _, call := range c.calls {
			call(s)
		}
		s.dateCalls()
		if due, _ := s.due(); due-s.now != c.want {
			t.Errorf("%s waits %v, want %v", name, due-s.now, c.want)
		}
	}
}

func TestLongRoundsMakeNoLongerRide(t *testing.T) {
	s := inCrowd(40 * time.Millisecond)
	s.Submit(asking(lock.Shared))
	if due, _ := s.due(); due-s.now != longestRide {
		t.Errorf("a read waits %v, want %v", due-s.now, longestRide)
	}
}

// Other reads and releases are left for the turn in which the frame is due.
func TestACallThatWouldEndARideGetsATurn(t *testing.T) {
	s := inCrowd(8 * time.Millisecond)
	s.Submit(asking(lock.Shared))
	s.Step()
	if light, _, calls := s.GathersUntil(); light <= s.now || calls != 2 {
		t.Errorf("reads are left for %v, or until there are %d", light-s.now, calls)
	}
	if !s.MayWait(0) || !s.MayWait(s.now+time.Second) || s.MayWait(s.now+250*time.Millisecond) {
		t.Error("only a read with a short deadline should need a turn")
	}
	s.Receive(core.Coordinator(0), &wire.Hurry{Session: s.Current(), Op: 1})
	s.Step()
	if light, _, _ := s.GathersUntil(); light > s.now {
		t.Error("a release for which a write waits would get no turn")
	}
}
