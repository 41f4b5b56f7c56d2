package serve

import (
	"slices"
	"strconv"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file says where the log stood a moment ago, so that a reader can end all shards at one time.

// A busy shard makes so many batches in 16 s. A reader asks within a few round trips, or as soon as the shard is back.
const keptSavings = 1 << 14

// savings has the times of day at which the last batches were saved, oldest first.
type savings []saving

type saving struct {
	index uint64
	wall  int64
	at    time.Duration
}

// add drops the batches that were undone for this one.
func (s *savings) add(saved saving) {
	n := len(*s)
	for n > 0 && (*s)[n-1].index >= saved.index {
		n--
	}
	*s = append((*s)[max(0, n+1-keptSavings):n], saved)
}

// Stood answers a query on feed.StoodTopic.
func (s *Server) Stood(argument []byte) feed.Stood {
	tip, now := s.view.Saved().Tip, s.env.Now()
	stood := feed.Stood{Batch: tip.Index, Wall: s.env.Wall(), Epoch: tip.Epoch, Good: s.view.Good(), Unknown: s.view.Stopped()}
	then, err := strconv.ParseInt(string(argument), 10, 64)
	if err != nil {
		return stood
	}
	for _, saved := range slices.Backward(s.savings) {
		if saved.by(stood.Wall, now) <= then {
			return stood
		}
		stood.Batch = min(stood.Batch, saved.index-1)
	}
	stood.Forgotten = len(s.savings) == keptSavings
	stood.Unknown = stood.Unknown || stood.Forgotten
	return stood
}

// by is when the batch was saved, by the clock as it is set now.
func (s saving) by(wall int64, now time.Duration) int64 {
	if steady := wall - int64(now-s.at); time.Duration(steady-s.wall).Abs() > wire.ClocksAgree {
		return steady
	}
	return s.wall
}
