package witness

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps a witness's seat while it is away from a change (rule 7 of models/members/rules.md). The stop gives each
// member a first run, from a seed that only one machine has. That machine resumes the run as if it had crossed, and then restarted.

// A marker keeps so many boot nonces, since a stop may list an earlier process's.
const maxSeeds = 4

// Seats is what a stop says of the set that it begins.
type Seats struct {
	stop wire.Position
	runs []wire.Run // each member's first, or zero
}

// offset turns a seed into a run of a set. So no two sets share a run, and one seed lasts through many changes.
func offset(set uint32) wire.Run { return wire.Run(set) << 32 }

// SeatsOf reads the hand-over that leads to f.
func SeatsOf(f *cluster.File, shard uint16, h *wire.HandOver) Seats {
	before := f.At(h.Header.Epoch)
	s := Seats{stop: h.Header.Position(f.ID), runs: make([]wire.Run, len(f.Shards[shard].Witnesses))}
	for n, member := range f.Shards[shard].Witnesses {
		var boots, runs []wire.Run
		was := before.Shards[shard].Witness(member.Key)
		for _, v := range h.ViewChanges {
			if n < len(v.Order.Boots) && v.Order.Boots[n] != 0 {
				boots = append(boots, v.Order.Boots[n])
			}
			if was >= 0 {
				runs = append(runs, v.Roll[was])
			}
		}
		// A listed process needs no confirmation, so no other machine may have the seed.
		switch boots, runs = slices.Compact(boots), slices.Compact(runs); {
		case len(boots) == 1:
			s.runs[n] = boots[0] + offset(f.Set())
		case len(boots) == 0 && len(runs) == 1 && runs[0] != 0:
			s.runs[n] = runs[0] - offset(before.Set()) + offset(f.Set())
		}
	}
	return s
}

func (s Seats) run(n int) wire.Run {
	if s.runs == nil { // the first set
		return 0
	}
	return s.runs[n]
}

// withSeeds adds to a list, and drops the oldest that do not fit.
func withSeeds(seeds []wire.Run, more ...wire.Run) []wire.Run {
	for _, seed := range more {
		if seed != 0 && !slices.Contains(seeds, seed) {
			seeds = append(slices.Clip(seeds), seed)
		}
	}
	return seeds[max(len(seeds)-maxSeeds, 0):]
}

// allSeeds includes the one of the marker's own run.
func (m *marker) allSeeds() []wire.Run {
	if m.run == 0 {
		return m.seeds
	}
	return withSeeds(m.seeds, m.run-offset(m.promise.Set()))
}

// findMarker returns what an earlier process left, if that has a run to resume.
// A marker from before this set that has the seed of its first run stands for that run.
func (w *Witness) findMarker() *marker {
	m, set, first := new(marker), w.File.Set(), w.Seats.run(w.me)
	switch {
	case codec.Decode(w.Store.Marker(), m) != nil:
		return nil
	case first != 0 && m.promise.Set() < set && slices.Contains(m.allSeeds(), first-offset(set)):
		return &marker{run: first, promise: cluster.FirstEpoch(set), tip: w.Seats.stop, confirms: w.Seats.runs}
	case m.run == 0 || m.promise.Set() < set:
		return nil
	}
	return m
}

// KeepSeed puts the process's boot nonce in the marker, whenever there is one.
func (w *Witness) KeepSeed(boot wire.Run) {
	w.seeds = withSeeds(w.seeds, boot)
	w.mark()
}

// KeepOnlySeeds is KeepSeed for a learner. It drops the rest of the marker, which speaks of a log that the learner is free to change.
// Entered is the last set in which this process was a witness.
func KeepOnlySeeds(store core.Store, boot wire.Run, entered uint32) error {
	var m marker
	if codec.Decode(store.Marker(), &m) != nil {
		m = marker{}
	}
	seeds := withSeeds(m.allSeeds(), boot)
	if len(seeds) == 0 {
		return store.SetMarker(nil)
	}
	return store.AmendMarker(codec.Append(nil, &marker{promise: max(m.promise, cluster.FirstEpoch(entered)), seeds: seeds}))
}
