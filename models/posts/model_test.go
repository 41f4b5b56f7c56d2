package posts

import (
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

// The first shard has a fee account and an account, the second two accounts, and the third one.
const fees, low, middle, beside, high = 0, 1, 2, 3, 4

type claims = [records]claim

var (
	debit, credit, look = claim{exclusive, -1}, claim{exclusive, 1}, claim{mode: read}

	feeFromAbove = job{claims{fees: credit, middle: debit}, true, 0}
	homeBetween  = job{claims{low: debit, middle: credit, high: debit}, true, 1}
	homeAbove    = job{claims{fees: debit, middle: credit}, true, 1}
	collect      = job{claims{fees: debit, high: credit}, true, 0}
	inOrder      = job{claims: claims{low: credit, middle: debit}}
	withinShard  = job{claims: claims{fees: credit, low: debit}}
	total        = job{claims: claims{fees: look, middle: look, high: look}}
	twoAbove     = job{claims{fees: credit, middle: debit, beside: credit}, true, 0}
	pastMiddle   = job{claims{fees: credit, beside: debit, high: credit}, true, 0}
	readBeside   = job{claims: claims{fees: look, beside: look}}
	feesBelow    = job{claims{fees: debit, middle: credit, high: debit}, true, 1}
	lentBoth     = job{claims{fees: credit, middle: debit, high: debit}, true, 0}

	kinds = []job{twoAbove, pastMiddle, readBeside, feesBelow, feeFromAbove, lentBoth, homeBetween, homeAbove, collect, inOrder, withinShard, total}
)

func with(jobs ...job) explore.Model[state] { return scene(jobs).model }

func TestPromisesHold(t *testing.T) {
	explore.Holds(t, "a floor and an overflow", with(feeFromAbove, feeFromAbove, collect), refused)
	explore.Holds(t, "two homes", with(feeFromAbove, homeAbove), yielded)
	explore.Holds(t, "a reader", with(feeFromAbove, total), yielded)
	explore.Holds(t, "a wait through another record", with(feeFromAbove, withinShard, inOrder), yielded)
	explore.Holds(t, "a wait through another pin", with(feeFromAbove, twoAbove, readBeside), yielded)
	for a := 0; a < len(kinds) && explore.Large(); a++ {
		for b := a; b < len(kinds); b++ {
			for c := b; c < len(kinds); c++ {
				explore.Holds(t, fmt.Sprint("kinds ", a, b, c), with(kinds[a], kinds[b], kinds[c]))
			}
		}
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	explore.Needs(t, pinsFirst, with(feeFromAbove, inOrder), current)
	explore.Needs(t, barAtRun, with(feeFromAbove), balanced)
	explore.Needs(t, onlyIfDone, with(feeFromAbove, inOrder), exact)
	explore.Needs(t, staysOpen, with(feeFromAbove), current)
	explore.Needs(t, yields, with(feeFromAbove, total), explore.Progress)
	explore.Needs(t, yieldsAtPins, with(collect, pastMiddle, readBeside), explore.Progress)
	explore.Needs(t, spreads, with(feeFromAbove, twoAbove, readBeside), explore.Progress)
	explore.Needs(t, otherHomes, with(collect, feesBelow), explore.Progress)
	explore.Needs(t, withdrawFirst, with(feeFromAbove, inOrder), balanced)
}
