package replica

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file asks for the chunks of a refill, and receives them.

const (
	// WindowBytes is how much a stream asks for ahead of what is being loaded, so that its link does not stand idle.
	WindowBytes = 8 << 20
	// MaxChunksOut bounds the requests for that.
	MaxChunksOut = 64
	// A refill gives up on its source after this many unanswered requests in a row.
	refillMisses = 8
)

// stream is what one witness sends of a refill.
type stream struct {
	source   core.Peer
	want     wire.FetchChunk
	out      int  // requests, for the chunks from want on
	largest  int  // of the chunks so far, in bytes
	flowing  bool // a chunk has come since the start, and since the last miss
	deadline time.Duration
	misses   int
	arrived  []*wire.Chunk // wait for the chunks before them to load
	last     bool          // the last chunk has arrived
}

func (s *stream) failed() bool  { return s.misses >= refillMisses }
func (s *stream) waiting() bool { return len(s.arrived) > 0 }
func (s *stream) running() bool { return !s.last }

// window is how many chunks may be on their way or waiting.
func (s *stream) window() int {
	if !s.flowing {
		return 1
	}
	return min((WindowBytes+s.largest-1)/s.largest, MaxChunksOut)
}

func (r *Replica) askChunks(s *stream) {
	if s.out > 0 && !s.last && !r.awaits(s.source, s.deadline) {
		s.out, s.misses, s.flowing = 0, s.misses+1, false
	}
	for ; !s.last && !s.failed() && s.out+len(s.arrived) < s.window(); s.out++ {
		if s.out == 0 {
			s.deadline = r.env.Now() + fetchTimeout*time.Duration(1+s.misses/2)
		}
		ask := s.want
		ask.Offset += int64(s.out)
		r.env.Send(s.source, &ask)
	}
}

func (r *Replica) refilled(from core.Peer, m *wire.Chunk) {
	f := r.refill
	if f == nil {
		return
	}
	for _, s := range f.streams {
		if from != s.source || m.FetchChunk != s.want || s.out == 0 || s.last {
			continue
		}
		if f.at == nil {
			f.at, f.flowed = new(m.At), r.env.Now()
		}
		// Shares of different batches would add up to a state that never was.
		if len(m.Bytes) == 0 || m.At != *f.at {
			s.misses = refillMisses
			return
		}
		s.arrived, s.want.Offset, s.last = append(s.arrived, m), m.Next, m.Next == 0
		s.out, s.deadline, s.misses = s.out-1, r.env.Now()+fetchTimeout, 0
		s.largest, s.flowing = max(s.largest, len(m.Bytes)), true
		// The streams share this node's link, so while one moves, another's wait is no fault of its source.
		for _, other := range f.streams {
			if !other.failed() {
				other.misses = 0
			}
		}
	}
}
