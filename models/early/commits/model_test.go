package commits

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

var (
	job, pickyJob, off = plan{update, 0, x | id}, plan{picky, 0, x | id}, plan{callOff, 0, id}

	plain     = scene{plans: []plan{{update, 0, x}, {picky, 0, x}}, mishaps: 1}
	shared    = scene{plans: []plan{{update, y, x}, {hold, 0, y}}}
	twice     = scene{plans: []plan{job, pickyJob}}
	retried   = scene{plans: []plan{job}, mishaps: 2}
	withOff   = scene{plans: []plan{job, off}, mishaps: 1}
	twiceLate = scene{plans: []plan{job, job}, mishaps: 1}
)

func (n scene) withDate() scene { n.dated = true; return n }

const saved, wasStale = "an early commit is saved", "a commit is stale"

func TestPromisesHold(t *testing.T) {
	explore.Holds(t, "two calls without ids", plain.model, saved, wasStale)
	explore.Holds(t, "a shared claim", shared.model, saved, wasStale)
	withIDs(t, "two deliveries", twice, saved, wasStale)
	withIDs(t, "one call and two mishaps", retried, saved, "a retry finds its own payment")
	withIDs(t, "a call-off", withOff, saved, "a job is called off")
	if explore.Large() {
		explore.Holds(t, "three calls without ids", scene{plans: []plan{{update, 0, x}, {picky, 0, x | y}, {hold, x, y}}}.model, saved)
		withIDs(t, "two deliveries and three mishaps", scene{plans: twice.plans, mishaps: 3}, saved)
		withIDs(t, "two deliveries, a call-off and a mishap", scene{plans: []plan{job, job, off}, mishaps: 1}, saved)
		withIDs(t, "a job, its call-off, a rival and a mishap", scene{plans: []plan{pickyJob, off, {update, 0, x}}, mishaps: 1}, saved)
	}
}

func withIDs(t *testing.T, name string, n scene, events ...string) {
	explore.Holds(t, name+", undated", n.model, events...)
	explore.Holds(t, name+", dated", n.withDate().model, events...)
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	rivals := scene{plans: []plan{{update, 0, x}, {update, 0, x}}}
	failing := scene{plans: []plan{pickyJob, off}}
	same := scene{plans: []plan{job, off}}

	explore.Needs(t, namesContent, rivals.model, trueValues)
	explore.Needs(t, namesVersion, rivals.model, trueValues)
	explore.Needs(t, namesShared, shared.model, trueValues)
	explore.Needs(t, namesID, failing.model, shownTruth)
	explore.Needs(t, holdsAll, rivals.model, inTurn)
	explore.Needs(t, staleFirst, same.model, placeKept)
	explore.Needs(t, keepsPlace, rivals.model, placeKept)
	explore.Needs(t, errorWaits, plain.model, shownTruth)
	explore.Needs(t, successWaits, rivals.model, trueOutcome)
	explore.Needs(t, repeatWaits, retried.model, trueOutcome)
	explore.Needs(t, refusalWaits, same.withDate().model, final)
	explore.Needs(t, freeWaits, twiceLate.model, paidOnce)
	explore.Needs(t, keepsFrames, retried.model, explore.Progress)
	explore.Needs(t, doubtStays, retried.withDate().model, trueOutcome)
	explore.Needs(t, retryNeedsID, plain.model, paidOnce)
	explore.Needs(t, newNumber, retried.model, trueOutcome)
	explore.Needs(t, twoEarlyRuns, rivals.model, fewRuns)
	explore.Needs(t, acquireWaits, shared.model, shownTruth)
	explore.Needs(t, ticketDefers, same.withDate().model, final)
}
