package inspect

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Hottest counts requests in the tail of the log, so the witnesses keep no
// count for each record. It reads backwards, a stride at a time, up to these bounds.
const (
	sampleSpan  = time.Second
	sampleBytes = 8 << 20
	stride      = 32
)

// Hot gives the requests per second that name a record.
type Hot struct {
	Name      string  `json:"name"`
	Shared    float64 `json:"shared_per_s"`
	Exclusive float64 `json:"exclusive_per_s"`
}

// Hottest returns the n records most asked for in about the last second, busiest first.
// If only some shards answer, it returns theirs beside the error.
func Hottest(ctx context.Context, member *cluster.Member, n int) ([]Hot, error) {
	samples := make([]sample, len(member.File.Shards))
	answered, err := eachShard(member, func(shard int) error {
		return withInformant(ctx, member, shard, func(member *cluster.Member, n int, s *Shard) error { return samples[shard].take(ctx, member, n, s) })
	})
	if !answered {
		return nil, err
	}
	hot := []Hot{}
	for _, s := range samples {
		seconds := max(s.span(), time.Millisecond).Seconds()
		for name, c := range s.counts {
			hot = append(hot, Hot{name, float64(c.shared) / seconds, float64(c.exclusive) / seconds})
		}
	}
	slices.SortFunc(hot, func(a, b Hot) int {
		return cmp.Or(cmp.Compare(b.Shared+b.Exclusive, a.Shared+a.Exclusive), strings.Compare(a.Name, b.Name))
	})
	return hot[:min(n, len(hot))], err
}

type sample struct {
	counts         map[string]struct{ shared, exclusive int }
	bytes          int
	oldest, newest int64 // when the witness saw its first and last batches
}

func (s *sample) span() time.Duration { return time.Duration(s.newest - s.oldest) }

func (s *sample) take(ctx context.Context, member *cluster.Member, informant int, status *Shard) error {
	ctx, cancel := context.WithTimeout(ctx, 2*answerTimeout)
	defer cancel()
	link := ask.To(member, status.Number, core.Witness(informant), 2*answerTimeout)
	defer link.Close()
	*s = sample{counts: map[string]struct{ shared, exclusive int }{}}
	for end := status.Batch + 1; end > 1 && s.span() < sampleSpan && s.bytes < sampleBytes; {
		first := end - min(end-1, stride)
		for next := first; next < end; {
			reply, err := ask.For[*wire.Fetched](ctx, link, &wire.Fetch{From: next})
			if err != nil || len(reply.Batches) == 0 { // the log starts later
				return err
			}
			for _, logged := range reply.Batches[:min(uint64(len(reply.Batches)), end-next)] {
				if err := s.add(member.File, logged); err != nil {
					return err
				}
				next++
			}
		}
		end = first
	}
	return nil
}

func (s *sample) add(file *cluster.File, logged []byte) error {
	b, err := replica.Parse(file, logged)
	if err != nil {
		return err
	}
	s.bytes += len(logged)
	s.oldest, s.newest = min(cmp.Or(s.oldest, b.Seen), b.Seen), max(s.newest, b.Seen)
	var op wire.Op
	for _, f := range wire.WithBundled(b.Parsed.Frames) {
		_ = op.ReadEach(f.Ops, func() bool { // nonsense asks for nothing
			s.count(op.Claims)
			return true
		})
	}
	return nil
}

func (s *sample) count(claims []wire.Claim) {
	for _, claim := range claims {
		if wire.IsOnce(claim.Name) {
			continue
		}
		count := s.counts[string(claim.Name)]
		if claim.Mode == lock.Shared {
			count.shared++
		} else {
			count.exclusive++
		}
		s.counts[string(claim.Name)] = count
	}
}
