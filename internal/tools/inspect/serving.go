package inspect

import (
	"context"
	"time"

	"github.com/lockledger/lockledger/internal/host/ask"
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
// found down twice running. Once it is found up, or has answered the caller, the
// checks stop, so a long queue of commands costs the witnesses nothing.
func WhileServing(ctx context.Context, member *cluster.Member, shard int, answered func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		if down := silence(ctx, member, shard, answered); down != nil && !answered() {
			cancel(down)
		}
	}()
	go func() {
		var down error
		for found, pause := 0, suspectAfter; found < 2; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(pause):
			}
			if answered() {
				return
			}
			status := ShardStatus(ctx, member.In(uint16(shard)), shard)
			if status.Err() != nil && found == 0 {
				go ask.CatchUpIn(ctx, member, uint16(shard)) // in time for the second look
			}
			switch down = status.Err(); {
			case down == nil || answered():
				return
			case status.mostAreUp() && status.count(func(w *Seat) bool { return w.busy }) > 0:
				found, pause = 0, 2*pause // it may well serve, and each check adds to the wave
			default:
				found, pause = found+1, suspectAfter
			}
		}
		cancel(down)
	}()
	return ctx, func() { cancel(nil) }
}

// silence returns why the shard is down, if most of its witnesses say nothing until giveUpAfter.
func silence(ctx context.Context, member *cluster.Member, shard int, answered func() bool) error {
	end := time.Now().Add(giveUpAfter)
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(giveUpAfter - recheck - answerTimeout):
	}
	if answered() {
		return nil
	}
	first := ShardStatus(ctx, member.In(uint16(shard)), shard)
	if left := time.Until(end); left > recheck || left < recheck/2 || first.mostAreUp() || new(ShardStatus(ctx, member.In(uint16(shard)), shard)).mostAreUp() {
		return nil
	}
	return first.Err()
}

func (s *Shard) mostAreUp() bool {
	return s.count(func(w *Seat) bool { return w.reachable() || w.busy }) >= s.Quorum
}
