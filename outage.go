package lockledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a call from holding one shard's records while another is down. One that begins then waits
// for its shards with nothing held. One that waits without limit gives up a try that it had begun before.

const checkShardsEvery = time.Second

// unlessBlocked is a wait for a grant, which for such a call ends with ErrUnavailable once it is blocked.
func (g *Grant) unlessBlocked(ctx context.Context, wait func(context.Context) error) error {
	if g.span == nil || patient.Of(ctx) == nil {
		return wait(ctx)
	}
	try, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer g.whenBlocked(giveUp)()
	err := wait(try)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		return ErrUnavailable
	}
	return err
}

// whenBlocked calls f once the request is blocked, unless stop is called first.
func (g *Grant) whenBlocked(f func()) (stop func()) {
	stopped := make(chan struct{})
	go func(c *Client, claims []wire.Claim) {
		// Twice running, since after an outage of all shards one is back first.
		for seen, check := 0, time.Tick(checkShardsEvery); seen < 2; {
			select {
			case <-stopped:
				return
			case <-check:
			}
			if seen++; !c.blocked(claims) {
				seen = 0
			}
		}
		f()
	}(g.client, g.claims())
	return func() { close(stopped) }
}

// shardsOf lists the claims' shards in order, each once.
func (c *Client) shardsOf(claims []wire.Claim) []uint16 {
	shards := make([]uint16, len(claims))
	for i, claim := range claims {
		shards[i] = c.member.File.ShardOf(claim.Name)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// blocked reports whether the first of a request's shards answers, and a later one has long been out of reach.
func (c *Client) blocked(claims []wire.Claim) bool {
	shards := c.shardsOf(claims)
	return !c.shard(shards[0]).session.Stalled() && slices.ContainsFunc(shards[1:], func(n uint16) bool {
		s, down := c.shard(n), make(chan bool, 1)
		return s.session.Stalled() && s.loop.Do(func() { down <- s.session.OutOfReach() }) && <-down
	})
}

// awaitShards is probeShards for a request that is yet to be sent. Its ids have no tickets, and may lapse in a shard that is up.
func (g *Grant) awaitShards(ctx context.Context, looks *looks) error {
	probing, cancel := context.WithCancel(ctx)
	defer cancel()
	if runBy := g.request.RunBy; runBy != 0 {
		defer time.AfterFunc(runBy-shell.Now(), cancel).Stop()
	}
	var down error
	probed := make(chan struct{})
	go func(c *Client, verb wire.Verb, claims []wire.Claim) {
		defer close(probed)
		if verb == wire.Try {
			down = c.tryBeforeOutage(probing, claims)
		}
		if down == nil {
			down = c.probeShards(probing, claims)
		}
	}(g.client, g.request.Op.Verb, g.claims())
	if looks != nil {
		if _, err := looks.until(ctx, probed); err != nil {
			return err
		}
	}
	if <-probed; looks != nil && (errors.Is(down, ErrBusy) || errors.Is(down, ErrFrozen)) {
		g.err = down // so that it waits for its looks, like any request that is refused so
		if _, err := looks.until(ctx, probed); err != nil {
			return err
		}
	}
	if probing.Err() != nil && ctx.Err() == nil {
		return session.ErrLate
	}
	return down
}

// tryBeforeOutage gives ErrBusy if a Try would, before it came to a shard that does not answer. It keeps nothing.
func (c *Client) tryBeforeOutage(ctx context.Context, claims []wire.Claim) error {
	file := c.member.File
	down := uint16(len(file.Shards))
	for _, claim := range claims {
		if n := file.ShardOf(claim.Name); c.shard(n).session.Stalled() {
			down = min(down, n)
		}
	}
	before := slices.DeleteFunc(slices.Clone(claims), func(claim wire.Claim) bool { return file.ShardOf(claim.Name) >= down })
	if len(before) == 0 || len(before) == len(claims) {
		return nil
	}
	g := new(Grant)
	g.init(c, wire.Try, before, nil)
	err := g.start(ctx, nil)
	if err == nil {
		err = g.taken(g.await(ctx))
	}
	if err == nil {
		g.drop()
	}
	return err
}

// probeShards returns once the shard of each claim has answered.
func (c *Client) probeShards(ctx context.Context, claims []wire.Claim) error {
	file := c.member.File
	for shard, probe := range file.Probes() {
		if slices.ContainsFunc(claims, func(claim wire.Claim) bool { return file.ShardOf(claim.Name) == shard }) {
			if _, err := c.newBatch(ctx, shard, probe); err != nil {
				return err
			}
		}
	}
	return nil
}
