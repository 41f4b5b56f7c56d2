package load

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
)

// WatchFromEachClient has each client keep reading one record. A dead agent's shared locks on that keep nobody waiting.
func (l *Load) WatchFromEachClient() (record uint32) {
	record = uint32(firstCold + l.config.Records)
	l.employ(len(l.clients), 50*float64(len(l.clients)), func(w *worker) int { return w.do(plan{locks: shared(record)}) })
	return record
}

// ClientsOf returns the clients that use an agent. They have its session in the shard of the record that they watch.
func (l *Load) ClientsOf(ctx context.Context, agent string, watched uint32) (clients []int, _ error) {
	probe, err := lockledger.Open(ctx, l.config.Profile, lockledger.WithAgents(agent))
	if err != nil {
		return nil, err
	}
	defer probe.Close()
	name := recordName(l.config.Prefix, watched)
	if _, err := probe.Get(ctx, name); err != nil {
		return nil, err
	}
	for n, c := range l.clients {
		if c.ShardOf(name).Session() == probe.ShardOf(name).Session() {
			clients = append(clients, n)
		}
	}
	return clients, nil
}

// Orphan has one client hold a record while harm runs, and commit once it is told of its loss. It returns when another has had the record.
func (l *Load) Orphan(ctx context.Context, holding, waiting int, harm func()) error {
	held, err := l.contest(ctx, holding, waiting, math.MaxInt64, harm)
	if held.End == history.Committed {
		return errors.New("a holder has committed after it was told of its loss")
	}
	return err
}

// Spare is Orphan for an orderly stop, which must let the holder finish its job and commit.
func (l *Load) Spare(ctx context.Context, holding, waiting int, stop func()) error {
	const job = 3 * time.Second
	held, err := l.contest(ctx, holding, waiting, job, stop)
	if err == nil && held.End != history.Committed {
		return errors.New("an agent that was asked to stop has not let its holder commit")
	}
	return err
}

// contest has a holder commit after so long, or once it is told of its loss, while another client waits for its record.
func (l *Load) contest(ctx context.Context, holding, waiting int, job time.Duration, harm func()) (*history.Job, error) {
	p := plan{locks: exclusive(queueRecord), commit: true}
	holder, waiter := l.newWorker(), l.newWorker()
	holder.client, waiter.client = holding, waiting
	hand := holder.newHand()
	held := holder.begin(ctx, hand, int32(holding), p)
	if held.Answer != history.Granted {
		return held, holder.err
	}
	var both sync.WaitGroup
	both.Go(func() {
		for began := time.Now(); holder.stillHolds(hand, held) && ctx.Err() == nil && time.Since(began) < job; {
			time.Sleep(poll)
		}
		holder.end(ctx, hand, held, true)
	})
	both.Go(func() { waiter.run(ctx, waiter.newHand(), int32(waiting), p) })
	harm()
	both.Wait()
	return held, waiter.err
}
