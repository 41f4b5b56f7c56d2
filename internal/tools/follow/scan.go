package follow

import (
	"context"
	"fmt"

	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// scan reads a shard's certified batches without replaying them.
type scan struct {
	file   *cluster.File
	shard  uint16
	source Source
	dater  *dater
	at     uint64 // the last batch given
	rest   []*replica.Batch
	spans  []span
	seen   []sighting // of the whole stretch
}

func newScan(file *cluster.File, logs Logs, shard uint16, after uint64, before int64) (*scan, error) {
	source, err := logs(shard, after)
	return &scan{file: file, shard: shard, source: source, dater: newDater(file.Shards[shard].Quorum(), before), at: after}, err
}

// sighting is that of the last batch given.
func (s *scan) sighting() sighting { return s.seen[len(s.seen)-len(s.rest)-1] }

func (s *scan) next(ctx context.Context) (*replica.Batch, span, error) {
	for {
		if len(s.rest) == 0 {
			c := s.dater.next(func() *checked {
				stretch, err := s.source.Next(ctx)
				if err == nil {
					err = stretch.certified(s.file, s.shard)
				}
				return &checked{Stretch: stretch, err: err}
			})
			if c.err != nil {
				return nil, span{}, c.err
			}
			// A cut must leave out a batch at whatever time a history has shown for it.
			for i := range c.spans {
				c.spans[i].latest = c.others[i]
			}
			s.rest, s.spans, s.seen = c.Batches, c.spans, sightings(c)
		}
		b, when := s.rest[0], s.spans[0]
		s.rest, s.spans = s.rest[1:], s.spans[1:]
		if b.Header.Index > s.at+1 {
			return nil, span{}, fmt.Errorf("batch %d does not follow batch %d", b.Header.Index, s.at)
		} else if b.Header.Index > s.at {
			s.at++
			return b, when, nil
		}
	}
}
