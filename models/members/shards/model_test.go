package shards

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

func TestPromisesHold(t *testing.T) {
	explore.Holds(t, "two shards", model, "a shard crosses without its newcomer")
}

// Release 0.4.0 had only needsDecision and freeToUndo.
func TestEachSafeguardIsNeeded(t *testing.T) {
	for rule, promise := range map[explore.Rule]explore.Promise{
		allPrepare: couldServe, disksWork: couldServe, triesAddress: noneLost, needsDecision: oneOutcome,
		majorityEnds: explore.Progress, anybodyTells: explore.Progress, freeToUndo: explore.Progress,
	} {
		explore.Needs(t, rule, model, promise)
	}
}
