package sim_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// surge is the load of the drill's scenario overload: one write to nine reads, on records that nobody else wants.
// Computing takes no simulated time, so thin links set the capacity.
type surge struct {
	*sim.World
	clients  []*sim.Client
	holders  []*sim.Call
	jobs     int
	records  int           // if set, jobs draw theirs from so many, and a write takes two
	value    string        // of each write
	deadline time.Duration // of each job that is offered
	// Jobs so far: those that have succeeded, the writes among them, and those that their client has refused.
	served, written, refused int
}

func newSurge(t *testing.T, clients, bandwidth int) *surge {
	t.Helper()
	return seededSurge(t, 0, clients, bandwidth)
}

func seededSurge(t *testing.T, seed uint64, clients, bandwidth int) *surge {
	t.Helper()
	return surgeIn(t, sim.Config{Seed: seed}, clients, bandwidth)
}

func surgeIn(t *testing.T, config sim.Config, clients, bandwidth int) *surge {
	t.Helper()
	config.CheckpointAfter = 1 << 30
	s := &surge{World: start(t, config), value: "1", deadline: 250 * time.Millisecond}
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
	claims := []wire.Claim{claim(fmt.Sprint(s.jobs))}
	if s.records > 0 {
		random := rand.New(rand.NewPCG(uint64(s.jobs), 0))
		first := random.IntN(s.records)
		second := (first + 1 + random.IntN(s.records-1)) % s.records
		if claims[0] = claim(fmt.Sprintf("%06d", first)); writes {
			claims = []wire.Claim{claim(fmt.Sprintf("%06d", min(first, second))), claim(fmt.Sprintf("%06d", max(first, second)))}
		}
	}
	call, over := c.AcquireWithin(limit, claims...), false
	call.Changed = func() {
		switch {
		case over:
		case call.Ended:
			over = true
			s.count(writes, call.Err)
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
			} else {
				c.Do(0, func() { call.Request.TakeBackCommit(context.DeadlineExceeded) }) // as Grant.Commit does
			}
			done(false)
		}
	})
}

func (s *surge) count(writes bool, err error) {
	if errors.Is(err, session.ErrOverloaded) {
		s.refused++
	} else if err == nil {
		if s.served++; writes {
			s.written++
		}
	}
}

func (s *surge) mixedJob(limit time.Duration, done func(ok bool)) {
	s.job(s.clients[s.jobs/10%len(s.clients)], s.jobs%10 == 0, limit, done)
}

// warm has patient workers fill the links for two seconds, so that the clients are like those of a busy day.
func (s *surge) warm(workers int) {
	until := s.Now() + 2*time.Second
	var next func(bool)
	next = func(bool) {
		if s.Now() < until {
			s.mixedJob(3*time.Second, next)
		}
	}
	for range workers {
		next(false)
	}
	s.Run(3 * time.Second)
	s.served, s.written, s.refused = 0, 0, 0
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

// overload is a multiple of a peak, in jobs a second. The peaks are fixed, or a change that slowed the clients would ease its own test.
// Each is at least what 1,000 patient workers got from 0.5.0 on that test's links.
type overload struct{ peak, times, seconds int }

// bear offers the load, and checks its worst two seconds. Writes must keep a percentage of their own peak, since shedding them all would flatter the total.
func (s *surge) bear(t *testing.T, o overload, leastWrites int) {
	t.Helper()
	during := s.offer(2*o.times*o.peak, 2*time.Second, o.seconds/2)
	s.Run(max(s.deadline, time.Second/2))
	jobs, writes := 100*slices.Min(during)/(2*o.peak), 100*s.written/(o.seconds*o.peak/10)
	refused := 100 * s.refused / (o.seconds * o.times * o.peak)
	t.Logf("%d%% of the peak succeeded, and %d%% of its writes; %d%% of the jobs were refused; %d lost locks; %d accusations",
		jobs, writes, refused, s.lost(), s.accusations())
	if want := map[int]int{3: 85, 10: 50}[o.times]; jobs < want || writes < leastWrites || s.lost()+s.accusations() > 0 {
		t.Errorf("want %d%% and %d%%, and no lost lock or accusation", want, leastWrites)
	}
	if refused < 2 { // where only writes are too many, that is a fifth of them
		t.Error("that is no overload; thin the links")
	}
}

// These are the targets of the scenario overload, whose rates and times on real processes depend on the machine.
func TestOverloadKeepsItsGoodputAndEnds(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const tick, peak = time.Second / 2, 44_000 // the most that 1,000 to 8,000 patient workers got on these links
	const light = 2000                         // in a tick
	s := newSurge(t, 16, 300_000)
	s.value = strings.Repeat("x", 400)
	s.warm(1000)
	normal := func(ticks []int) bool { return 100*slices.Min(ticks) >= 99*light }
	before := s.offer(light, tick, 4)
	if s.Run(tick); !normal(before) || s.refused+s.lost()+s.accusations() > 0 {
		t.Fatalf("with no overload, %d of %d jobs succeed, with %d refusals, %d lost locks and %d accusations", before, light, s.refused, s.lost(), s.accusations())
	}
	s.served, s.written = 0, 0
	s.bear(t, overload{peak, 3, 4}, 70)
	if s.refused < s.served {
		t.Errorf("only %d jobs were refused, and %d served; thin the links", s.refused, s.served)
	}
	after := s.offer(light, tick, 5)
	if s.Run(tick); !normal(after[3:]) || s.lost()+s.accusations() > 0 {
		t.Errorf("from half a second after it, %d of %d jobs succeed, with %d lost locks and %d accusations", after, light, s.lost(), s.accusations())
	}
}

// Here a write costs several reads, as on real processes, so at three times the peak the writes alone would fill the links.
func TestOverloadShedsCostlyWrites(t *testing.T) {
	lengthy.Test(t)
	const hurried, patient = 250 * time.Millisecond, 2 * time.Second
	for _, c := range []struct {
		bytes, bandwidth int
		deadline         time.Duration
		overload
	}{
		{400, 220_000, hurried, overload{13_000, 3, 4}},
		{400, 150_000, hurried, overload{7000, 3, 4}},
		{1000, 300_000, hurried, overload{13_500, 3, 4}},
		{4000, 1_000_000, hurried, overload{13_500, 3, 4}},
		{16_000, 2_000_000, hurried, overload{6500, 3, 4}},
		{400, 150_000, patient, overload{7000, 3, 8}},
		{16_000, 400_000, patient, overload{1700, 3, 8}},
		{400, 150_000, hurried, overload{7000, 10, 4}},
		{16_000, 600_000, patient, overload{1700, 10, 8}},
	} {
		t.Run(fmt.Sprint(c.bytes, " ", c.deadline, " ", c.times), func(t *testing.T) {
			t.Parallel()
			s := newSurge(t, 16, c.bandwidth)
			s.value, s.deadline = strings.Repeat("x", c.bytes), c.deadline
			s.warm(1000)
			s.bear(t, c.overload, 70)
		})
	}
}

// Commits that wait for credit leave in order. These seeds had each leave just too late, for seconds on end.
func TestCommitsThatAreTooLateKeepNoOthersFromTheLink(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, seed := range []uint64{2, 6} {
		s := seededSurge(t, seed, 16, 400_000)
		s.value, s.deadline = strings.Repeat("x", 16_000), 2*time.Second
		s.warm(1000)
		s.bear(t, overload{1700, 3, 8}, 100)
	}
}

// One client's relays fill its own links. If it takes that for a longer path, it opens its window, and the leader's copies of its frames shut the others out.
func TestAClientThatFillsItsOwnLinksCrowdsOutNoOther(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := seededSurge(t, seed, 16, 300_000)
			s.value = strings.Repeat("x", 400)
			s.warm(1000)
			if served := s.offer(60_000, time.Second, 4); slices.Min(served[:3]) < 30_000 {
				t.Errorf("%d jobs a second succeed, where the links carry over 40,000", served[:3])
			}
		})
	}
}

// A collapse can spare most seeds.
func TestOverloadOnVeryThinLinks(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := seededSurge(t, seed, 16, 150_000)
			s.value = strings.Repeat("x", 1000)
			s.warm(2000)
			s.bear(t, overload{9000, 3, 4}, 50)
		})
	}
}

// Windows that have never been tried let in far more than could finish in time, and a third of the first second was served.
// One seed's half second varies by a tenth, so this goes by the mean of several.
func TestTheFirstMomentsOfAnOverloadAreNotLost(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const peak, tick, seeds = 22_000, time.Second / 2, 6 // the peak as in TestAnOverloadOfLocksKeepsItsGoodput
	var first, both int
	for seed := range uint64(seeds) {
		s := surgeIn(t, sim.Config{Seed: seed, Unsent: new(atomic.Int64)}, 4, 400_000)
		s.records = 3000
		s.offer(peak/40, tick, 1)
		served := s.offer(3*peak/2, tick, 2)
		if s.Run(s.deadline); 100*(served[0]+served[1]) < 55*peak {
			t.Errorf("seed %d: %d jobs succeed in the first two half seconds, at a peak of %d a second", seed, served, peak)
		}
		first, both = first+served[0], both+served[0]+served[1]
	}
	first, both = 200*first/(seeds*peak), 100*both/(seeds*peak)
	if t.Logf("%d%% of the peak succeeded in the first half second, and %d%% in the first second", first, both); first < 85 || both < 80 {
		t.Error("want 85% and 80%")
	}
}

// Until their frames were relayed at once, the leader's copies of them filled these links, and up to a tenth of the jobs failed.
func TestALightLoadIsServedOnLinksThatItsFramesFill(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const rate, seeds = 4000, 4
	var served int
	for seed := range uint64(seeds) {
		s := seededSurge(t, seed, 16, 200_000)
		s.value = strings.Repeat("x", 400)
		s.warm(1000)
		s.offer(rate, time.Second, 1)
		ticks := s.offer(rate, time.Second, 1)
		s.Run(s.deadline)
		served += ticks[0]
	}
	if t.Log(served); 100*served < 99*seeds*rate {
		t.Errorf("%d of %d jobs succeed", served, seeds*rate)
	}
}

// Here the locks are the limit, long before the links. Waiters take no room in a window, so they piled up, and after a second nothing succeeded.
func TestAnOverloadOfLocksKeepsItsGoodput(t *testing.T) {
	lengthy.Test(t)
	const peak = 11_500 // the most that 250 to 2,000 patient workers got from a window that ignored locks
	for _, deadline := range []time.Duration{250 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(deadline), func(t *testing.T) {
			t.Parallel()
			s := surgeIn(t, sim.Config{Unsent: new(atomic.Int64)}, 4, 400_000)
			s.records, s.deadline = 800, deadline
			s.bear(t, overload{peak, 3, 4}, 70)
		})
	}
}

// Each waiting call costs its process a goroutine, whose stack the collector scans.
func TestAnOverloadWithLongDeadlinesPilesUpFewCalls(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const peak = 10_000
	s := newSurge(t, 1, 600_000)
	s.deadline = 5 * time.Second
	var open, most int
	for range 3 * 10 * peak {
		open++
		s.mixedJob(s.deadline, func(bool) { open-- })
		s.Run(time.Second / (10 * peak))
		most = max(most, open)
	}
	t.Logf("%d jobs at most were open; %d were served and %d refused", most, s.served, s.refused)
	if most > 32<<10 || s.served < 3*peak*85/100 || s.refused == 0 || s.lost() > 0 {
		t.Errorf("want up to 32,768 open, the peak served, some refused, and no lost lock; %d are lost", s.lost())
	}
}

// The clients' windows must not close, since the witness's pauses are no queue.
func TestALightLoadIsServedBehindAWitnessThatStutters(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const rate, period, pause = 10_000, 200 * time.Millisecond, 150 * time.Millisecond
	for _, deadline := range []time.Duration{250 * time.Millisecond, time.Minute} {
		s := newSurge(t, 2, 4_000_000)
		s.Latency, s.deadline = 2*time.Millisecond, deadline
		s.Witnesses[1].Pause()
		s.Run(time.Second)
		for at := time.Duration(0); at < 4*time.Second; at += period {
			s.After(at, s.Witnesses[2].Pause)
			s.After(at+pause, s.Witnesses[2].Resume)
		}
		served := s.offer(rate, time.Second, 3)
		if s.Run(period); 100*slices.Min(served) < 95*rate || s.refused+s.lost() > 0 {
			t.Errorf("with %v each, %d of %d jobs a second are served, %d refused and %d locks lost", deadline, served, rate, s.refused, s.lost())
		}
	}
}

// This is the scenario stampede, on links that its load fills to a quarter, and to three quarters.
func TestAFailoverUnderACrowdCostsNothing(t *testing.T) {
	lengthy.Test(t)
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
	lengthy.Test(t)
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
