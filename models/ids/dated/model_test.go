package dated

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

var small = scene{calls: 3, restores: 1}

func TestPromisesHold(t *testing.T) {
	events := []string{"a paid job is too old", "an old date queues"}
	explore.Holds(t, "three calls and a restore", small.model, events...)
	if explore.Large() {
		explore.Holds(t, "five calls and three restores", scene{calls: 5, restores: 3}.model, events...)
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	for rule, promise := range map[explore.Rule]explore.Promise{
		raisesHorizon: endsOnce, neverFalls: endsOnce, refusesEqual: endsOnce, ticketKeeps: endsOnce,
		ticketDefers: final, lookDefers: final, sameDateQueues: endsOnce,
		keepsUndated: endsOnce, callOffDoubts: trueAnswer, memoHasEnding: trueAnswer, doubtStays: trueAnswer,
		restoresHighest: endsOnce, restoresPins: endsOnce,
	} {
		explore.Needs(t, rule, small.model, promise)
	}
}

func TestLimits(t *testing.T) {
	explore.Limit(t, "a restore to an earlier cut takes back too old", scene{calls: 2, restores: 1, earlierCut: true}.model, final)
}
