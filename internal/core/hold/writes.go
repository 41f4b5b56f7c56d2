package hold

import (
	"github.com/lockledger/lockledger/internal/core/clearance"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// writes is what a frame and those in it have of writes.
type writes struct {
	records [][]byte // that they ask to lock exclusively
	opens   bool     // they have an Open, whose post will name records of this shard
}

func (w *writes) any() bool { return len(w.records) > 0 || w.opens }

func writesOf(f *wire.Frame) *writes {
	w := new(writes)
	w.add(f)
	return w
}

func (w *writes) add(f *wire.Frame) {
	for i := range f.Bundled {
		w.add(&f.Bundled[i])
	}
	clearance.Ops(f, func(op *wire.Op) {
		for _, c := range op.Claims {
			if c.Mode == lock.Exclusive {
				w.records = append(w.records, c.Name)
			}
		}
		w.opens = w.opens || op.Verb == wire.Open
	})
}
