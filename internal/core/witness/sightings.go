package witness

import (
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sightings is a ring by index, with room for every batch that a leader can ask to have countersigned.
type sightings [wire.MaxUnsettled + maxAhead + 2]struct {
	batch sig.Hash
	seen  int64
}

// firstSeen dates a batch once, so that a leader gets no later certificate by repeating its header.
func (w *Witness) firstSeen(p wire.Position) int64 {
	s := &w.sightings[p.Index%uint64(len(w.sightings))]
	if s.batch != p.Hash {
		s.batch, s.seen = p.Hash, wire.WithSetting(w.env.Wall(), w.env.Now())
	}
	return s.seen
}
