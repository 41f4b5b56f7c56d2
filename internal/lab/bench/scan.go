package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file visits every record, to load the accounts and to add them up.

// inRuns visits all records, as many at a time as a request takes.
func (b *Bench) inRuns(ctx context.Context, what string, visit func(context.Context, Client, []holding, []string) error) error {
	step := b.Workload.recordsThatFit()
	order := b.byShard(step)
	return b.each(ctx, what, len(order), step, func(ctx context.Context, from, to int) error {
		held, names := make([]holding, to-from), make([]string, to-from)
		for i := range held {
			held[i] = b.hold(order[from+i])
			names[i] = held[i].name
		}
		return visit(ctx, b.clients[from/step%len(b.clients)], held, names)
	})
}

// scan locks all records, and adds up their balances as visit leaves them. visit must end the grant.
func (b *Bench) scan(ctx context.Context, what string, exclusive bool, visit func(context.Context, Grant, []holding) error) (int64, error) {
	var money atomic.Int64
	err := b.inRuns(ctx, what, func(ctx context.Context, c Client, held []holding, names []string) error {
		r := Request{Names: names, Exclusive: exclusive}
		g, err := c.Acquire(ctx, r)
		for errors.Is(err, agentlink.ErrFull) && ctx.Err() == nil { // many parts' scans can be more than an agent takes
			time.Sleep(errorPause)
			g, err = c.Acquire(ctx, r)
		}
		if err != nil {
			return err
		}
		for i := range held {
			b.read(g, &held[i])
		}
		err = visit(ctx, g, held)
		for i := range held {
			money.Add(held[i].balance)
		}
		return err
	})
	return money.Load(), err
}

// byShard orders the records in runs of step from one shard. A request over all
// shards would visit each in turn, and log every value in the lowest too.
func (b *Bench) byShard(step int) []int {
	order := make([]int, 0, b.allRecords())
	var runs [cluster.MaxShards][]int
	router, sharded := b.clients[0].(interface{ shardOf(name string) uint16 })
	for index := range b.allRecords() {
		run := &runs[0]
		if sharded {
			run = &runs[router.shardOf(b.hold(index).name)]
		}
		*run = append(*run, index)
		if len(*run) == step {
			order, *run = append(order, *run...), (*run)[:0]
		}
	}
	return append(order, slices.Concat(runs[:]...)...)
}

// each covers 0 to n in parallel steps, and shows progress.
func (b *Bench) each(ctx context.Context, what string, n, step int, do func(ctx context.Context, from, to int) error) error {
	var done atomic.Int64
	defer everySecond(func() { b.progress("%s: %d of %d", what, done.Load(), n) })()
	g, running := errgroup.WithContext(ctx)
	g.SetLimit(parallelism)
	for from := 0; from < n && running.Err() == nil; from += step {
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(running, patience)
			defer cancel()
			to := min(from+step, n)
			defer done.Add(int64(to - from))
			return do(ctx, from, to)
		})
	}
	err := g.Wait()
	if err == nil {
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
