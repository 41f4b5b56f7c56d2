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
	stack := []metrics.Sample{{Name: "/gc/scan/stack:bytes"}}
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
	metrics.Read(stack)
	b.ReportMetric(float64(processorTime(b)-before)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(stack[0].Value.Uint64())/callers, "stack-B/caller")
}

func processorTime(b *testing.B) time.Duration {
	var u syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &u); err != nil {
		b.Fatal(err)
	}
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
