package follow

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file judges whether ledgers are a cut, by vouchers that were made after their
// last batches. Whoever takes a cut and whoever reads a backup judge alike.

// A cite of a batch that a ledger lacks is younger than that batch, and is kept for
// wire.ForgetAfter. So none is forgotten while the batch is this young, with room for clocks that differ.
const maxStale = wire.ForgetAfter / 2

// Cut is all shards at one logical moment: each transfer is in it whole or not at all, apart from Doubts.
type Cut struct {
	Ledgers  []*ledger.Ledger
	Vouchers []Vouchers // by shard
	// Denials are vouchers about falsely cited batches, made like the others after all that the cut has.
	Denials []wire.Voucher
	Batches []uint64  // the last of each shard
	Time    time.Time // zero if no batch has been certified
	// Salvaged is set if writes acknowledged before the cut began may be missing.
	Salvaged bool
	// State is Frozen or Sealed if every shard is complete under one such order.
	State cluster.State
	// Doubts, which only a salvage has, says where a transfer may be half there.
	Doubts []string
	// ID and Edges, which only Reach sets, name the cut and say where each shard ends.
	ID    feed.CutID
	Edges []Edge
	// Forged holds each shard's first Step.Forged. The cut is good all the same.
	Forged []*Fault
}

// horizons has, by shard, the index at which its log ends, and whether that is sure.
type horizons struct {
	index []uint64
	sure  []bool
	// current is whether the shard's ledger can be put beside the others'. See Vouchers.current.
	current []bool
	denied  map[cited]bool
}

func (h horizons) salvaged() bool { return slices.Contains(h.sure, false) }

func (c *Cut) horizons(file *cluster.File) (h horizons) {
	h.denied = denied(file, c.Denials)
	for _, vouchers := range c.Vouchers {
		v, sure := vouchers.horizon(file)
		h.index, h.sure = append(h.index, v.Tip.Index), append(h.sure, sure)
		h.current = append(h.current, len(c.Vouchers) == 1 || vouchers.current(file))
	}
	return h
}

// current reports whether a majority says that End is the end of the log, or was until lately. Then no new epoch
// has dropped it, and no cite of a later batch is forgotten. Whoever makes a backup can leave vouchers out, so
// it is not enough that none says otherwise.
func (vs Vouchers) current(file *cluster.File) bool {
	n := 0
	for _, v := range vs {
		if v.Good && (v.Tip.Rank(v.End) <= 0 || v.Has && 0 < v.Since && v.Since <= maxStale) {
			n++
		}
	}
	return n >= vs.set(file).Quorum() || vs.unanimous(file) && !slices.ContainsFunc(vs, func(v wire.Voucher) bool { return v.Tip.Rank(v.End) > 0 })
}

// lacks returns the batches that must be replayed yet. An honest worker cites only what is
// certified, so a cite beyond a sure horizon is false. Beyond another it may be of a lost batch.
// So may one that a ledger contradicts, unless a majority says that no new epoch has dropped its end.
func (c *Cut) lacks(h horizons) (needs []ledger.Need, doubts []string) {
	for _, need := range ledger.Behind(c.Ledgers) {
		switch {
		case h.denied[citedBy(need)]:
		case need.Index <= h.index[need.Shard]:
			needs = append(needs, need)
		case !h.sure[need.Shard]:
			doubts = append(doubts, c.doubt(need))
		}
	}
	for _, l := range c.Ledgers {
		for need := range l.Cited {
			if !h.current[need.Shard] && c.Ledgers[need.Shard].Contradicts(need) {
				doubts = append(doubts, c.doubt(need))
			}
		}
	}
	for shard, current := range h.current {
		if !current && !h.salvaged() {
			needs = append(needs, ledger.Need{Shard: uint16(shard), Index: h.index[shard]})
		}
	}
	slices.Sort(doubts)
	return needs, doubts
}

func (c *Cut) doubt(need ledger.Need) string {
	whose := "that the witnesses finished"
	for _, l := range c.Ledgers {
		if holder, ok := l.Holder(need.Session); ok {
			whose = fmt.Sprintf("of session %v, with the key %v,", need.Session, holder.Key)
		}
	}
	return fmt.Sprintf("the last transfers %s depend on shard %d up to batch %d, which is lost", whose, need.Shard, need.Index)
}

func endsEarly(shard uint16, by time.Duration) string {
	return fmt.Sprintf("shard %d ends %v before another, which may have forgotten transfers that depend on its lost batches", shard, by.Round(time.Second))
}

// NewCut makes a cut of ledgers that stand at the End of their vouchers, whose signatures
// have been checked. It completes the transfers that are under way.
func NewCut(file *cluster.File, ledgers []*ledger.Ledger, vouchers []Vouchers, denials ...wire.Voucher) (*Cut, error) {
	c := &Cut{Ledgers: ledgers, Vouchers: vouchers, Denials: denials}
	var latest, certified int64
	for shard, l := range ledgers {
		if !vouchers[shard].For(l.Tip()) {
			return nil, fmt.Errorf("no witness of shard %d vouches for batch %d", shard, l.Tip().Index)
		}
		c.Batches, latest = append(c.Batches, l.Tip().Index), max(latest, l.Time())
		certified = max(certified, l.LastCertified())
	}
	h := c.horizons(file)
	needs, doubts := c.lacks(h)
	if len(needs) > 0 {
		return nil, errors.New("its shards are not of one moment, so it may hold half a transfer")
	}
	for shard, l := range ledgers {
		if early := time.Duration(latest - l.Time()); !h.current[shard] && early > maxStale {
			doubts = append(doubts, endsEarly(uint16(shard), early))
		}
	}
	if c.Salvaged, c.Doubts = h.salvaged(), doubts; certified != 0 {
		c.Time = time.Unix(0, certified).UTC()
	}
	c.State = ledger.StateOf(ledgers)
	ledger.Complete(ledgers)
	return c, nil
}

// Name returns the last batch of each shard.
func (c *Cut) Name() (id feed.CutID) {
	for _, l := range c.Ledgers {
		id.Shards = append(id.Shards, feed.MarkOf(l.Tip().Index, l.Tip().Hash))
	}
	id.AtEnd = c.ID.AtEnd
	return id
}

// For reports whether a witness has the batch at end in its log.
func (vs Vouchers) For(end wire.Position) bool {
	return slices.ContainsFunc(vs, func(v wire.Voucher) bool { return v.Has && v.End == end })
}

// Having counts the witnesses that have the batch which they were asked about.
func (vs Vouchers) Having() (n int) {
	for _, v := range vs {
		if v.Has {
			n++
		}
	}
	return n
}

// Unheard names the witnesses that gave no voucher.
func (c *Cut) Unheard(file *cluster.File) (names []string) {
	for _, vouchers := range c.Vouchers {
		for n, w := range vouchers.set(file).Witnesses {
			if !slices.ContainsFunc(vouchers, func(v wire.Voucher) bool { return int(v.Witness) == n }) && !slices.Contains(names, w.Name) {
				names = append(names, w.Name)
			}
		}
	}
	return names
}

// Written yields the records of all shards, Once ids included.
func (c *Cut) Written(yield func(ledger.Kept) bool) {
	for _, l := range c.Ledgers {
		for k := range l.Written {
			if !yield(k) {
				return
			}
		}
	}
}
