package undated

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

var small = scene{ticks: 4}

func TestPromisesHold(t *testing.T) {
	events := []string{"a late repeat is refused", "a new job passes after a long wait"}
	explore.Holds(t, "4 ticks", small.model, events...)
	if explore.Large() {
		explore.Holds(t, "9 ticks", scene{ticks: 9}.model, events...)
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	for rule, promise := range map[explore.Rule]explore.Promise{
		countsRetention: paidOnce, countsWait: paidOnce, citesCertified: paidOnce, leavesTrace: paidOnce, notesLoss: paidOnce,
		fromSending: paidOnce, lookHasTerms: paidOnce, restoreUntraced: paidOnce,
		undatedRaises: datedLater, addsAhead: datedLater, keepsUntilDate: newJobsPass,
	} {
		explore.Needs(t, rule, small.model, promise)
	}
}

func TestLimits(t *testing.T) {
	explore.Limit(t, "racing clocks shorten the retention", scene{ticks: 4, racingAge: true}.model, paidOnce)
	explore.Limit(t, "a date that is added later rests on clocks", scene{ticks: 4, clocksWrong: true}.model, datedLater)
}
