package inspect

import (
	"context"
	"fmt"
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
			switch down = status.verdict(); {
			case down == nil || answered():
				return
			case status.inWave():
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
	if left := time.Until(end); left > recheck || left < recheck/2 || first.mostAreUp() || first.inWave() || new(ShardStatus(ctx, member.In(uint16(shard)), shard)).mostAreUp() {
		return nil
	}
	return first.verdict()
}

// verdict is Err, but does not take silence for proof that the shard serves nobody.
func (s *Shard) verdict() error {
	if !s.Serving && !s.Refused() && !s.mostAreUp() && s.mostMayBeUp() {
		return silentError{s}
	}
	return s.Err()
}

type silentError struct{ shard *Shard }

func (silentError) Unwrap() error { return ErrNotServing }

func (e silentError) Error() string {
	return fmt.Sprintf("shard %d does not answer in time. Its machines or this one may be overloaded, or else: %s", e.shard.Number, e.shard.Problem)
}

// inWave reports whether a wave of clients may be all that ails the shard. A witness that is starved of cores cannot even turn them away.
func (s *Shard) inWave() bool {
	return s.mostMayBeUp() && s.count(func(w *Seat) bool { return w.busy }) > 0
}

func (s *Shard) mostMayBeUp() bool {
	return s.count(func(w *Seat) bool { return w.reachable() || w.busy || w.silent }) >= s.Quorum
}

func (s *Shard) mostAreUp() bool {
	return s.count(func(w *Seat) bool { return w.reachable() || w.busy }) >= s.Quorum
}
