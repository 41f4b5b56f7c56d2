package freeze

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

var small = scene{orders: 2}.model

func TestPromisesHold(t *testing.T) {
	explore.Holds(t, "two orders", small, "a transfer is moved")
	if explore.Large() {
		explore.Holds(t, "four orders", scene{orders: 4}.model, "a transfer is moved")
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	for rule, promise := range map[explore.Rule]explore.Promise{
		refusesNew: oneLive, refusesPins: oneLive, letsFinish: explore.Progress, waitsForJobs: oneLive, waitsForPins: whole,
		numbersRise: noReplay, sealStays: oneLive, firstSeals: explore.Progress, moveIsSealed: oneLive,
	} {
		explore.Needs(t, rule, small, promise)
	}
	explore.Needs(t, followsCites, scene{orders: 3}.model, whole)
}
