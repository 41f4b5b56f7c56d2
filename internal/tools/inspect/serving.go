package inspect

import (
	"context"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

const (
	// A call that has taken this long is a reason to ask whether its shard is up.
	suspectAfter = 1500 * time.Millisecond
	giveUpAfter  = 2 * suspectAfter
	// Silence takes answerTimeout to show. This is left for a second check, in case it was the caller that stood still.
	recheck = 500 * time.Millisecond
)

// WhileServing returns a context that ends, with the reason, if the shard is
// found down twice running. Once it is found up the checks stop, so a long
// queue of commands costs the witnesses nothing.
func WhileServing(ctx context.Context, member *cluster.Member, shard int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		if down := silence(ctx, member, shard); down != nil {
			cancel(down)
		}
	}()
	go func() {
		var down error
		for range 2 {
			select {
			case <-ctx.Done():
				return
			case <-time.After(suspectAfter):
			}
			status := ShardStatus(ctx, member, shard)
			down = status.Err()
			if down == nil {
				return
			}
		}
		cancel(down)
	}()
	return ctx, func() { cancel(nil) }
}

// silence returns why the shard is down, if most of its witnesses say nothing until giveUpAfter.
func silence(ctx context.Context, member *cluster.Member, shard int) error {
	end := time.Now().Add(giveUpAfter)
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(giveUpAfter - recheck - answerTimeout):
	}
	unheard := func(s *Shard) bool { return s.count((*Seat).reachable) < s.Quorum }
	first := ShardStatus(ctx, member, shard)
	if left := time.Until(end); left > recheck || left < recheck/2 || !unheard(&first) || !unheard(new(ShardStatus(ctx, member, shard))) {
		return nil
	}
	return first.Err()
}
