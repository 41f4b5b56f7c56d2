package serve

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// copier is a node that has asked for chunks.
type copier struct {
	core.Peer
	wanted  []wire.FetchChunk // in order
	reading bool
}

// Chunk answers a node with a chunk of a checkpoint, compressed. The node may have many requests
// out, which are answered in order. Clients copy signed chunks, and a live snapshot is the replica's to send.
func (s *Server) Chunk(to core.Peer, m *wire.FetchChunk) {
	if to.Role.IsClient() {
		return
	}
	i := slices.IndexFunc(s.copiers, func(c *copier) bool { return c.Peer == to })
	if i < 0 {
		i, s.copiers = len(s.copiers), append(s.copiers, &copier{Peer: to})
	}
	c := s.copiers[i]
	if m.Offset == 0 {
		c.wanted = nil // it starts over, with a fresh checkpoint or because these have waited too long
	}
	if len(c.wanted) < replica.MaxChunksOut && !slices.Contains(c.wanted, *m) {
		c.wanted = append(c.wanted, *m)
	}
	s.sendWanted(c)
}

// Wrote says that the checkpoint which the witness is writing has grown or ended. Requests may be waiting for that.
func (s *Server) Wrote() {
	for _, c := range s.copiers {
		s.sendWanted(c)
	}
}

// sendWanted reads half a window at a time, so that one half travels while the other is read.
func (s *Server) sendWanted(c *copier) {
	if c.reading || len(c.wanted) == 0 {
		return
	}
	c.reading = true
	wanted, writing := c.wanted, s.view.Writing()
	var replies []*wire.Chunk
	var err error
	s.env.Go(func() { replies, err = s.readFirst(wanted, writing) }, func() {
		if s.failed(err) {
			return
		}
		for _, reply := range replies {
			if len(c.wanted) > 0 && c.wanted[0] == reply.FetchChunk { // or it has started over meanwhile
				s.env.Send(c.Peer, reply)
				c.wanted = c.wanted[1:]
			}
		}
		if c.reading = false; len(replies) > 0 || s.view.Writing() != writing || c.wanted[0] != wanted[0] {
			s.sendWanted(c)
		}
	})
}

// readFirst returns the replies to the first requests, up to a chunk that has yet to be written. After an error, the last has no bytes.
func (s *Server) readFirst(wanted []wire.FetchChunk, writing uint64) (replies []*wire.Chunk, _ error) {
	var packed []byte // has room for a whole chunk, which a short reply must not keep while it waits on its link
	for size := 0; size < replica.WindowBytes/2 && len(replies) < len(wanted); {
		m := wanted[len(replies)]
		chunk, next, err := s.Store.ReadChunk(m.Checkpoint, m.Offset)
		if errors.Is(err, core.ErrGone) && writing != 0 && m.Checkpoint == writing {
			break
		} else if err != nil {
			return append(replies, &wire.Chunk{FetchChunk: m}), err
		}
		packed = s2.Encode(packed[:cap(packed)], chunk)
		replies, size = append(replies, &wire.Chunk{FetchChunk: m, Bytes: slices.Clone(packed), Next: next}), size+len(chunk)
	}
	return replies, nil
}
