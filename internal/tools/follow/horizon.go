package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Vouchers are from different witnesses of one shard and one set, and are at least one.
type Vouchers []wire.Voucher

func (w *Witnesses) vouchers(ctx context.Context, about wire.FetchVoucher) (Vouchers, error) {
	all, err := poll(ctx, w, func(v wire.Voucher) bool { return v.Good }, func(ctx context.Context, n int) (wire.Voucher, error) {
		v, err := askNth[*wire.Voucher](ctx, w, n, &about)
		if err != nil {
			return wire.Voucher{}, err
		}
		if v.Signature == (sig.Signature{}) {
			return wire.Voucher{}, fmt.Errorf("%s: %w: it has yet to catch up", w.name(n), ask.ErrNotServing)
		}
		return *v, nil
	})
	if err != nil {
		return nil, err
	}
	latest := slices.MaxFunc(all, byTip).Tip.Epoch
	if w.ahead(latest) {
		return nil, fmt.Errorf("shard %d: %w", w.shard, verify.ErrUnknownSet)
	}
	return slices.DeleteFunc(all, func(v wire.Voucher) bool { return v.Tip.Epoch.Set() != latest.Set() }), nil
}

func byTip(a, b wire.Voucher) int { return a.Tip.Rank(b.Tip) }

// set returns the witnesses by whose positions the vouchers go.
func (vs Vouchers) set(file *cluster.File) *cluster.Shard {
	return &file.At(vs[0].Tip.Epoch).Shards[vs[0].Shard]
}

// horizon returns the voucher whose tip is the end of the log. It is sure if a majority is in
// good standing. Every majority's highest tip has every certified batch, so it takes the lowest
// such tip: when all answer, that leaves out what a minority alone has, and a new leader might undo.
// It is also sure if all answer and a majority have their disks, by the rule that opens an epoch. Then it is the highest tip.
func (vs Vouchers) horizon(file *cluster.File) (_ wire.Voucher, sure bool) {
	good := slices.DeleteFunc(slices.Clone(vs), func(v wire.Voucher) bool { return !v.Good })
	if quorum := vs.set(file).Quorum(); len(good) >= quorum {
		slices.SortFunc(good, byTip)
		return good[quorum-1], true
	}
	return slices.MaxFunc(vs, byTip), vs.unanimous(file)
}

// Bind reports whether the next epoch must keep the batch that was asked about. It opens on the highest tip
// of a majority in good standing or, if there is no such majority, of all the witnesses.
func (vs Vouchers) Bind(file *cluster.File) bool {
	shard, without := vs.set(file), 0
	for _, v := range vs {
		if v.Good && !v.Has {
			without++
		}
	}
	return vs.Having() >= shard.Quorum() || vs.unanimous(file) && without < shard.Quorum() && slices.MaxFunc(vs, byTip).Has
}

func (vs Vouchers) unanimous(file *cluster.File) bool {
	shard, kept := vs.set(file), 0
	for i := range vs {
		if vs[i].Kept() {
			kept++
		}
	}
	return len(vs) == len(shard.Witnesses) && kept >= shard.Quorum()
}

// lookout asks for one shard's vouchers, all through a cut. It remembers
// what it has been told, so that a witness that lags never passes for the end of the log.
type lookout struct {
	salvage bool

	mu      sync.Mutex // a replay reads ahead, beside the taker
	seen    bool
	highest wire.Position
	// floor is the lowest sure horizon. Each has every write that was acknowledged before the cut began.
	floor *uint64
}

// vouchers waits out an outage, unless that is there from the start.
func (o *lookout) vouchers(ctx context.Context, w *Witnesses, about wire.FetchVoucher) (Vouchers, error) {
	for began := time.Now(); ; {
		vouchers, err := w.vouchers(ctx, about)
		if err == nil {
			err = o.accept(w.member.File, vouchers)
		}
		if (err != nil || o.salvage) && w.CatchUp(ctx) {
			return nil, ErrChanged
		}
		handingOver := time.Since(began) < handOverPatience && (errors.Is(err, ErrNoMajority) || errors.Is(err, ask.ErrNotServing))
		if err == nil || refused(err) || !o.begun() && !handingOver || time.Since(began) > outagePatience {
			return vouchers, err
		}
		select {
		case <-time.After(grace):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (o *lookout) begun() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.seen
}

func (o *lookout) accept(file *cluster.File, vouchers Vouchers) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	horizon, sure := vouchers.horizon(file)
	switch tip := horizon.Tip; {
	case !sure && !o.salvage:
		return fmt.Errorf("shard %d: %w", horizon.Shard, ErrNoMajority)
	case !sure && tip.Rank(o.highest) < 0:
		return fmt.Errorf("the witnesses that had shard %d up to batch %d no longer answer; try again", horizon.Shard, o.highest.Index)
	case sure && (o.floor == nil || tip.Index < *o.floor):
		o.floor = &tip.Index
	}
	if o.seen = true; horizon.Tip.Rank(o.highest) > 0 {
		o.highest = horizon.Tip
	}
	return nil
}

// least is the batch that a cut has to reach, unless it is a salvage.
func (o *lookout) least() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return *o.floor
}

// errUnread means that a tail could not be read this time.
var errUnread = errors.New("its last batches could not be read")

// tail returns the batches up to the horizon, of a log that has stalled. The log has a batch's
// certificate only in a later batch, so its last acknowledged writes are among these. There are
// none if the log has been handed out whole.
func (l *Log) tail(ctx context.Context) (*Stretch, error) {
	vouchers, err := l.lookout.vouchers(ctx, l.w, wire.FetchVoucher{})
	if err != nil {
		return nil, err
	}
	horizon, _ := vouchers.horizon(l.w.member.File) // the lookout has accepted it
	end := horizon.Tip
	if end.Rank(l.tip) <= 0 {
		return nil, errEnd
	}
	l.source, l.held = int(horizon.Witness), nil
	for l.last().Index < end.Index && l.settles == nil {
		if got, err := l.fetch(ctx); err != nil {
			return nil, fmt.Errorf("shard %d: %w: %w", l.w.shard, errUnread, err)
		} else if got == 0 {
			break
		}
	}
	if l.settles != nil {
		return l.settled(ctx)
	}
	if !l.holds(end) {
		return nil, fmt.Errorf("shard %d: %w, since a new leader has dropped them; try again", l.w.shard, errUnread)
	}
	s := &Stretch{Batches: l.held[:end.Index-l.tip.Index], Settlement: wire.Settlement{Position: end}, uncertified: true}
	l.tip, l.held = end, nil
	return s, nil
}
