package follow

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file rules out false cites without following them, which would uncover more. Nobody knows a
// batch's digest before it exists, so the witnesses' logs deny any cite that was made ahead.

// denies reports whether a witness in good standing has another batch, or none, in the place that it was asked about.
func denies(v *wire.Voucher) bool {
	if v.Tip.Index == v.End.Index {
		return v.Good && v.Tip.Hash != v.End.Hash
	}
	// Without Since, it may only have dropped that part of its log.
	return v.Good && (v.Tip.Index < v.End.Index || !v.Has && v.Since != 0)
}

type cited struct {
	shard uint16
	index uint64
	hash  sig.Hash
}

func citedBy(need ledger.Need) cited { return cited{need.Shard, need.Index, need.Hash} }

// denied returns the batches that a majority denies. Every majority has each certified batch, so no honest worker has cited those.
func denied(file *cluster.File, denials []wire.Voucher) map[cited]bool {
	type inSet struct {
		cited
		set uint32
	}
	by, all := map[inSet]uint16{}, map[cited]bool{}
	for i := range denials {
		if v := &denials[i]; denies(v) {
			c := inSet{cited{v.Shard, v.End.Index, v.End.Hash}, v.Tip.Epoch.Set()}
			by[c] |= 1 << v.Witness
			all[c.cited] = bits.OnesCount16(by[c]) >= Vouchers(denials[i:]).set(file).Quorum()
		}
	}
	return all
}

// deny asks about each shard's cites, from the highest down to the first that stands.
func (t *taking) deny(ctx context.Context, needs []ledger.Need) error {
	slices.SortFunc(needs, func(a, b ledger.Need) int { return cmp.Compare(b.Index, a.Index) })
	content, found := t.recorder.Content(), make([][]wire.Voucher, len(t.shards))
	err := t.each(ctx, func(s *shard, ctx context.Context) error {
		asked := map[cited]bool{}
		for _, need := range needs {
			if need.Shard != s.n || asked[citedBy(need)] {
				continue
			}
			if asked[citedBy(need)] = true; need.Session == (wire.SessionID{}) {
				break
			}
			vouchers, err := s.lookout.vouchers(ctx, s.asked, wire.FetchVoucher{End: wire.Position{Index: need.Index, Hash: need.Hash}, Content: content})
			if err != nil || !denied(t.file, vouchers)[citedBy(need)] {
				return err
			}
			found[s.n] = append(found[s.n], vouchers...)
		}
		return nil
	})
	t.cut.Denials = slices.Concat(found...)
	t.horizons = t.cut.horizons(t.file)
	return err
}
