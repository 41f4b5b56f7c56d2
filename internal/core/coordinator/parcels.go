package coordinator

import (
	"maps"
	"math"

	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// Beyond this, parcels are dropped, and the witnesses bring them again.
	maxParcelBytes = 64 << 20
	// A batch takes parcels up to this size, and one more.
	parcelBytes = 1 << 20
)

// parcels holds what other shards have for this one, until a batch takes it.
type parcels struct {
	waiting []*wire.Carried
	bytes   int
	// in gives the batch that has each parcel, which is above all others for one that waits.
	in map[wire.Origin]uint64
}

// receiveCarried ignores a copy from a witness that has yet to reach the batch with it. Every
// witness brings each parcel, and goes on doing so until it sees it in the log.
func (c *Coordinator) receiveCarried(n int, m *wire.Carried) {
	if c.term == nil {
		return
	}
	p := &c.term.parcels
	if w := &c.witnesses[n]; w.Tip.Index < p.in[m.Origin()] {
		return
	}
	// Stamping a false one would convict this coordinator, whoever made it.
	if p.bytes < maxParcelBytes && verify.Carried(c.Newest, c.Shard, m) == nil {
		p.waiting, p.bytes, p.in[m.Origin()] = append(p.waiting, m), p.bytes+m.Size(), math.MaxUint64
	}
}

// take returns the parcels for a batch.
func (p *parcels) take(index uint64) (taken []wire.Carried) {
	if len(p.waiting) > 0 {
		maps.DeleteFunc(p.in, func(_ wire.Origin, in uint64) bool { return in < index && index-in > wire.MaxUnsettled })
	}
	for before := p.bytes; len(p.waiting) > 0 && before-p.bytes < parcelBytes; {
		taken, p.bytes = append(taken, *p.waiting[0]), p.bytes-p.waiting[0].Size()
		p.in[p.waiting[0].Origin()] = index
		p.waiting[0], p.waiting = nil, p.waiting[1:]
	}
	return taken
}
