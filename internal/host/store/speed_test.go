package store_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/host/store"
)

const (
	witnesses       = 5
	nodes           = 7
	checkpointBytes = 384 << 20
	// usualBatch, written 1,000 times a second, is the log of a busy shard.
	usualBatch = 16 << 10
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func report(b *testing.B, took []time.Duration) {
	slices.Sort(took)
	for name, q := range map[string]float64{"p50": .5, "p99": .99, "p99.9": .999, "max": 1} {
		b.ReportMetric(float64(took[int(q*float64(len(took)-1))].Microseconds()), name+"-µs")
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b)
	return b
}

func open(b *testing.B, dir string, opts store.Options) *store.Store {
	s, err := store.Open(dir, opts)
	must(err)
	b.Cleanup(func() { must(s.Close()) })
	return s
}

func checkpoint(s *store.Store, index uint64, size int) {
	w, err := s.NewCheckpoint(index)
	must(err)
	for chunk := random(min(size, 512<<10)); size > 0; size -= len(chunk) {
		must(w.Write(chunk))
	}
	must(w.Commit())
}

func appendTo(s *store.Store, batch []byte) {
	_, last := s.Bounds()
	must(s.Write([]core.Change{{Batch: batch, Index: last + 1}}))
}

func openLogs(b *testing.B, opts store.Options) (logs []*store.Store) {
	for range witnesses {
		logs = append(logs, open(b, b.TempDir(), opts))
	}
	return logs
}

func together(n int, do func(i int)) {
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() { do(i) })
	}
	wg.Wait()
}

// timeWrites has every witness write up to once a millisecond while other runs.
// A stall counts once for each millisecond that it lasts, as it does for
// requests, or one long stall would hide among thousands of quick writes.
func timeWrites(b *testing.B, write func(witness int), other func()) {
	var (
		done atomic.Bool
		took [witnesses][]time.Duration
	)
	b.ResetTimer()
	go func() {
		other()
		done.Store(true)
	}()
	together(witnesses, func(i int) {
		for !done.Load() {
			start := time.Now()
			write(i)
			d := time.Since(start)
			for wait := d; wait > 0; wait -= time.Millisecond {
				took[i] = append(took[i], wait)
			}
			time.Sleep(time.Millisecond - d)
		}
	})
	b.StopTimer()
	report(b, slices.Concat(took[:]...))
}

// beside reports what other does to five busy logs on the same disk.
func beside(b *testing.B, other func()) {
	logs, batch := openLogs(b, store.Options{}), random(usualBatch)
	timeWrites(b, func(i int) { appendTo(logs[i], batch) }, other)
}

// BenchmarkLog times Write in each phase of a store's life. Run it with -benchtime 1x.
func BenchmarkLog(b *testing.B) {
	const length = 4 * time.Second
	for _, size := range []int{4 << 10, usualBatch, 200 << 10} {
		batch := random(size)
		run := func(name string, opts store.Options, every10ms func(s *store.Store, turn int)) {
			b.Run(fmt.Sprintf("%dKiB/%s", size>>10, name), func(b *testing.B) {
				logs := openLogs(b, opts)
				timeWrites(b, func(i int) { appendTo(logs[i], batch) }, func() {
					together(witnesses, func(i int) {
						for turn, start := 0, time.Now(); time.Since(start) < length; turn++ {
							time.Sleep(10 * time.Millisecond)
							every10ms(logs[i], turn)
						}
					})
				})
			})
		}
		run("growing", store.Options{}, func(*store.Store, int) {})
		run("growing-with-reader", store.Options{}, func(s *store.Store, _ int) {
			_, last := s.Bounds()
			_, err := s.Read(max(last, 11)-10, 4<<20)
			must(err)
		})
		run("recycling", store.Options{RetainBytes: 1, SegmentBytes: int64(size) * 100}, func(s *store.Store, turn int) {
			if _, last := s.Bounds(); turn%20 == 0 {
				checkpoint(s, last, 1)
			}
		})
	}
}

// BenchmarkOpen opens a store with 2 GiB of log and a checkpoint of 1 GiB, all cached.
func BenchmarkOpen(b *testing.B) {
	dir := b.TempDir()
	s, changes := open(b, dir, store.Options{}), make([]core.Change, 128)
	checkpoint(s, 0, 1<<30)
	for batch, index := random(usualBatch), uint64(0); index < 2<<30/usualBatch; {
		for i := range changes {
			index++
			changes[i] = core.Change{Batch: batch, Index: index}
		}
		must(s.Write(changes))
	}
	for b.Loop() {
		must(s.Close())
		s = open(b, dir, store.Options{})
	}
}

// BenchmarkRead reads the last ten batches, as a standby does.
func BenchmarkRead(b *testing.B) {
	s, batch := open(b, b.TempDir(), store.Options{}), random(usualBatch)
	for range 1000 {
		appendTo(s, batch)
	}
	for b.Loop() {
		_, err := s.Read(991, 1<<20)
		must(err)
	}
}

// BenchmarkCheckpointCycle times a node's third checkpoint and the dropping of
// the second, as in a long run. Run it with -benchtime 1x.
func BenchmarkCheckpointCycle(b *testing.B) {
	var stores []*store.Store
	for range nodes {
		stores = append(stores, open(b, b.TempDir(), store.Options{}))
	}
	cycle := func(i int) {
		appendTo(stores[i], []byte{1})
		_, last := stores[i].Bounds()
		checkpoint(stores[i], last, checkpointBytes)
		time.Sleep(2 * time.Second)
	}
	together(nodes, cycle)
	together(nodes, cycle)
	beside(b, func() { together(nodes, cycle) })
}
