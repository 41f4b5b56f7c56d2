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
	// One goroutine and one channel can barely start the burst's jobs, and would never catch up after a pause.
	lanes = 4
)

type job struct {
	phase    *phase
	due      time.Duration // after the phase's beginning
	transfer bool
}

// drive starts each job when it falls due, however far behind the workers are. An error or a wrong answer ends it after that phase.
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
	begin := time.Now().Add(time.Second / 2) // the workers start meanwhile
	for _, p := range schedule {
		p.begin, begin = begin, begin.Add(p.length)
	}
	var busy sync.WaitGroup
	var queues [lanes]chan job
	for lane := range queues {
		queues[lane] = make(chan job, workers/lanes)
	}
	for worker := range workers {
		busy.Go(func() {
			for j := range queues[worker%lanes] {
				do(j, worker/lanes)
			}
		})
	}
	start := func(lane int, j job) { queues[lane] <- j }
	if workers == 0 {
		start = func(_ int, j job) { busy.Go(func() { do(j, rand.Int()) }) }
	}
	for _, p := range schedule {
		if time.Sleep(time.Until(p.begin)); running.Err() == nil {
			p.measure(func() {
				var dispatchers sync.WaitGroup
				for lane := range lanes {
					dispatchers.Go(func() { p.dispatch(lane, start) })
				}
				dispatchers.Wait()
			})
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	go func() { busy.Wait(); fail(context.Canceled) }()
	if <-running.Done(); context.Cause(running) != context.Canceled { //nolint:errorlint // a call's own error may wrap that one
		return context.Cause(running)
	}
	return nil
}

// dispatch starts a lane's jobs as a Poisson stream.
func (p *phase) dispatch(lane int, start func(int, job)) {
	gap := float64(time.Second) * grantsPerJob * lanes / float64(p.rate)
	var now time.Duration
	for at := gap * rand.ExpFloat64(); at < float64(p.length); at += gap * rand.ExpFloat64() {
		due := time.Duration(at)
		if now < due {
			if now = time.Since(p.begin); now < due {
				time.Sleep(max(due-now, beat))
				now = time.Since(p.begin)
			}
		}
		start(lane, job{p, due, rand.Float64() < transferShare})
	}
}
