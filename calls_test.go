package lockledger_test

import (
	"context"
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
)

// A call is made again and again by one caller, on two records of its own.
type call func(ctx context.Context, c *lockledger.Client, a, b string) error

func readHeld(ctx context.Context, c *lockledger.Client, a, _ string) error {
	g, err := c.Acquire(ctx, lockledger.Shared(a))
	if err != nil {
		return err
	}
	runtime.KeepAlive(g.Value(a))
	return g.Release(ctx)
}

var amount = fmt.Appendf(nil, "%064d", 1)

func writeHeld(ctx context.Context, c *lockledger.Client, a, b string) error {
	g, err := c.Acquire(ctx, lockledger.Exclusive(a), lockledger.Exclusive(b))
	if err != nil {
		return err
	}
	g.Set(a, amount)
	g.Set(b, amount)
	return g.Commit(ctx)
}

func get(ctx context.Context, c *lockledger.Client, a, _ string) error {
	_, err := c.Get(ctx, a)
	return err
}

func apply(ctx context.Context, c *lockledger.Client, a, b string) error {
	_, err := c.Apply(ctx, lockledger.Add(a, -1), lockledger.Add(b, 1))
	return err
}

// BenchmarkCalls reports what a call costs its client when thousands are under way. The cluster is in other processes.
func BenchmarkCalls(b *testing.B) {
	c, err := lockledger.Open(b.Context(), "cluster/worker")
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	for _, each := range []struct {
		name string
		call
	}{{"release", readHeld}, {"commit", writeHeld}, {"get", get}, {"apply", apply}} {
		b.Run(each.name, func(b *testing.B) { benchmarkCall(b, c, each.call) })
	}
}

func benchmarkCall(b *testing.B, c *lockledger.Client, call call) {
	const callers = 2000
	var ready, done sync.WaitGroup
	var begun atomic.Int64
	start := make(chan struct{})
	ready.Add(callers)
	for i := range callers {
		done.Go(func() {
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			first, second := fmt.Sprint("calls/a/", i), fmt.Sprint("calls/b/", i)
			err := writeHeld(ctx, c, first, second)
			ready.Done()
			for <-start; err == nil && begun.Add(1) <= int64(b.N); {
				err = call(ctx, c, first, second)
			}
			if err != nil {
				b.Error(err)
			}
		})
	}
	ready.Wait()
	b.ReportAllocs()
	before := processorTime(b)
	b.ResetTimer()
	close(start)
	done.Wait()
	b.ReportMetric(float64(processorTime(b)-before)/float64(b.N), "cpu-ns/op")
	reportStacks(b, callers)
}

func processorTime(b *testing.B) time.Duration {
	var u syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &u); err != nil {
		b.Fatal(err)
	}
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkCollection reports what a caller that waits in Acquire adds to each of its program's garbage collections.
func BenchmarkCollection(b *testing.B) {
	const callers = 25_000
	c, err := lockledger.Open(b.Context(), "cluster/worker")
	if err != nil {
		b.Fatal(err)
	}
	var started, done sync.WaitGroup
	defer done.Wait()
	defer c.Close()
	if _, err := c.Acquire(b.Context(), lockledger.Exclusive("calls/held")); err != nil {
		b.Fatal(err)
	}
	started.Add(callers)
	for range callers {
		done.Go(func() {
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			started.Done()
			_, _ = c.Acquire(ctx, lockledger.Shared("calls/held")) // until Close
		})
	}
	started.Wait()
	if err := c.Shard(0).Ping(b.Context()); err != nil { // it is sent after theirs
		b.Fatal(err)
	}
	before := processorTime(b)
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric(float64(processorTime(b)-before)/float64(b.N)/callers, "cpu-ns/caller")
	reportStacks(b, callers)
}

// reportStacks gives the bytes that the last collection scanned.
func reportStacks(b *testing.B, callers float64) {
	stack := []metrics.Sample{{Name: "/gc/scan/stack:bytes"}}
	metrics.Read(stack)
	b.ReportMetric(float64(stack[0].Value.Uint64())/callers, "stack-B/caller")
}
