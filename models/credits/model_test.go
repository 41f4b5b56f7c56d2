package credits

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

// Each shard has an account and a fee account.
const lowAccount, lowFees, highAccount, highFees = 0, 1, 2, 3

var (
	debit, fee, look = claim{mode: exclusive, amount: -1}, claim{mode: credit, amount: 1}, claim{mode: read}

	payUp    = job{lowAccount: debit, highFees: fee}
	payAny   = job{lowFees: fee, highFees: fee}
	payDown  = job{lowFees: fee, highAccount: debit}
	topUp    = job{lowFees: fee, highFees: {credit, 1, 2}} // its floor may rest on another's credit
	collect  = job{lowAccount: {mode: exclusive, amount: 1}, highFees: debit}
	total    = job{lowAccount: look, lowFees: look, highFees: look}
	sameHome = job{highAccount: debit, highFees: fee}

	kinds = []job{payUp, payAny, payDown, topUp, collect, total, sameHome}
)

const shared, alone, refused = "credits share a lock", "a credit waits to be alone", "a job is refused"

// with has accounts that pay twice, and fee accounts that start at one value.
func with(fees int8, jobs ...job) explore.Model[state] {
	return scene{[records]int8{2, fees, 2, fees}, jobs}.model
}

func TestPromisesHold(t *testing.T) {
	explore.Holds(t, "three fees", with(0, payUp, payUp, payUp), shared, refused)
	explore.Holds(t, "an overflow", with(2, payUp, payAny, sameHome), alone, refused)
	explore.Holds(t, "a floor", with(0, payAny, topUp, collect), shared, alone, refused)
	explore.Holds(t, "a reader", with(0, payUp, payAny, total), shared)
	if !explore.Large() {
		return
	}
	var each func(jobs []job, from int, name string)
	each = func(jobs []job, from int, name string) {
		for fees := int8(0); fees < most && len(jobs) == maxJobs; fees++ {
			explore.Holds(t, fmt.Sprint("kinds", name, " from ", fees), with(fees, jobs...))
		}
		for n := from; n < len(kinds) && len(jobs) < maxJobs; n++ {
			each(append(jobs[:len(jobs):len(jobs)], kinds[n]), n, fmt.Sprint(name, " ", n))
		}
	}
	each(nil, 0, "")
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	explore.Needs(t, readsWait, with(0, payUp, total), current)
	explore.Needs(t, debitsWait, with(1, payAny, collect), current)
	explore.Needs(t, addersWait, with(1, payAny, collect), current)
	explore.Needs(t, noJumping, with(0, payAny, payAny, total), inTurn)
	explore.Needs(t, pledges, with(2, payUp, payAny), exact)
	explore.Needs(t, doubtWaits, with(0, payUp, topUp), exact)
	explore.Needs(t, onlyAdds, with(0, payUp, sameHome), balanced)
	explore.Needs(t, peeksRefuse, with(0, payUp), current)
	explore.Needs(t, feedAmounts, with(0, payUp, payUp), ordered)
}
