package dashboard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

const (
	sampleEvery = time.Second
	charted     = 2 * time.Minute
	probeEvery  = 100 * time.Millisecond
)

// monitor keeps the cluster's recent past. Latency is what a worker sees, and no
// node knows it, so the monitor is a worker: it times reads of records of its own.
type monitor struct {
	member *cluster.Member
	names  []string // one in each shard

	mu      sync.Mutex
	status  *inspect.Cluster
	samples []sample
	probes  []time.Duration // since the last sample
}

type sample struct {
	from, to time.Time
	rate     float64         // of the shards that served at both ends; NaN if none did
	whole    bool            // all did
	probes   []time.Duration // ascending; none if nothing was granted
}

func newMonitor(ctx context.Context, member *cluster.Member) *monitor {
	m := &monitor{member: member, status: inspect.Survey(ctx, member)}
	for i := 0; len(m.names) < len(member.File.Shards); i++ {
		if name := fmt.Sprint("lockledger/probe/", i); int(member.File.ShardOf([]byte(name))) == len(m.names) {
			m.names = append(m.names, name)
		}
	}
	return m
}

func repeat(ctx context.Context, every time.Duration, f func()) {
	for tick := time.Tick(every); ; f() {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

func (m *monitor) sample(ctx context.Context) {
	repeat(ctx, sampleEvery, func() {
		s := sample{from: m.status.At, to: time.Now()}
		if s.to.Sub(s.from) < sampleEvery/2 { // after a slow answer; too short to judge
			return
		}
		m.mu.Lock()
		s.probes, m.probes = m.probes, nil
		m.mu.Unlock()
		status := inspect.Survey(ctx, m.member.Newest()) // the prober's sessions learn each new file
		status.At = s.to                                 // the counts are from then, however long a hung witness was waited for
		m.mu.Lock()
		defer m.mu.Unlock()
		rate, shards := status.Rate(m.status)
		s.rate, s.whole = max(0, rate-float64(len(s.probes))/s.to.Sub(s.from).Seconds()), shards == len(status.Shards)
		if shards == 0 {
			s.rate = math.NaN()
		}
		slices.Sort(s.probes)
		m.samples = slices.DeleteFunc(append(m.samples, s), func(old sample) bool { return s.to.Sub(old.to) > charted })
		m.status = status
	})
}

// probe reads from the shards in turn, and records only grants. A failure shows as a sample without any.
// A shard rejoins the turn once its read has ended, so one that is down holds up no other.
func (m *monitor) probe(ctx context.Context) {
	p, idle := newProber(m.member), make(chan int, len(m.names))
	defer p.close()
	for shard := range m.names {
		idle <- shard
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	repeat(ctx, probeEvery, func() {
		shard := <-idle // a read ends with ctx
		reads.Go(func() {
			defer func() { idle <- shard }()
			if start := time.Now(); p.read(ctx, shard, m.names[shard]) {
				m.mu.Lock()
				defer m.mu.Unlock()
				m.probes = append(m.probes, time.Since(start))
			}
		})
	})
}

func (m *monitor) isProbe(name string) bool { return slices.Contains(m.names, name) }

// outage is an error if none of the given shards serves. With none given it looks at all.
// What was last heard of such shards may be far out of date, so it is not shown.
func (m *monitor) outage(shards ...int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return outageIn(m.status, shards...)
}

func outageIn(status *inspect.Cluster, shards ...int) error {
	var down []int
	for _, s := range status.Shards {
		if len(shards) > 0 && !slices.Contains(shards, s.Number) {
			continue
		}
		if s.Serving {
			return nil
		}
		down = append(down, s.Number)
	}
	if refused(status) {
		return errors.New("the witnesses refuse this profile")
	}
	if len(down) > 1 {
		return errors.New("no shard is serving")
	}
	return fmt.Errorf("shard %d is not serving", down[0])
}

func (m *monitor) health() *health {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := newHealth(m.status, m.samples)
	if h.Confined = !m.member.Rights().ReadsAll(); h.Confined || refused(m.status) {
		h.Probed, h.LatencyChart.Gaps = false, nil
	}
	return h
}
