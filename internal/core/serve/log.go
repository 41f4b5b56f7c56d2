package serve

import (
	"math"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// reader returns a Store.ReadTo, for work beside the core, that stops where the log is not known to be good.
func (s *Server) reader() func(from, to uint64, maxBytes int) ([][]byte, error) {
	good := s.view.Saved().Index
	return func(from, to uint64, maxBytes int) ([][]byte, error) {
		return s.Store.ReadTo(from, min(to, good), maxBytes)
	}
}

// Batches answers with a stretch of the log.
func (s *Server) Batches(to core.Peer, m *wire.Fetch) {
	size, read := s.LogPerReply<<min(m.Larger, wire.MaxLarger), s.reader()
	s.Reply(to, m, func() (_ wire.Message, err error) {
		reply := &wire.Fetched{From: m.From}
		reply.Batches, err = read(m.From, math.MaxUint64, size)
		if rules := uint16(m.Rules); to.Role.IsClient() && rules != 0 && rules < wire.Rules {
			// A client would take a batch that it cannot parse for this witness's fault, and ask for ever.
			if n := firstBeyond(reply.Batches, rules); n == 0 {
				return &wire.Response{Problem: "the log goes on under other rules than this program's; upgrade it"}, err
			} else if n > 0 {
				reply.Batches = reply.Batches[:n]
			}
		}
		reply.First, _ = s.Store.Bounds()
		reply.Checkpoint, _ = s.Store.Checkpoint()
		return reply, err
	})
}

// firstBeyond returns the place of the first batch under later rules, or -1.
func firstBeyond(batches [][]byte, rules uint16) int {
	return slices.IndexFunc(batches, func(b []byte) bool {
		var l wire.Logged
		return codec.Decode(b, &l) == nil && l.Header.Rules > rules
	})
}
