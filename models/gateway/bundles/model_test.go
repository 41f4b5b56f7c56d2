package bundles

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

var small = scene{frames: 4, moves: 2, mishaps: 1}.model

func TestPromisesHold(t *testing.T) {
	events := []string{"a failover undoes a move", "a write is saved though the key had no room at first"}
	explore.Holds(t, "4 frames, 2 moves and a mishap", small, events...)
	if explore.Large() {
		explore.Holds(t, "5 frames, 3 moves and 3 mishaps", scene{frames: 5, moves: 3, mishaps: 3}.model, events...)
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	for rule, promise := range map[explore.Rule]explore.Promise{
		chained: notDropped, resendsAll: notDropped, resendsSigned: notDropped, knocks: notDropped, awaitsMoves: notDropped,
		tellsOfSkip: explore.Progress, onlyCertified: notDropped, keepsBundles: explore.Progress, closesItsLinks: notDropped,
	} {
		explore.Needs(t, rule, small, promise)
	}
}
