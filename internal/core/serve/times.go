package serve

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tells auditors, under signature, when each batch was seen and
// countersigned. The first time is in the log. The second is known only after
// the sync, so it is kept in memory.

const (
	keptSignings = 1 << 18
	logPerTimes  = 4 << 20
)

type signing struct {
	index uint64
	wire.Handled
}

// signings ascends by index.
type signings []signing

func (s signings) search(index uint64) int {
	i, _ := slices.BinarySearchFunc(s, index, func(e signing, index uint64) int { return cmp.Compare(e.index, index) })
	return i
}

// add keeps the first countersignature at each index. If that batch is undone,
// its Seen no longer matches the log's.
func (s *signings) add(index uint64, h wire.Handled) {
	if n := len(*s); n == 0 || (*s)[n-1].index < index {
		*s = append((*s)[max(0, n+1-keptSignings):], signing{index, h})
	}
}

// Countersigned notes the times of a batch.
func (s *Server) Countersigned(index uint64, h wire.Handled) { s.signings.add(index, h) }

// Times answers with the times of a range of batches, signed.
func (s *Server) Times(to core.Peer, m *wire.FetchTimes) {
	// Entries never change once added, so the read can share them.
	signed, read := s.signings, s.reader()
	s.Reply(to, m, func() (wire.Message, error) {
		t := &wire.Times{Shard: s.Shard, Witness: s.Witness}
		batches, err := read(m.From, m.To, logPerTimes)
		var last *wire.Header
		for _, logged := range batches[:min(len(batches), wire.MaxTimes)] {
			var b wire.Logged
			if err := codec.Decode(logged, &b); err != nil {
				return nil, err
			}
			if last != nil && b.Header.Epoch.Set() != last.Epoch.Set() {
				break
			}
			h := wire.Handled{Seen: b.Seen}
			if i := signed.search(b.Header.Index); i < len(signed) && signed[i].index == b.Header.Index && signed[i].Seen == b.Seen {
				h = signed[i].Handled
			}
			t.Batches, last = append(t.Batches, h), &b.Header
		}
		if last == nil {
			return t, err
		}
		var listed bool
		if t.Witness, listed = s.positionAt(last.Epoch); !listed {
			return &wire.Times{Shard: s.Shard}, err
		}
		t.Last = last.Position(s.File.ID)
		t.Signature = s.Key.Sign(t.Digest(s.File.ID))
		return t, err
	})
}
