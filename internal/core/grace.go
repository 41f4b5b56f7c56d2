package core

import (
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// A tolerance should be 2 ms over an offer's round trip, so the grace stays under that.
const longestGrace = 1500 * time.Microsecond

// Grace is the first part of the tolerance, in which a witness need not yet offer a relayed write to the leader.
func Grace(f *cluster.File) time.Duration { return min(f.Tolerance/2, longestGrace) }
