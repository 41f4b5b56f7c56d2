// Package follow rebuilds a shard outside the cluster, from the witnesses' log
// or an archive of it. It takes only certified batches, and checks each again.
package follow

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// A witness that is silent for this long has failed.
	askTimeout = 3 * time.Second
	// Once a majority has given good answers, the others get this much longer.
	grace = 250 * time.Millisecond
)

// Witnesses is one caller's links to the witnesses of a shard.
type Witnesses struct {
	member *cluster.Member
	shard  uint16
	links  []link
	former []*former
}

type link struct {
	*ask.Link
	// A witness that has failed is left out until then, if the others can do without it.
	retry time.Time
	pace  pace
	// stated is when the last statement of service that it has given was begun.
	stated int64
}

// resting is false for a witness that was only slow to dial.
func (l *link) resting() bool { return time.Now().Before(l.retry) && !l.Dialled() }

// Connect dials nothing until it is needed.
func Connect(member *cluster.Member, shard uint16) *Witnesses {
	w := &Witnesses{shard: shard}
	w.link(member.In(shard))
	return w
}

// Close hangs up.
func (w *Witnesses) Close() {
	for n := range w.links {
		w.links[n].Close()
	}
	for _, f := range w.former {
		f.Close()
	}
}

func (w *Witnesses) name(n int) string { return w.member.File.Shards[w.shard].Witnesses[n].Name }

func (w *Witnesses) quorum() int { return w.member.File.Shards[w.shard].Quorum() }

// askNth sends the nth witness one request and returns its reply.
func askNth[Reply wire.Message](ctx context.Context, w *Witnesses, n int, request wire.Message) (reply Reply, err error) {
	if reply, err = ask.For[Reply](ctx, w.links[n].Link, request); err != nil {
		err = unanswered{fmt.Errorf("%s: %w", w.name(n), err)}
	}
	return reply, err
}

// unanswered is a witness's failure, and not the caller's own.
type unanswered struct{ error }

func (u unanswered) Unwrap() error { return u.error }

// poll calls f for every witness at once. It stops waiting for the rest only when a
// majority has given answers that are good. It fails only if none answers.
func poll[T any](ctx context.Context, w *Witnesses, good func(T) bool, f func(ctx context.Context, n int) (T, error)) ([]T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		value T
		err   error
	}
	outcomes, waiting := make(chan outcome), 0
	start := func(n int) {
		waiting++
		go func() {
			value, err := f(ctx, n)
			if w.links[n].retry = (time.Time{}); err != nil {
				w.links[n].retry = time.Now().Add(askTimeout)
			}
			outcomes <- outcome{value, err}
		}()
	}
	var resting []int
	for n := range w.links {
		if w.links[n].resting() {
			resting = append(resting, n)
		} else {
			start(n)
		}
	}
	var values []T
	var failure error
	for counted := 0; ; waiting-- {
		if counted+waiting < w.quorum() {
			for _, n := range resting {
				start(n)
			}
			resting = nil
		}
		if waiting == 0 {
			break
		}
		o := <-outcomes
		if o.err != nil {
			// A witness that turns the caller away explains more than one that is down.
			if refused(o.err) || !refused(failure) && !shell.TurnsAway(failure) {
				failure = o.err
			}
			continue
		}
		if values = append(values, o.value); good(o.value) {
			if counted++; counted == w.quorum() {
				time.AfterFunc(grace, cancel)
			}
		}
	}
	if len(values) == 0 && refused(failure) {
		return nil, failure
	} else if len(values) == 0 {
		return nil, fmt.Errorf("no witness of shard %d answers: %w", w.shard, failure)
	}
	return values, nil
}

func always[T any](T) bool { return true }

// holding is what one witness has on its disk.
type holding struct {
	witness                 int
	first, last, checkpoint uint64
	doubtful                bool // its disk may be old
}

func (w *Witnesses) survey(ctx context.Context) ([]holding, error) { return w.surveyFor(ctx, "") }

// surveyFor leaves out of each holding the newest batches, if its witness says that they have nothing for a name.
func (w *Witnesses) surveyFor(ctx context.Context, name string) ([]holding, error) {
	return poll(ctx, w, func(h holding) bool { return !h.doubtful }, func(ctx context.Context, n int) (holding, error) {
		response, err := askNth[*wire.Response](ctx, w, n, &wire.Query{Topic: "status", Argument: []byte(name)})
		if err != nil {
			return holding{}, err
		}
		var status struct {
			Batch          uint64
			Standing       string
			UnchangedSince *uint64 `json:"unchanged_since"`
		}
		if err := json.Unmarshal(response.JSON, &status); err != nil {
			return holding{}, err
		}
		if status.UnchangedSince != nil {
			status.Batch = min(status.Batch, *status.UnchangedSince)
		}
		bounds, err := askNth[*wire.Fetched](ctx, w, n, &wire.Fetch{})
		if err != nil {
			return holding{}, err
		}
		return holding{n, bounds.First, status.Batch, bounds.Checkpoint, status.Standing != wire.Good.String()}, nil
	})
}

// Horizon returns the highest batch that a witness has. If a majority in good
// standing has answered, it is sure: no acknowledged write lies beyond it.
func (w *Witnesses) Horizon(ctx context.Context) (index uint64, sure bool, err error) {
	return w.HorizonOf(ctx, "")
}

// HorizonOf is Horizon for the writes and pins of one record or id, or of all if the name is empty.
// While no coordinator leads, the last batches stay unsettled, so a reader can get to this one and not to Horizon.
func (w *Witnesses) HorizonOf(ctx context.Context, name string) (index uint64, sure bool, err error) {
	holdings, err := w.surveyFor(ctx, name)
	for w.CatchUp(ctx) { // a set that has handed over cannot say where the log ends
		holdings, err = w.surveyFor(ctx, name)
	}
	good := 0
	for _, h := range holdings {
		index = max(index, h.last)
		if !h.doubtful {
			good++
		}
	}
	return index, good >= w.quorum(), err
}

// Hand gives the witnesses a piece of evidence. It fails unless one has saved it, and so will spread it.
func (w *Witnesses) Hand(ctx context.Context, piece []byte) error {
	_, err := poll(ctx, w, always, func(ctx context.Context, n int) (*wire.Custody, error) {
		return askNth[*wire.Custody](ctx, w, n, &wire.Evidence{Piece: piece})
	})
	return err
}

// times returns the witnesses' signed statements on when they handled a stretch, and how many have answered.
// One that is down or behind gives none, or covers only its start.
func (w *Witnesses) times(ctx context.Context, s *Stretch) ([]wire.Times, int) {
	answers, _ := poll(ctx, w, always, func(ctx context.Context, n int) ([]wire.Times, error) {
		return s.gatherTimes(func(m *wire.FetchTimes) (*wire.Times, error) { return askNth[*wire.Times](ctx, w, n, m) })
	})
	return append(slices.Concat(answers...), w.formerTimes(ctx, s)...), len(answers)
}

// gatherTimes returns one witness's times, or with an error those that it gave before that.
func (s *Stretch) gatherTimes(fetch func(*wire.FetchTimes) (*wire.Times, error)) (all []wire.Times, _ error) {
	for from, last := s.Batches[0].Position.Index, s.Settlement.Position.Index; from <= last; {
		t, err := fetch(&wire.FetchTimes{From: from, To: last})
		if err != nil {
			return all, err
		}
		if len(t.Batches) == 0 || !s.covers(t) {
			from = s.nextSet(from) // it may have joined there
			continue
		}
		all, from = append(all, *t), t.Last.Index+1
	}
	return all, nil
}
