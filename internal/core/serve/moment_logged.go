package serve

import (
	"errors"
	"strconv"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says where the log stood before the witness started or took its seat, by the times that the log keeps.

// BeforeStart returns the read that corrects an answer of Stood about such a time, or else nil.
func (s *Server) BeforeStart(argument []byte, stood *feed.Stood) func() error {
	then, err := strconv.ParseInt(string(argument), 10, 64)
	if err != nil || stood.Unknown || then >= stood.Wall-int64(s.env.Now()-s.began) {
		return nil
	}
	read := s.reader()
	return func() error {
		first, _ := s.Store.Bounds()
		from, since := s.Store.OneClock()
		if stood.Unsure = then < since; stood.Unsure {
			from = first
		}
		batch, err := s.lastSeenBy(then, max(first, from), stood.Batch, read)
		if err == nil && !stood.Unsure && batch > 0 {
			stood.Unsure, err = s.unseenBy(then, batch, read)
		}
		if errors.Is(err, core.ErrGone) || batch < stood.Batch && batch < first && first > 1 {
			stood.Forgotten, stood.Unknown = true, true
		}
		stood.Batch = batch
		return err
	}
}

// unseenBy reports whether the log has a later time for a batch, or none because that came from a peer.
func (s *Server) unseenBy(then int64, index uint64, read func(from, to uint64, maxBytes int) ([][]byte, error)) (bool, error) {
	var b wire.Logged
	logged, err := read(index, index, 1)
	if len(logged) > 0 && err == nil {
		err = codec.Decode(logged[0], &b)
	}
	return b.Seen == 0 || b.Seen > then, err
}

// lastSeenBy returns the batch before the first that is known to have been seen after a time, or else last.
func (s *Server) lastSeenBy(then int64, first, last uint64, read func(from, to uint64, maxBytes int) ([][]byte, error)) (uint64, error) {
	for low, high := max(first, 1), last; low <= high; {
		middle := low + (high-low)/2
		var dated uint64
		var seen int64
		next := middle
		for ; next <= high && seen <= 0; next++ {
			logged, err := read(next, next, 1)
			if err != nil || len(logged) == 0 {
				return last, err
			}
			b, err := replica.Parse(s.File, logged[0])
			if err != nil {
				return last, err
			}
			dated, seen = sighting(b)
		}
		switch {
		case seen <= 0:
			high = middle - 1
		case seen > then:
			last, high = min(last, dated-1), middle-1
		default:
			low = next
		}
	}
	return last, nil
}

// sighting returns when b or a batch shortly before it was seen, or no positive time. A batch that
// came from a peer has only other witnesses' times, whose clocks may be a little ahead.
func sighting(b *replica.Batch) (index uint64, seen int64) {
	if settles := b.Parsed.Settles; b.Seen == 0 && settles != nil {
		return settles.Position.Index, settles.Certificate.Median() - int64(wire.ClocksAgree)
	}
	return b.Header.Index, b.Seen
}
