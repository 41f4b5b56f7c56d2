package session

import (
	"slices"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Rounds take 60 ms, so a request with 250 ms is hurried. Every tenth is a write.
func TestWhatAnOverloadedSessionFrames(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		open                 [2]int
		writeRound, deadline time.Duration
		want                 [2]int
		oldest               bool
	}{
		"patient requests keep their order":        {[2]int{0, 1}, 60 * ms, time.Minute, [2]int{64, 63}, true},
		"the newest hurried ones fill the window":  {[2]int{0, 0}, 60 * ms, 250 * ms, [2]int{64, 7}, false},
		"unanswered reads keep no write back":      {[2]int{64, 1}, 20 * ms, 250 * ms, [2]int{0, 63}, false},
		"hurried writes keep to their share of it": {[2]int{0, 1}, 60 * ms, 250 * ms, [2]int{64, 6}, false},
	} {
		log := lt.New(t, cluster.Generate(1, 3, 1, 1))
		s := New(&dial{}, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
		o := &s.outbox
		o.pacer.Finished(0, 60*ms)
		o.window, s.rounds, s.open = window{size: leastWrites}, rounds{base: 5 * ms, write: c.writeRound}, c.open
		o.shedding = shedding{until: shedsFor, upTo: c.deadline}
		var requests []*Request
		for i := range 1000 {
			mode := lock.Shared
			if i%10 == 9 {
				mode = lock.Exclusive
			}
			requests = append(requests, &Request{Op: OpOf(lt.Acquire(0, mode, "a")), Watcher: deaf{}, Deadline: c.deadline})
			s.Submit(requests[i])
		}
		s.pack()
		if o.packed != c.want || requests[0].framed != c.oldest {
			t.Errorf("%s: %v reads and writes are framed, want %v; the oldest too: %v", name, o.packed, c.want, requests[0].framed)
		}
	}
}

func TestOnlySoManyWritesPassTheReadsOfAWideWindow(t *testing.T) {
	s := waiting(cluster.Generate(1, 3, 1, 1))
	s.outbox.window.size, s.open = 200, [2]int{}
	for i := range 2000 {
		mode := lock.Shared
		if i%10 == 9 {
			mode = lock.Exclusive
		}
		s.Submit(&Request{Op: OpOf(lt.Acquire(0, mode, "a")), Watcher: deaf{}})
	}
	if s.pack(); s.outbox.packed != [2]int{200, leastWrites} {
		t.Errorf("%v reads and writes are framed", s.outbox.packed)
	}
}

func TestRequestsKeepTheirOrderWhenTheirCountWrapsRound(t *testing.T) {
	log := lt.New(t, cluster.Generate(1, 3, 1, 1))
	s := New(&dial{}, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
	s.outbox.arrivals = 1<<32 - 2
	write := &Request{Op: OpOf(lt.Acquire(0, lock.Exclusive, "a")), Watcher: deaf{}}
	read := &Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}}
	s.Submit(write)
	s.Submit(read)
	if s.nextClass() != writes || !slices.Equal(s.outbox.unsent(), []*Request{write, read}) {
		t.Error("the read has passed the write before it")
	}
}

func TestHowLongABusySessionGathers(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		round   time.Duration
		last    int // requests in the frame before
		earlier int // frames in flight before that
		handOff bool
		want    time.Duration
	}{
		"after a small frame":            {8 * ms, 20, 0, false, ms},
		"with four in flight":            {8 * ms, 20, 3, false, 2 * ms},
		"after a large one":              {8 * ms, 1000, 0, false, ms / 2},
		"for a commit that others await": {8 * ms, 20, 0, true, ms / 2},
		"on a long path":                 {64 * ms, 20, 0, false, 4 * ms},
	} {
		log := lt.New(t, cluster.Generate(1, 3, 1, 1))
		s := New(&dial{}, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
		submit := func(n int) {
			for range n {
				s.Submit(&Request{Op: OpOf(lt.Acquire(0, lock.Exclusive, "a")), Watcher: deaf{}})
			}
		}
		s.outbox.pacer.Finished(0, c.round)
		for range c.earlier {
			s.frame(nil)
		}
		submit(c.last)
		s.frame(s.pack())
		submit(20)
		holder := s.requests.Get(1)
		holder.awaited = c.handOff
		s.Commit(holder, nil)
		if due, _ := s.due(); due-s.now != c.want {
			t.Errorf("%s: %v, want %v", name, due-s.now, c.want)
		}
	}
}

func TestAFrameFollowsTheCallersThatADeliveryHasWoken(t *testing.T) {
	for _, verb := range []wire.Verb{wire.Acquire, wire.Get} {
		s := waiting(cluster.Generate(1, 3, 1, 1))
		s.outbox.pacer.Finished(0, 12*time.Millisecond)
		s.trustTo(time.Hour)
		call := func() *Request {
			r := &Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}}
			r.Op.Verb = verb
			s.Submit(r)
			return r
		}
		var woken []*Request
		for range 20 {
			woken = append(woken, call())
		}
		s.frame(s.pack())
		s.now += time.Millisecond
		for _, r := range woken {
			if r.held = 1; verb == wire.Get {
				r.closed = 1
			}
		}
		s.tellAll(slices.Clone(woken))
		for i, r := range woken {
			due, _ := s.due()
			if _, _, calls := s.GathersUntil(); due <= s.now || calls != len(woken)-i {
				t.Fatalf("after %d of the callers of %v, the frame is due in %v, and %d calls start a turn", i, verb, due-s.now, calls)
			}
			if verb == wire.Get {
				call()
			} else {
				s.Release(r)
			}
		}
		if due, _ := s.due(); due > s.now {
			t.Errorf("after all callers of %v, the frame still waits for %v", verb, due-s.now)
		}
	}
}

func TestAWriteThatHasWaitedForCreditIsRefusedOnlyIfItHasADeadline(t *testing.T) {
	for _, bounded := range []bool{false, true} {
		s := waiting(cluster.Generate(1, 3, 1, 1))
		o := &s.outbox
		o.credit = credit{limit: firstCredit, used: firstCredit, usual: firstCredit}
		o.shedding = shedding{until: time.Hour, upTo: time.Minute}
		r := &Request{Op: OpOf(lt.Acquire(0, lock.Exclusive, "a")), Watcher: deaf{}}
		if bounded {
			r.Deadline = s.now + 2*longestUnplaced
		}
		s.Submit(r)
		s.dateCalls()
		s.now += longestUnplaced
		if s.pack(); r.finished != bounded || r.framed == bounded {
			t.Errorf("with a deadline: %v. It is refused: %v, and framed: %v", bounded, r.finished, r.framed)
		}
	}
}

func TestWhichLateCommitsLetOthersPass(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		left                time.Duration
		calm, hasID, passed bool
	}{
		"one that is too late":                 {left: 100 * ms, passed: true},
		"one that has the time":                {left: 300 * ms},
		"one whose job may have acted":         {left: 100 * ms, hasID: true},
		"one while no other call is giving up": {left: 100 * ms, calm: true},
	} {
		s := waiting(cluster.Generate(1, 3, 1, 1))
		var holders [2]Request
		for i := range holders {
			holders[i] = Request{Op: OpOf(lt.Acquire(0, lock.Exclusive, "a")), Watcher: deaf{}, Deadline: s.now + c.left}
			s.Submit(&holders[i])
		}
		s.frame(s.pack())
		for i := range holders {
			s.Commit(&holders[i], []wire.Write{{Value: make([]byte, firstCredit)}})
		}
		if s.rounds.write = 100 * ms; !c.calm {
			s.shedLike(time.Second)
		}
		first := &holders[0]
		if holders[1].Deadline = s.now + time.Second; c.hasID {
			first.IDs = new(IDs)
		}
		if s.pack(); first.sent == c.passed || holders[1].sent != c.passed {
			t.Errorf("%s: it is sent: %v, and the next: %v", name, first.sent, holders[1].sent)
		}
		s.outbox.credit.used = 0
		if s.pack(); first.finished || !first.sent || first.closing != wire.Commit {
			t.Errorf("%s: once no other waits, it has ended: %v, is sent: %v, and is a %v", name, first.finished, first.sent, first.closing)
		}
	}
}

func TestRefusalsBeginOnceAStandingQueueLeavesARequestNoTime(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		lateFor, waited, left time.Duration
		line                  int
		want                  bool
	}{
		"behind a queue":               {100 * ms, 100 * ms, 150 * ms, 1, true},
		"with time for two rounds":     {100 * ms, 100 * ms, 250 * ms, 1, false},
		"just after a pause":           {ms, 100 * ms, 150 * ms, 1, false},
		"without having waited":        {100 * ms, 0, 150 * ms, 1, false},
		"behind a round's worth":       {100 * ms, 10 * ms, 250 * ms, 1 + firstWindow, true},
		"with time for that round too": {100 * ms, 10 * ms, 350 * ms, 1 + firstWindow, false},
	} {
		s := waiting(cluster.Generate(1, 3, 1, 1))
		s.now += time.Second
		for range c.line {
			s.Submit(&Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}, Deadline: s.now + c.waited + c.left})
		}
		s.dateCalls()
		s.outbox.door.fullSince.Store(int64(s.now - ms))
		s.now += c.waited
		s.outbox.silence.answered = s.now
		s.rounds = rounds{base: 5 * ms, latest: [3]time.Duration{100 * ms, 100 * ms, 100 * ms}, queuedSince: s.now - c.lateFor}
		if s.foreseeFailure(reads, c.line-1); s.sheds() != c.want {
			t.Errorf("%s: it refuses calls: %v", name, s.sheds())
		}
	}
}

func TestHurriedRequestsAreSentOrEndedIfNoCallHasFailed(t *testing.T) {
	const ms = time.Millisecond
	for _, closes := range []bool{false, true} {
		s := waiting(cluster.Generate(1, 3, 1, 1))
		o := &s.outbox
		o.pacer.Finished(0, 60*ms)
		o.window, s.rounds, s.open = window{size: leastWrites}, rounds{base: 5 * ms, write: 60 * ms}, [2]int{0, leastWrites}
		requests := make([]*Request, 1000)
		for i := range requests {
			requests[i] = &Request{Op: OpOf(lt.Acquire(0, lock.Exclusive, "a")), Watcher: deaf{}, Deadline: s.now + 250*ms}
			s.Submit(requests[i])
		}
		if s.pack(); o.packed[writes] > 0 {
			t.Fatal("the window was not full")
		}
		if closes {
			s.Close(func() {})
		}
		for range requests { // each frame is answered at once
			s.open, s.frames, s.bytes = [2]int{}, nil, 0
			s.stepOutbox()
		}
		if i := slices.IndexFunc(requests, func(r *Request) bool { return r.finished != closes || r.framed == closes }); i >= 0 {
			t.Errorf("closed %v: request %d is framed %v and ended %v", closes, i, requests[i].framed, requests[i].finished)
		}
	}
}

// Its renewals keep a frame in flight, and each has the send time of the one before.
func TestAClockThatWasAheadHoldsNoOperationBehindRenewals(t *testing.T) {
	s := waiting(cluster.Generate(1, 3, 1, 1))
	if s.clock.offset = -int64(time.Minute); s.mayPack() {
		t.Error("operations go out with a send time that is known to be wrong")
	}
	s.frame(nil)
	if s.frames = s.frames[1:]; !s.mayPack() {
		t.Error("they wait for a renewal")
	}
}

// Long rounds, which a leader can cause, must not keep a write in the shell.
func TestOnlyABusySessionsWritesWaitForItsNextTurn(t *testing.T) {
	const round = 70 * time.Millisecond
	for name, c := range map[string]struct {
		last, reads      int // in the frame before, and waiting
		windowFull, left bool
	}{
		"a busy session":                 {last: 20, reads: 1, left: true},
		"a quiet one":                    {last: 2, reads: 20},
		"with nothing to send":           {last: 20, left: true},
		"a quiet one with nothing":       {last: 2},
		"behind reads that have no room": {last: 20, reads: 20, windowFull: true},
	} {
		log := lt.New(t, cluster.Generate(1, 3, 1, 1))
		s := New(&dial{}, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
		read := func(n int) {
			for range n {
				s.Submit(&Request{Op: OpOf(lt.Acquire(0, lock.Shared, "a")), Watcher: deaf{}})
			}
		}
		s.link.cited = true
		s.outbox.pacer.Finished(0, round)
		read(c.last)
		s.frame(s.pack())
		if read(c.reads); c.windowFull {
			s.open[reads] = s.outbox.window.size
		}
		s.stepOutbox()
		if _, until, _ := s.GathersUntil(); until > s.now != c.left || until > s.now+longestGather {
			t.Errorf("%s: a write is left until %v", name, until)
		}
	}
}
