package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// surge is the load of the drill's scenario overload: one write to nine reads, on records that nobody else wants.
// Computing takes no simulated time, so thin links set the capacity.
type surge struct {
	*sim.World
	clients  []*sim.Client
	holders  []*sim.Call
	jobs     int
	value    string        // of each write
	deadline time.Duration // of each job that is offered
	written  int           // writes that have succeeded
}

func newSurge(t *testing.T, clients, bandwidth int) *surge {
	t.Helper()
	return seededSurge(t, 0, clients, bandwidth)
}

func seededSurge(t *testing.T, seed uint64, clients, bandwidth int) *surge {
	t.Helper()
	s := &surge{World: start(t, sim.Config{Seed: seed, CheckpointAfter: 1 << 30}), value: "1", deadline: 250 * time.Millisecond}
	for i := range clients {
		c := s.AddClient(cluster.Worker, 0)
		s.clients, s.holders = append(s.clients, c), append(s.holders, c.Acquire(sim.Exclusive(fmt.Sprint("held", i))))
		if !s.holders[i].AwaitGrant(time.Second) {
			t.Fatal("a free record was not granted")
		}
	}
	for _, n := range s.Servers() {
		n.Bandwidth = bandwidth
	}
	return s
}

// job tells done whether it has ended well within the limit.
func (s *surge) job(c *sim.Client, writes bool, limit time.Duration, done func(ok bool)) {
	claim := sim.Shared
	if s.jobs++; writes {
		claim = sim.Exclusive
	}
	call, over := c.AcquireWithin(limit, claim(fmt.Sprint(s.jobs))), false
	call.Changed = func() {
		switch {
		case over:
		case call.Ended:
			if over = true; writes && call.Err == nil {
				s.written++
			}
			done(call.Err == nil)
		case call.Lost:
		case writes:
			call.Commit(s.value)
		default:
			call.Release()
		}
	}
	s.After(limit, func() {
		if !over {
			if over = true; !call.Granted {
				call.Release()
			}
			done(false)
		}
	})
}

func (s *surge) mixedJob(limit time.Duration, done func(ok bool)) {
	s.job(s.clients[s.jobs/10%len(s.clients)], s.jobs%10 == 0, limit, done)
}

// capacity is the jobs a second that patient workers get, once warm.
func (s *surge) capacity(workers int) (jobs int) {
	from := s.Now() + time.Second
	var next func(bool)
	next = func(ok bool) {
		if s.Now() < from+time.Second {
			if ok && s.Now() >= from {
				jobs++
			}
			s.mixedJob(3*time.Second, next)
		}
	}
	for range workers {
		next(false)
	}
	s.Run(3 * time.Second)
	return jobs
}

// offer starts so many jobs in each of several periods, and counts those of each that succeed. The last are still under way when it returns.
func (s *surge) offer(jobs int, period time.Duration, periods int) (succeeded []int) {
	succeeded = make([]int, periods)
	for i := range jobs * periods {
		s.mixedJob(s.deadline, func(ok bool) {
			if ok {
				succeeded[i/jobs]++
			}
		})
		s.Run(period / time.Duration(jobs))
	}
	return succeeded
}

func (s *surge) lost() (locks int) {
	for _, call := range s.holders {
		if !call.Valid() {
			locks++
		}
	}
	return locks
}

func (s *surge) accusations() (n int) {
	for _, w := range s.Witnesses {
		n += len(w.Witness(0).Evidence())
	}
	return n
}

// These are the targets of the scenario overload, whose rates and times on real processes depend on the machine.
func TestOverloadKeepsItsGoodputAndEnds(t *testing.T) {
	t.Parallel()
	s := newSurge(t, 16, 500_000)
	capacity := max(s.capacity(250), s.capacity(1000))
	const tick = time.Second / 2
	light := capacity * 3 / 20 // in a tick
	normal := func(ticks []int) bool { return 100*slices.Min(ticks) >= 99*light }
	before := s.offer(light, tick, 4)
	if s.Run(tick); light == 0 || !normal(before) || s.lost()+s.accusations() > 0 {
		t.Fatalf("with no overload, %d of %d jobs succeed, with %d lost locks and %d accusations", before, light, s.lost(), s.accusations())
	}
	during, after := s.offer(3*2*capacity, 2*time.Second, 3), s.offer(light, tick, 6)
	s.Run(tick)
	goodput, recovered := 100*slices.Min(during)/(2*capacity), normal(after[4:])
	t.Logf("%d%% of %d jobs a second; normal after 2 s: %v; %d lost locks; %d accusations", goodput, capacity, recovered, s.lost(), s.accusations())
	if goodput < 70 || !recovered || s.lost()+s.accusations() > 0 {
		t.Error("want 70% of the capacity, normal service after 2 s, and no lost lock or accusation")
	}
}

// Here a write costs several reads, as on real processes, so at three times the capacity the writes alone would fill it.
// They must keep their share, since shedding them all would flatter the total.
func TestOverloadShedsCostlyWrites(t *testing.T) {
	const hurried, patient = 250 * time.Millisecond, 2 * time.Second
	for _, c := range []struct {
		bytes, bandwidth int
		deadline         time.Duration
		periods          int
	}{
		{400, 700_000, hurried, 2},
		{400, 150_000, hurried, 2},
		{1000, 500_000, hurried, 2},
		{4000, 1_000_000, hurried, 2},
		{16_000, 2_000_000, hurried, 2},
		{400, 150_000, patient, 4},
		{16_000, 600_000, patient, 4},
	} {
		t.Run(fmt.Sprint(c.bytes, " ", c.deadline), func(t *testing.T) {
			t.Parallel()
			s := newSurge(t, 16, c.bandwidth)
			s.value, s.deadline = strings.Repeat("x", c.bytes), c.deadline
			inPeriod := 2 * s.capacity(1000)
			s.written = 0
			during := s.offer(3*inPeriod, 2*time.Second, c.periods)
			s.Run(max(c.deadline, time.Second/2))
			jobs, writes := 100*slices.Min(during)/inPeriod, 100*s.written/(c.periods*inPeriod/10)
			t.Logf("%d%% of the capacity succeeded, and %d%% of its writes; %d lost locks; %d accusations", jobs, writes, s.lost(), s.accusations())
			if min(jobs, writes) < 70 || s.lost()+s.accusations() > 0 {
				t.Error("want 70% of both, and no lost lock or accusation")
			}
		})
	}
}

// A collapse can spare most seeds.
func TestOverloadOnVeryThinLinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := seededSurge(t, seed, 16, 150_000)
			s.value = strings.Repeat("x", 1000)
			inPeriod := 2 * s.capacity(2000)
			during := s.offer(3*inPeriod, 2*time.Second, 2)
			s.Run(time.Second / 2)
			goodput := 100 * slices.Min(during) / inPeriod
			t.Logf("%d%% of %d jobs a second succeeded; %d lost locks; %d accusations", goodput, inPeriod/2, s.lost(), s.accusations())
			if goodput < 70 || s.lost()+s.accusations() > 0 {
				t.Error("want 70%, and no lost lock or accusation")
			}
		})
	}
}

// This is the scenario stampede, on links that its load fills to a quarter, and to three quarters.
func TestAFailoverUnderACrowdCostsNothing(t *testing.T) {
	t.Parallel()
	for name, bandwidth := range map[string]int{"roomy": 2_000_000, "tight": 600_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSurge(t, 200, bandwidth)
			var succeeded, failed int
			last, gap := s.Now(), time.Duration(0)
			for i, c := range s.clients {
				var next func()
				next = func() {
					s.job(c, true, 10*time.Second, func(ok bool) {
						if ok {
							succeeded++
							gap, last = max(gap, s.Now()-last), s.Now()
						} else {
							failed++
						}
						s.After(400*time.Millisecond, next)
					})
				}
				s.After(time.Duration(i)*2*time.Millisecond, next)
			}
			// At most five jobs fit into 2 s.
			flawless := func() bool {
				from := succeeded
				s.Run(2 * time.Second)
				t.Logf("%d jobs in 2 s; %d failed; %d lost locks; %d accusations", succeeded-from, failed, s.lost(), s.accusations())
				return succeeded-from >= 4*len(s.clients) && failed+s.lost() == 0
			}
			if !flawless() {
				t.Fatal("the crowd is too much with no fault")
			}
			s.Leader(0).Kill()
			s.Run(4 * time.Second)
			if !flawless() {
				t.Error("the failover has cost the crowd its pace, a call or a lock")
			}
			from := succeeded
			if s.Run(6 * time.Second); failed+s.lost()+s.accusations() > 0 {
				t.Errorf("%d calls have failed, and %d locks are lost; %d accusations", failed, s.lost(), s.accusations())
			}
			if gap = max(gap, s.Now()-last); gap > time.Second || succeeded-from < 15*len(s.clients)/2 { // half of the full pace
				t.Errorf("no job for %v, and %d in the last 6 s", gap, succeeded-from)
			}
		})
	}
}

// A job's two rounds take eight hops, or at most 320 ms.
func TestARoundTripThatGrowsStallsNoJob(t *testing.T) {
	t.Parallel()
	const rate = 2000
	s := newSurge(t, 1, 0)
	var longest time.Duration
	for i := range 5 * rate {
		if i == rate {
			s.Latency = 40 * time.Millisecond
		}
		began := s.Now()
		s.mixedJob(time.Minute, func(bool) { longest = max(longest, s.Now()-began) })
		s.Run(time.Second / rate)
	}
	s.Run(5 * time.Second)
	if longest > time.Second {
		t.Error("the longest job takes", longest)
	}
}
