package serve

import (
	"math"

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
		reply.First, _ = s.Store.Bounds()
		reply.Checkpoint, _ = s.Store.Checkpoint()
		return reply, err
	})
}
