package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file finds the batches with which a leader has kept the witnesses busy for nothing. Each is valid, so only their number shows it.

const (
	// A leader may send one batch that does nothing in this time. An honest one that is idle sends half as many. A repeated parcel counts as one too.
	idleEvery = 25 * time.Millisecond
	// It may send so many more at once, and one for each batch with work, whose certificate it may have to log.
	idleBurst = 16
)

type floods struct {
	spare   time.Duration // in which idle batches may still be sent
	at      time.Time     // of the last batch
	rested  uint64        // the last batch before which none of that was used
	parcels map[wire.Origin]bool
	runs    []run // ascending
}

type run struct{ first, last uint64 }

func (f *floods) add(step *follow.Step) {
	// Batches that were sent while the witnesses stalled are seen all at once, so the gap before them counts in full.
	index, gap := step.Header.Index, min(max(step.Earliest.Sub(f.at), 0), time.Minute)
	if f.at = step.Earliest; f.spare+gap >= idleBurst*idleEvery {
		f.rested = index
	}
	f.spare = min(f.spare+gap, max(min(f.spare, 4*idleBurst*idleEvery), idleBurst*idleEvery+gap))
	repeated := f.repeated(step.Parsed.Carried)
	if len(step.Result.Parts)+len(step.Parsed.ViewChanges)+len(step.Parsed.Carried) == repeated {
		f.spare -= idleEvery
	} else if f.spare < idleBurst*idleEvery {
		f.spare += idleEvery
	}
	if f.spare -= time.Duration(repeated) * idleEvery; f.spare >= 0 {
		return
	}
	f.spare = 0
	f.runs = slices.DeleteFunc(f.runs, func(r run) bool { return r.first == f.rested || r.last+2*keptBatches < index })
	f.runs = append(f.runs, run{f.rested, index})
}

// repeated counts the parcels that the log has had before.
func (f *floods) repeated(parcels []wire.Carried) (n int) {
	for i := range parcels {
		if f.parcels == nil || len(f.parcels) >= keptBatches {
			f.parcels = map[wire.Origin]bool{}
		}
		if f.parcels[parcels[i].Origin()] {
			n++
		}
		f.parcels[parcels[i].Origin()] = true
	}
	return n
}

// among reports whether any of some batches belongs to a flood.
func (f *floods) among(first, last uint64) bool {
	i, _ := slices.BinarySearchFunc(f.runs, first, func(r run, first uint64) int { return cmp.Compare(r.last, first) })
	return i < len(f.runs) && f.runs[i].first <= last
}
