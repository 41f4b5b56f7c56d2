package follow

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file reads from witnesses that have left the shard.

type former struct {
	*ask.Link
	// stopped is set once it has failed to answer. Most never will again, so it is asked only before a gap is accepted.
	stopped bool
}

func askFormer[Reply wire.Message](ctx context.Context, f *former, request wire.Message) (Reply, error) {
	reply, err := ask.For[Reply](ctx, f.Link, request)
	f.stopped = err != nil && !errors.Is(err, ask.ErrNotServing)
	return reply, err
}

// fetchFormer reads on from witnesses that have left, until it has a certificate. It reports whether it holds more batches.
func (l *Log) fetchFormer(ctx context.Context, evenStopped bool) bool {
	held := len(l.held)
	for _, f := range l.w.former {
		for more := evenStopped || !f.stopped; more && l.settles == nil; {
			reply, err := askFormer[*wire.Fetched](ctx, f, &wire.Fetch{From: l.last().Index + 1, Larger: wire.MaxLarger})
			if more = err == nil; more {
				got, err := l.hold(ctx, reply.Batches)
				more = got > 0 && err == nil
			}
		}
	}
	return len(l.held) > held
}

// formerTimes is times for the witnesses that have left since the stretch began.
func (w *Witnesses) formerTimes(ctx context.Context, s *Stretch) []wire.Times {
	var asking sync.WaitGroup
	answers := make([][]wire.Times, len(w.former))
	for i, f := range w.former {
		if !f.stopped && f.Set() >= s.Batches[0].Header.Epoch.Set() {
			asking.Go(func() {
				answers[i], _ = s.gatherTimes(func(m *wire.FetchTimes) (*wire.Times, error) { return askFormer[*wire.Times](ctx, f, m) })
			})
		}
	}
	asking.Wait()
	return slices.Concat(answers...)
}
