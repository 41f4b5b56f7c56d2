package bench

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// mutexes is about the cheapest service that passes the checks.
type mutexes []mutexRecord

type mutexRecord struct {
	sync.Mutex
	version uint64
	value   [128]byte
}

type mutexGrant struct {
	records mutexes
	ranks   []int
	_       [700]byte // garbage, as a real client makes
}

func rankOf(name string) int { return must(strconv.Atoi(strings.TrimPrefix(name, "bench/"))) }

func (m mutexes) Close() error { return nil }

func (m mutexes) Acquire(_ context.Context, r Request) (Grant, error) {
	g := &mutexGrant{records: m, ranks: make([]int, len(r.Names))}
	for i, name := range r.Names {
		g.ranks[i] = rankOf(name)
	}
	slices.Sort(g.ranks)
	for _, rank := range g.ranks {
		m[rank].Lock()
	}
	return g, nil
}

func (g *mutexGrant) Value(name string) []byte         { return g.records[rankOf(name)].value[:] }
func (g *mutexGrant) NextVersion(name string) uint64   { return g.Version(name) + 1 }
func (g *mutexGrant) Version(name string) uint64       { return g.records[rankOf(name)].version }
func (g *mutexGrant) Token(string) uint64              { return 0 }
func (g *mutexGrant) Lost() <-chan struct{}            { return nil }
func (g *mutexGrant) Commit(ctx context.Context) error { return g.Release(ctx) }

func (g *mutexGrant) Set(name string, value []byte) {
	r := &g.records[rankOf(name)]
	r.version++
	copy(r.value[:], value)
}

func (g *mutexGrant) Release(context.Context) error {
	for _, rank := range g.ranks {
		g.records[rank].Unlock()
	}
	return nil
}

// BenchmarkGenerator shows what the generator can offer, how late and at what cost. Run it with -v.
func BenchmarkGenerator(b *testing.B) {
	w := must(ReadWorkload("../../../workloads/harborline.json"))
	w.Phases = []Phase{{10, 120_000, 0}, {10, 400_000, 0}, {5, 1_000_000, 0}, {3, 0, 0}}
	service := Service{Unordered: true, Open: func(context.Context) (Client, error) { return make(mutexes, w.Records+1), nil }}
	w.Clients = 1
	for b.Loop() {
		r := must(runWhole(b.Context(), Config{Workload: w, Service: service, Drain: time.Minute}))
		if err := r.Err(); err != nil {
			b.Fatal(err)
		}
		b.Log(r)
		b.ReportMetric(r.Phases[3].Achieved, "grants/s")
	}
}
