package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/moment"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file takes a cut from the witnesses.

var (
	// Long enough for a failover. After it a cut takes the log's tail without a certificate.
	cutPatience = 5 * time.Second
	// A cut that has begun waits for its witnesses as long as a client's call would.
	outagePatience = session.Patience
)

const (
	// True cites lead back in time, so following them ends within about a round for each shard.
	maxRounds = 200
	// A salvage gives up at most this many batches of a shard to keep transfers whole. Without
	// a bound, one false cite, or one shard's early death, would cost all that the others did since.
	maxRetreat = 10_000
	// Witnesses that answer all but the request for their checkpoint must not keep a cut going for ever.
	maxOutages = 3
)

// ErrNoMajority means that acknowledged writes may lie beyond what can be read.
var ErrNoMajority = errors.New("too few witnesses in good standing answer")

// ErrInDoubt means that the log ends in batches which may have been acknowledged, or may yet be dropped.
var ErrInDoubt = errors.New("no majority is known to have its last batches, so the next leader may keep them or drop them")

// ErrNeedsValues means that outlines cannot check the log, which accuses nobody. The cut must be taken again with whole ledgers.
var ErrNeedsValues = errors.New("a batch cannot be checked without the records' values")

// Recorder keeps all that a cut is made from. Shards call it side by side.
type Recorder interface {
	// Begin starts a shard afresh, with the empty state.
	Begin(shard uint16) error
	Chunk(*wire.SignedChunk) error
	Batch(*wire.Batch) error
	// Content returns a digest of all so far.
	Content() sig.Hash
	// InOutline reports whether the cut's ledgers may be outlines, since its values will be read from the record.
	InOutline() bool
}

type discard struct{}

func (discard) Begin(uint16) error            { return nil }
func (discard) Chunk(*wire.SignedChunk) error { return nil }
func (discard) Batch(*wire.Batch) error       { return nil }
func (discard) Content() sig.Hash             { return sig.Hash{} }
func (discard) InOutline() bool               { return false }

// TakeCut returns the shards as they stood at one moment during the call. It takes no lock,
// and needs no coordinator. With salvage, a shard with no majority gives what its remaining witnesses have.
func TakeCut(ctx context.Context, member *cluster.Member, salvage bool) (*Cut, error) {
	for {
		if cut, err := RecordCut(ctx, member, salvage, discard{}); !errors.Is(err, ErrChanged) {
			return cut, err
		}
		member = member.Newest()
	}
}

// RecordCut is TakeCut for a backup, which must start again after ErrChanged.
func RecordCut(ctx context.Context, member *cluster.Member, salvage bool, recorder Recorder) (*Cut, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	t := &taking{member: member, file: member.File, recorder: recorder, cancel: cancel}
	for n := range uint16(len(t.file.Shards)) {
		s := &shard{taking: t, n: n, asked: Connect(member, n), read: Connect(member, n), lookout: lookout{salvage: salvage}}
		t.shards, t.cut.Ledgers, t.cut.Vouchers = append(t.shards, s), append(t.cut.Ledgers, ledger.New(t.file, n)), append(t.cut.Vouchers, nil)
		defer s.close()
	}
	defer cancel(nil)
	if err := t.take(ctx); err != nil {
		return nil, err
	}
	cut, err := NewCut(t.file, t.cut.Ledgers, t.cut.Vouchers, t.cut.Denials...)
	if err != nil {
		return nil, err
	}
	for _, s := range t.shards {
		if s.forged != nil {
			cut.Forged = append(cut.Forged, s.forged)
		}
	}
	return cut, nil
}

type taking struct {
	member   *cluster.Member
	file     *cluster.File
	recorder Recorder
	cancel   context.CancelCauseFunc
	shards   []*shard
	cut      Cut
	horizons horizons // by the last vouchers
}

func (t *taking) take(ctx context.Context) error {
	// A cluster that is down is reported before the download.
	if err := t.vouch(ctx); err != nil {
		return err
	}
	if err := t.each(ctx, (*shard).load); err != nil {
		return err
	}
	// Only now, or a slow download would leave one shard's checkpoint far beyond another's horizon.
	if err := t.vouch(ctx); err != nil {
		return err
	}
	if err := t.catchUp(ctx); err != nil {
		return err
	}
	for round := 0; ; round++ {
		if err := t.vouch(ctx); err != nil {
			return err
		}
		needs, _ := t.cut.lacks(t.horizons)
		if err := t.deny(ctx, needs); err != nil { // or a false cite would take one shard past the moment
			return err
		}
		needs, _ = t.cut.lacks(t.horizons)
		switch needs = append(needs, t.short()...); {
		case len(needs) == 0:
			return cmp.Or(t.undropped(), t.lasting())
		case round >= maxRounds:
			return fmt.Errorf("the witnesses of shard %d keep moving on from what has been read; try again", needs[0].Shard)
		}
		goals := make([]uint64, len(t.shards))
		if !t.horizons.salvaged() && slices.Contains(t.horizons.current, false) { // the moment has grown too old
			var err error
			if goals, err = t.present(ctx); err != nil {
				return err
			}
		}
		for _, need := range needs {
			goals[need.Shard] = max(goals[need.Shard], need.Index)
		}
		if err := t.reachAll(ctx, goals); err != nil {
			return err
		}
	}
}

func (t *taking) reachAll(ctx context.Context, goals []uint64) error {
	return t.each(ctx, func(s *shard, ctx context.Context) error { return s.reach(ctx, goals[s.n]) })
}

// present returns where the shards' logs end at one moment. The horizons are no such thing, since each was asked for by itself.
func (t *taking) present(ctx context.Context) ([]uint64, error) {
	for began := time.Now(); ; time.Sleep(pollEvery) {
		ends, err := moment.Now(ctx, t.member)
		if err == nil || time.Since(began) > outagePatience {
			return ends, err
		}
		if err := t.vouch(ctx); err != nil { // which waits out an outage, and notices a change of members
			return nil, err
		}
	}
}

// short returns the batches without which the last vouchers would pass the cut off as complete.
func (t *taking) short() (needs []ledger.Need) {
	if t.horizons.salvaged() {
		return nil
	}
	for _, s := range t.shards {
		if least := s.lookout.least(); s.ledger().Tip().Index < least {
			needs = append(needs, ledger.Need{Shard: s.n, Index: least})
		}
	}
	return needs
}

// undropped refuses a tail that only witnesses out of good standing still have, though a majority is back.
func (t *taking) undropped() error {
	for n, vouchers := range t.cut.Vouchers {
		if horizon, sure := vouchers.horizon(t.file); sure && !horizon.Has && !slices.ContainsFunc(vouchers, func(v wire.Voucher) bool { return v.Good && v.Has }) {
			return fmt.Errorf("no witness of shard %d in good standing has batch %d, which was read; try again", n, vouchers[0].End.Index)
		}
	}
	return nil
}

// lasting refuses a tail that only a minority is known to have. A salvage takes it, on the word of that minority alone.
func (t *taking) lasting() error {
	for n, s := range t.shards {
		switch vouchers := t.cut.Vouchers[n]; {
		case !s.uncertified || !t.horizons.sure[n] || vouchers.Bind(t.file):
		case s.lookout.salvage:
			t.cut.Vouchers[n] = slices.DeleteFunc(vouchers, func(v wire.Voucher) bool { return !v.Has })
		default:
			return fmt.Errorf("shard %d has no leader, and %w", n, ErrInDoubt)
		}
	}
	return nil
}

// each ends ctx with the first error. A replay outlasts the call, so it cannot have a context of the call's own.
func (t *taking) each(ctx context.Context, f func(*shard, context.Context) error) error {
	var group errgroup.Group
	for _, s := range t.shards {
		group.Go(func() error {
			err := f(s, ctx)
			if err != nil {
				t.cancel(err)
			}
			return err
		})
	}
	if group.Wait() != nil {
		return context.Cause(ctx)
	}
	return nil
}

// vouch has the witnesses vouch for all that has been replayed, which also gives new horizons.
func (t *taking) vouch(ctx context.Context) error {
	for _, s := range t.shards {
		if err := s.record(); err != nil {
			return err
		}
	}
	content := t.recorder.Content()
	if err := t.each(ctx, func(s *shard, ctx context.Context) (err error) {
		t.cut.Vouchers[s.n], err = s.lookout.vouchers(ctx, s.asked, wire.FetchVoucher{End: s.ledger().Tip(), Content: content})
		return err
	}); err != nil {
		return err
	}
	t.cut.Denials = nil // which named the earlier content
	t.horizons = t.cut.horizons(t.file)
	return nil
}

// catchUp replays to the present or, in a salvage, as near to the horizons as leaves each transfer whole.
func (t *taking) catchUp(ctx context.Context) error {
	if len(t.shards) == 1 {
		return t.reachAll(ctx, t.horizons.index)
	}
	if !t.horizons.salvaged() {
		ends, err := t.present(ctx)
		if err == nil {
			return t.reachAll(ctx, ends)
		} else if !t.horizons.salvaged() { // or else a majority has gone meanwhile
			return err
		}
	}
	err := t.each(ctx, func(s *shard, ctx context.Context) error {
		end := t.horizons.index[s.n]
		return s.reach(ctx, end-min(end, maxRetreat))
	})
	if err != nil {
		return err
	}
	return t.inStep(ctx)
}

// inStep keeps a batch only once all that it cites is kept. So a shard stops before it
// cites a lost batch, and the others before they cite what that shard has left out.
func (t *taking) inStep(ctx context.Context) error {
	kept, earlier := make([]uint64, len(t.shards)), map[ledger.Need]bool{}
	for n, l := range t.cut.Ledgers {
		kept[n] = l.Tip().Index
		for need := range l.Cited {
			earlier[need] = true
		}
	}
	waits := func(l *ledger.Ledger) bool {
		for need := range l.Cited {
			last, lacks := t.horizons.index[need.Shard], need.Index > kept[need.Shard]
			if !t.horizons.sure[need.Shard] {
				last, lacks = last+maxRetreat, lacks || t.cut.Ledgers[need.Shard].Contradicts(need)
			}
			if lacks && need.Index <= last && !earlier[need] {
				return true
			}
		}
		return false
	}
	for moved := true; moved; {
		moved = false
		for n, s := range t.shards {
			for l := s.ledger(); !waits(l); {
				moved, kept[n] = moved || l.Tip().Index > kept[n], l.Tip().Index
				if err := s.reach(ctx, min(kept[n]+1, t.horizons.index[n])); err != nil {
					return err
				}
				if l.Tip().Index == kept[n] {
					break
				}
			}
		}
	}
	for n, s := range t.shards {
		if s.ledger().Tip().Index > kept[n] {
			s.undo()
		}
	}
	return nil
}
