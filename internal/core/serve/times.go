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
	// A busy shard makes so many batches in two minutes, and an idle one in hours. An archive asks within seconds.
	keptReadiness = 1 << 17
	logPerTimes   = 4 << 20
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

// readiness is that of consecutive batches, which end before next.
type readiness struct {
	list []wire.Ready
	next uint64
}

func (r readiness) of(index uint64) wire.Ready {
	if back := r.next - index; index < r.next && back <= uint64(len(r.list)) {
		return r.list[len(r.list)-int(back)]
	}
	return wire.Ready{}
}

// Saved notes how the witness stood when it had saved a batch.
func (s *Server) Saved(index uint64, ready wire.Ready) {
	s.savings.add(saving{index, s.env.Wall(), s.env.Now()})
	r := &s.readiness
	if undone := r.next - index; undone > uint64(len(r.list)) {
		r.list = nil // or a checkpoint has taken the log further
	} else if undone > 0 {
		r.list = slices.Clip(r.list[:len(r.list)-int(undone)]) // a read may still have the rest
	}
	r.list, r.next = append(r.list[max(0, len(r.list)+1-keptReadiness):], ready), index+1
}

// Times answers with the times of a range of batches, signed.
func (s *Server) Times(to core.Peer, m *wire.FetchTimes) {
	sign := s.SignTimes(m)
	s.Reply(to, m, func() (wire.Message, error) { return sign() })
}

// SignTimes returns the read that makes that answer.
func (s *Server) SignTimes(m *wire.FetchTimes) func() (*wire.Times, error) {
	// Entries never change once added, so the read can share them.
	signed, ready, read := s.signings, s.readiness, s.reader()
	return func() (*wire.Times, error) {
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
			t.Batches, t.Ready, last = append(t.Batches, h), append(t.Ready, ready.of(b.Header.Index)), &b.Header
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
	}
}
