package follow

import (
	"context"
	"fmt"
	"slices"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// scan reads a shard's certified batches without replaying them.
type scan struct {
	file   *cluster.File
	shard  uint16
	source Source
	dater  *dater
	at     uint64 // the last batch given
	gaps   bool   // the source may skip batches
	rest   []*replica.Batch
	dates  []dated
}

// scanned is a batch with its time.
type scanned struct {
	*replica.Batch
	dated
	quorum int // of its set
}

func newScan(file *cluster.File, shard uint16, source Source, after uint64, before int64) *scan {
	return &scan{file: file, shard: shard, source: source, dater: newDater(before), at: after}
}

func (s *scan) next(ctx context.Context) (scanned, error) {
	for {
		if len(s.rest) == 0 {
			stretch, err := s.source.Next(ctx)
			if err == nil {
				err = stretch.certified(s.file, s.shard)
			}
			if err != nil {
				return scanned{}, err
			}
			s.file = stretch.Under(s.file)
			s.rest, s.dates = stretch.Batches, s.dater.date(stretch, quorumsOf(s.file, s.shard))
		}
		b := scanned{s.rest[0], s.dates[0], quorumsOf(s.file, s.shard)(s.dates[0].set)}
		s.rest, s.dates = s.rest[1:], s.dates[1:]
		if b.Header.Index > s.at+1 && !s.gaps {
			return scanned{}, fmt.Errorf("batch %d does not follow batch %d", b.Header.Index, s.at)
		} else if b.Header.Index > s.at {
			s.at = b.Header.Index
			return b, nil
		}
	}
}

// mayWrite reports whether the batch has anything that can change a record. A notice can, by giving a waiting Apply its turn.
func (b scanned) mayWrite() bool {
	return len(b.Parsed.Frames)+len(b.Parsed.Carried)+len(b.Parsed.Notices) > 0
}

// fullyTimed reports whether no missing time could move the middle one.
func (b scanned) fullyTimed() bool {
	if len(b.times) < b.quorum {
		return false
	}
	middle, _ := b.times.middle(b.quorum)
	return middle.width() == 0
}

// cite is a batch of another shard, as a worker or a parcel has named it. A worker's may be false.
type cite struct {
	shard uint16
	wire.Citation
}

// cites returns each batch of another shard that this one names, once.
func (b scanned) cites(file *cluster.File) (cites []cite) {
	seen := map[cite]bool{}
	add := func(c cite) {
		if c.shard != b.Header.Shard && int(c.shard) < len(file.Shards) && !seen[c] {
			seen[c], cites = true, append(cites, c)
		}
	}
	for i := range b.Parsed.Carried {
		m := &b.Parsed.Carried[i]
		add(cite{m.Origin().Shard, m.Headers[0].Cite(file.ID)})
	}
	var op wire.Op
	for _, f := range wire.WithBundled(b.Parsed.Frames) {
		_ = op.ReadEach(f.Ops, func() bool { // nonsense was never run
			if op.Verb == wire.Cite {
				add(cite{op.Shard, wire.Citation{Index: op.Number, Hash: op.Hash}})
			}
			return true
		})
	}
	return slices.Clip(cites)
}
