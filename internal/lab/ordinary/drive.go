package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	transferShare = 0.1
	grantsPerJob  = 1 + transferShare
	beat          = 200 * time.Microsecond
)

type job struct {
	phase    *phase
	due      time.Duration // after the phase's beginning
	transfer bool
}

// drive starts each job when it falls due, however far behind the workers are. It stops at the first error or wrong answer.
func drive(ctx context.Context, b *bank, workers int, schedule []*phase) error {
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	do := func(j job, worker int) {
		call := b.read
		if j.transfer {
			call = b.transfer
		}
		if err := call(ctx, b.clients[worker%len(b.clients)]); err != nil {
			fail(err)
		} else if j.transfer {
			j.phase.record(j.due)
		}
	}
	var busy sync.WaitGroup
	jobs := make(chan job, workers)
	for worker := range workers {
		busy.Go(func() {
			for j := range jobs {
				do(j, worker)
			}
		})
	}
	start := func(j job) { jobs <- j }
	if workers == 0 {
		start = func(j job) { busy.Go(func() { do(j, rand.Int()) }) }
	}
	time.Sleep(time.Second / 2) // the workers start meanwhile
	begin := time.Now()
	for _, p := range schedule {
		if p.begin = begin; running.Err() == nil {
			p.measure(func() { p.dispatch(start) })
		}
		begin = begin.Add(p.length)
	}
	close(jobs)
	go func() { busy.Wait(); fail(context.Canceled) }()
	if <-running.Done(); context.Cause(running) != context.Canceled { //nolint:errorlint // a call's own error may wrap that one
		return context.Cause(running)
	}
	return nil
}

// dispatch starts a phase's jobs as a Poisson stream.
func (p *phase) dispatch(start func(job)) {
	gap := float64(time.Second) * grantsPerJob / float64(p.rate)
	var now time.Duration
	for at := gap * rand.ExpFloat64(); at < float64(p.length); at += gap * rand.ExpFloat64() {
		due := time.Duration(at)
		if now < due {
			if now = time.Since(p.begin); now < due {
				time.Sleep(max(due-now, beat))
				now = time.Since(p.begin)
			}
		}
		start(job{p, due, rand.Float64() < transferShare})
	}
}
