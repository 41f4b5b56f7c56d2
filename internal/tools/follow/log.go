package follow

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Reasons why a Log has no next stretch.
var (
	ErrStalled = errors.New("no further batch is certified; there may be no leader or no majority of witnesses")
	ErrGone    = errors.New("the witnesses no longer keep that part of the log")
	errEnd     = errors.New("the log ends here")
)

const pollEvery = 50 * time.Millisecond

// Log is the Source that reads from the witnesses. A witness also stores
// batches that may yet be undone, so each is held back until a later one brings
// a certificate that covers it.
type Log struct {
	// Patience is how long Next waits for a certificate, once it has read all that there is. Zero means for ever.
	Patience time.Duration
	// Timed adds the witnesses' signed times to each stretch.
	Timed bool

	// With a lookout, a log that has stalled gives its tail, and then errEnd.
	lookout *lookout

	w       *Witnesses
	source  int
	tip     wire.Position // the last batch handed out
	held    []*replica.Batch
	settles *wire.Settlement // the newest certificate of a held batch
	drained bool             // the last reply reached the end of the log
	untimed bool             // no majority gave its times for the last stretch
	larger  uint8            // as in a Fetch
	spell   spell
	behind  bool // the last batches came from witnesses that have left
	// newSet says that a witness has batches of a set that is yet to be learned.
	newSet bool
	trial  time.Duration // if the source was just chosen for its pace, how long its first reply may take
}

// After returns the log that follows a certified batch. It takes over w's links.
func (w *Witnesses) After(tip wire.Position) *Log { return &Log{w: w, tip: tip} }

// Next implements Source.
func (l *Log) Next(ctx context.Context) (*Stretch, error) {
	var failure error
	gone, foreign, tried := map[int]bool{}, map[int]bool{}, 0
	// A log has stalled only if every witness has had its turn, however long a silent one took.
	start, turns, tails := time.Now(), 0, 0
	quiet, askedFormer := start, false
	l.behind = l.behind && l.fetchFormer(ctx, false)
	for l.settles == nil {
		if l.drained {
			select {
			case <-time.After(pollEvery):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if l.Patience != 0 && time.Since(start) > l.Patience && turns >= len(l.w.links) {
			if l.lookout == nil {
				return nil, errors.Join(fmt.Errorf("shard %d after batch %d: %w", l.w.shard, l.tip.Index, ErrStalled), failure)
			}
			if s, err := l.tail(ctx); !errors.Is(err, errUnread) || tails == len(l.w.links) {
				return s, err
			}
			start, tails = time.Now(), tails+1
			continue
		}
		held := len(l.held)
		trial := l.trial != 0
		got, err := l.fetch(ctx)
		if got > 0 {
			quiet = time.Now()
		}
		// Witnesses that have been replaced may say so, or be gone, or only have no more batches.
		if l.newSet || errors.Is(err, ask.ErrNotServing) || time.Since(quiet) > askTimeout/3 {
			changed := l.w.CatchUp(ctx)
			if l.newSet, quiet = false, time.Now(); changed && l.lookout != nil {
				return nil, ErrChanged
			} else if changed {
				clear(gone)
				clear(foreign)
				l.source, start = 0, time.Now()
				continue
			}
		}
		switch {
		case refused(err) && !trial:
			return nil, err
		case errors.Is(err, ErrGone):
			gone[l.source] = true
		case shell.TurnsAway(err) && !errors.Is(err, cluster.ErrForeign):
			if foreign[l.source] = true; len(foreign) >= l.w.quorum() {
				return nil, fmt.Errorf("the witnesses no longer admit this profile: %w", err)
			}
		case errors.Is(err, cluster.ErrForeign):
			foreign[l.source] = true
			if len(foreign) >= l.w.quorum() {
				return nil, fmt.Errorf("the witnesses belong to another cluster now, as after a restore: %w", err)
			}
		case err != nil:
			failure = err
		}
		if !l.drained {
			start, turns = time.Now(), 0
		}
		// After held batches are dropped, this witness is the one that has their rivals.
		if got > 0 || len(l.held) < held {
			clear(gone)
			tried = 0
			continue
		}
		l.source, turns = (l.source+1)%len(l.w.links), turns+1
		// One witness that has just refilled must not cause a gap while those that have the log are away.
		tried++
		if len(gone) < l.w.quorum() || tried < 2*len(l.w.links) {
			continue
		}
		if l.behind = !askedFormer && l.fetchFormer(ctx, true); l.behind {
			clear(gone)
			askedFormer, tried, start = true, 0, time.Now()
		} else if ctx.Err() == nil {
			return nil, fmt.Errorf("shard %d after batch %d: %w", l.w.shard, l.tip.Index, ErrGone)
		}
	}
	l.choose(time.Now())
	return l.settled(ctx)
}

// settled hands out the batches that have a certificate.
func (l *Log) settled(ctx context.Context) (*Stretch, error) {
	n := l.settles.Position.Index - l.tip.Index
	s := &Stretch{Batches: l.held[:n:n], Settlement: *l.settles, learned: l.w.member.File.Newest()}
	l.tip, l.held, l.settles = l.settles.Position, l.held[n:], nil
	if l.Timed {
		l.time(ctx, s)
	}
	return s, context.Cause(ctx)
}

// time adds the witnesses' times. Without them the stretch is still good, but an archive would lack them for ever.
// So a reader that is in no hurry waits for a majority, once in each outage: the log cannot grow meanwhile.
func (l *Log) time(ctx context.Context, s *Stretch) {
	_, hurried := ctx.Deadline()
	hurried = hurried || l.Patience != 0 || l.untimed
	for start := time.Now(); ; {
		times, answers := l.w.times(ctx, s)
		if len(times) >= len(s.Times) {
			s.Times = times
		}
		if l.untimed = answers < l.w.quorum(); !l.untimed || hurried || time.Since(start) > cutPatience {
			return
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return
		}
	}
}

// fetch returns how many batches it has added to those held.
func (l *Log) fetch(ctx context.Context) (int, error) {
	run, trial := l.spell, l.trial
	l.drained, l.spell, l.trial = true, spell{}, 0
	if trial != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, trial)
		defer cancel()
	}
	if l.w.links[l.source].resting() {
		return 0, nil
	}
	from := l.last().Index + 1
	asked, larger := time.Now(), l.larger
	l.larger = 0
	reply, err := askNth[*wire.Fetched](ctx, l.w, l.source, &wire.Fetch{From: from, Larger: larger})
	took := time.Since(asked)
	if err != nil {
		l.w.links[l.source].pace = spell{took: took}.pace(time.Now())
		l.w.links[l.source].retry = time.Now().Add(askTimeout)
		return 0, err
	}
	if from < reply.First {
		return 0, ErrGone
	}
	if got, err := l.hold(ctx, reply.Batches); err != nil || got < len(reply.Batches) {
		return got, err
	}
	size := 0
	for _, logged := range reply.Batches {
		size += len(logged)
	}
	l.drained = size < 128<<10 // or a busy shard would be asked all the time, for a few batches
	if !l.drained {
		l.spell = spell{run.bytes + size, run.took + took}
	}
	// Each reply costs round trips, which only large ones make up for at a distance. A thin link gains nothing by them.
	if !l.drained && time.Since(asked) < askTimeout/3 {
		l.larger = wire.MaxLarger
	}
	return len(reply.Batches), nil
}

// hold returns how many of the batches it has added to those held.
func (l *Log) hold(ctx context.Context, batches [][]byte) (int, error) {
	file := l.w.member.File
	for i, logged := range batches {
		b, err := replica.Parse(file, logged)
		if err != nil {
			return 0, err
		}
		if b.Header.Prev != l.last().Hash {
			// What is held, or what this witness has, was never certified.
			if l.settles == nil {
				l.held = nil
			}
			return 0, nil
		}
		if l.newSet = l.w.ahead(b.Header.Epoch); l.newSet {
			return i, nil
		}
		if err := l.w.learnOrigins(ctx, b.Parsed); err != nil {
			return i, err
		}
		l.held = append(l.held, b)
		if s := b.Parsed.Settles; s != nil && l.holds(s.Position) && verify.Certificate(file, l.w.shard, s.Position, &s.Certificate) == nil {
			l.settles = s
		}
	}
	return len(batches), nil
}

// refused reports whether a witness turns this key away, which no waiting will change.
func refused(err error) bool {
	_, is := errors.AsType[ask.Refusal](err)
	return is
}

func (l *Log) last() wire.Position {
	if n := len(l.held); n > 0 {
		return l.held[n-1].Position
	}
	return l.tip
}

func (l *Log) holds(p wire.Position) bool {
	return p.Index > l.tip.Index && p.Index <= l.last().Index && l.held[p.Index-l.tip.Index-1].Position == p
}
