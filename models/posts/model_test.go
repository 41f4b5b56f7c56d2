package posts

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

// The first shard has two records, the second two, and the third one.
const lowest, low, middle, beside, high = 0, 1, 2, 3, 4

type claims = [records]claim

var (
	debit, credit, look = claim{exclusive, -1}, claim{exclusive, 1}, claim{mode: read}

	feeInMiddle = job{claims{low: debit, middle: credit}, true, 1}
	twoAtHome   = job{claims{lowest: credit, middle: credit, beside: debit}, true, 1}
	collect     = job{claims{low: credit, middle: debit}, true, 1}
	feeOnTop    = job{claims{low: debit, middle: credit, high: credit}, true, 2}
	pastMiddle  = job{claims{lowest: debit, high: credit}, true, 2}
	feeBelow    = job{claims{lowest: credit, middle: debit}, true, 0}
	feeBetween  = job{claims{low: debit, middle: credit, high: debit}, true, 1}
	inOrder     = job{claims: claims{low: credit, middle: debit}}
	withinShard = job{claims: claims{middle: credit, beside: debit}}
	total       = job{claims: claims{lowest: look, middle: look, high: look}}
	readBeside  = job{claims: claims{low: look, beside: look}}

	kinds = []job{feeInMiddle, twoAtHome, collect, feeOnTop, pastMiddle, feeBelow, feeBetween, inOrder, withinShard, total, readBeside}
)

func with(jobs ...job) explore.Model[state] { return scene(jobs).model }

func TestPromisesHold(t *testing.T) {
	explore.Holds(t, "a floor and an overflow", with(feeInMiddle, feeInMiddle, collect), refused)
	explore.Holds(t, "two homes", with(feeInMiddle, feeOnTop, pastMiddle), waited)
	explore.Holds(t, "busy records that are not last", with(feeBelow, feeBetween, total))
	explore.Holds(t, "a reader", with(feeOnTop, total), waited)
	explore.Holds(t, "a wait through another record", with(feeInMiddle, withinShard, readBeside), waited)
	for a := 0; a < len(kinds) && explore.Large(); a++ {
		for b := a; b < len(kinds); b++ {
			for c := b; c < len(kinds); c++ {
				explore.Holds(t, fmt.Sprint("kinds ", a, b, c), with(kinds[a], kinds[b], kinds[c]))
			}
		}
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	explore.Needs(t, homeLast, with(feeBelow, total), modest)
	explore.Needs(t, pinsFirst, with(twoAtHome, job{claims: claims{lowest: credit}}), current)
	explore.Needs(t, barAtRun, with(feeInMiddle), balanced)
	explore.Needs(t, onlyIfDone, with(feeInMiddle, job{claims: claims{low: debit}}), exact)
	explore.Needs(t, staysOpen, with(feeInMiddle), current)
}
