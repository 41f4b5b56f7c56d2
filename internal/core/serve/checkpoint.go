package serve

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Chunk answers a node with a chunk of a checkpoint, compressed. The node may have many requests
// out, which are answered in order. Clients copy signed chunks, and a live snapshot is the replica's to send.
func (s *Server) Chunk(to core.Peer, m *wire.FetchChunk) {
	wanted := s.wanted[to]
	if to.Role.IsClient() || len(wanted) >= replica.MaxChunksOut || slices.Contains(wanted, *m) {
		return
	}
	s.wanted[to] = append(wanted, *m)
	if len(wanted) == 0 {
		s.sendWanted(to)
	}
}

// sendWanted reads half a window at a time, so that one half travels while the other is read.
func (s *Server) sendWanted(to core.Peer) {
	wanted := s.wanted[to]
	var replies []*wire.Chunk
	var err error
	s.env.Go(func() { replies, err = s.readFirst(wanted) }, func() {
		if s.failed(err) {
			return
		}
		for _, reply := range replies {
			s.env.Send(to, reply)
		}
		s.wanted[to] = s.wanted[to][len(replies):]
		if len(s.wanted[to]) > 0 {
			s.sendWanted(to)
		}
	})
}

// readFirst returns the replies to the first requests. After an error, the last of them has no bytes.
func (s *Server) readFirst(wanted []wire.FetchChunk) (replies []*wire.Chunk, _ error) {
	for size := 0; size < replica.WindowBytes/2 && len(replies) < len(wanted); {
		reply := &wire.Chunk{FetchChunk: wanted[len(replies)]}
		replies = append(replies, reply)
		chunk, next, err := s.Store.ReadChunk(reply.Checkpoint, reply.Offset)
		if err != nil {
			return replies, err
		}
		reply.Bytes, reply.Next, size = s2.Encode(nil, chunk), next, size+len(chunk)
	}
	return replies, nil
}
