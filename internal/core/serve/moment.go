package serve

import (
	"slices"
	"strconv"

	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// This file says where the log stood a moment ago, so that a reader can end all shards at one time.

// A busy shard makes so many batches in 16 s. A reader asks within a few round trips.
const keptSavings = 1 << 14

// savings has the times of day at which the last batches were saved, oldest first.
type savings []saving

type saving struct {
	index uint64
	wall  int64
}

// add drops the batches that were undone for this one.
func (s *savings) add(index uint64, wall int64) {
	n := len(*s)
	for n > 0 && (*s)[n-1].index >= index {
		n--
	}
	*s = append((*s)[max(0, n+1-keptSavings):n], saving{index, wall})
}

// Stood answers a query on feed.StoodTopic.
func (s *Server) Stood(argument []byte) feed.Stood {
	tip := s.view.Saved().Tip
	stood := feed.Stood{Batch: tip.Index, Wall: s.env.Wall(), Epoch: tip.Epoch, Good: s.view.Good(), Unknown: s.view.Stopped()}
	then, err := strconv.ParseInt(string(argument), 10, 64)
	if err != nil {
		return stood
	}
	for _, saved := range slices.Backward(s.savings) {
		if saved.wall <= then {
			return stood
		}
		stood.Batch = min(stood.Batch, saved.index-1)
	}
	stood.Unknown = stood.Unknown || len(s.savings) == keptSavings
	return stood
}
