package session

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestOnlyAQueueAmongManySessionsMakesReadsWait(t *testing.T) {
	const ms, base = time.Millisecond, 5 * time.Millisecond
	for name, c := range map[string]struct {
		rounds []time.Duration
		path   int
		apart  time.Duration // the session's requests
		want   time.Duration
	}{
		"no queue":               {[]time.Duration{5 * ms, 5 * ms, 5 * ms}, 7, ms, 0},
		"a pause during one job": {[]time.Duration{5 * ms, 500 * ms, 500 * ms}, 7, ms, 0},
		"slow for a few":         {[]time.Duration{500 * ms, 500 * ms, 500 * ms}, 2, ms, 0},
		"a short queue, and no company to wait for": {[]time.Duration{20 * ms, 20 * ms, 20 * ms}, 9, 100 * ms, 0},
		"a short queue, and company":                {[]time.Duration{10 * ms, 15 * ms, 10 * ms}, 9, ms, 9 * ms},
		"a long queue, and much company":            {[]time.Duration{105 * ms, 105 * ms, 105 * ms}, 7, ms, 39 * ms},
		"overload":                                  {[]time.Duration{105 * ms, 105 * ms, 105 * ms}, 9, 100 * ms, 700 * ms},
	} {
		seen, past := crowd{}, rounds{base: base}
		for i, round := range c.rounds {
			seen.pace.note(time.Second+time.Duration(i)*c.apart, uint64(i))
			seen.answered(round, c.path)
			past.noteDelivery(round)
		}
		if got := seen.gap(&past).Round(time.Microsecond); got != c.want {
			t.Errorf("%s: a gap of %v, want %v", name, got, c.want)
		}
	}
}

// shown is a dial that notes when a receipt first goes to a witness.
type shown struct {
	dial
	at time.Duration
}

func (e *shown) Send(_ core.Peer, m wire.Message) {
	if _, ok := m.(*wire.Uncertified); ok && e.at == 0 {
		e.at = e.now
	}
}

// A leader with a reader's key can make a crowd. It then gives a receipt from a history that no witness sees, and nothing more.
func TestACrowdDoesNotPutOffTheProofOfAFork(t *testing.T) {
	log, env := lt.New(t, cluster.Generate(1, 3, 1, 1)), &shown{dial: dial{now: time.Second}}
	s := New(env, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: 5 * time.Second})
	stamp := func() *wire.Delivery {
		s.Submit(&Request{Op: OpOf(lt.Acquire(0, lock.Exclusive, "a")), Watcher: deaf{}})
		s.Step()
		told(s, 0)
		s.Step()
		frames := []wire.Frame{*s.frames[0].Frame}
		for range manySessions {
			frames = append(frames, log.Open(wire.ShortID(2+len(frames)+100*len(log.Batches)), log.Client(cluster.Reader, 0)).Frame())
		}
		return log.Stamp(frames...).Deliver(1, s.stamp.Seq)
	}
	s.Receive(core.Coordinator(0), stamp())
	if env.now += 10 * time.Millisecond; !s.outbox.crowd.large() {
		t.Fatal("there is no crowd")
	}
	receipt, lied := stamp(), env.now
	receipt.Certificate = wire.Certificate{}
	s.Receive(core.Coordinator(0), receipt)
	for env.at == 0 && env.now < lied+5*time.Second {
		env.now = max(s.Step(), env.now+time.Microsecond)
	}
	if took := env.at - lied; env.at == 0 || took > 1500*time.Millisecond {
		t.Errorf("the witnesses are shown it after %v, which leaves them no time to prove it within 2 s", took)
	}
}

// Every answer takes just under 0.7 of the lease.
func TestInACrowdOnlyAHolderRenewsBehindUnansweredFrames(t *testing.T) {
	const lease, delay, span = 5 * time.Second, 3400 * time.Millisecond, 12 * time.Second
	frames := map[bool]uint64{}
	for _, holds := range []bool{true, false} {
		log, env := lt.New(t, cluster.Generate(1, 3, 1, 1)), &dial{now: time.Second}
		if !holds {
			log.Stamp(log.Worker(2).Frame(lt.Acquire(1, lock.Exclusive, "a")))
		}
		s := New(env, Config{Member: log.Client(cluster.Worker, 0), ID: 1, Lease: lease})
		r := &Request{Op: OpOf(lt.Acquire(0, lock.Exclusive, "a")), Watcher: deaf{}}
		s.Submit(r)
		s.Step()
		told(s, 0)
		for end := env.now + span; env.now < end; env.now += 10 * time.Millisecond {
			if len(s.frames) > 0 && (s.stamp.Frame == 0 || env.now-s.frames[0].at >= delay) {
				s.Receive(core.Coordinator(0), log.Stamp(*s.frames[0].Frame).Deliver(1, s.stamp.Seq))
			}
			s.outbox.crowd.sessions = manySessions
			s.Step()
		}
		if r.granted != holds || r.lost {
			t.Errorf("holds: %v, granted: %v, lost: %v", holds, r.granted, r.lost)
		}
		frames[holds] = s.number
	}
	if 3*frames[false] > 2*frames[true] {
		t.Errorf("a waiter sends %d frames, and a holder %d", frames[false], frames[true])
	}
}

func TestACrowdLastsWhileItsFramesAreOverdue(t *testing.T) {
	var seen crowd
	var large []bool
	for _, answer := range []struct {
		round time.Duration
		path  int
	}{{time.Second, 2}, {time.Second, 6}, {time.Second, 2}, {overdueAfter, 2}} {
		seen.answered(answer.round, answer.path)
		large = append(large, seen.large())
	}
	if want := []bool{false, true, true, false}; !slices.Equal(large, want) {
		t.Errorf("a crowd: %v, want %v", large, want)
	}
}
