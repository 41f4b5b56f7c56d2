package leases

import (
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/models/explore"
)

var oneNew, twoNew = scene{newcomers: 1}.model, scene{newcomers: 2}.model

func TestPromisesHold(t *testing.T) {
	const event = "the holder lives on the new set's respites"
	explore.Holds(t, "ABC to BCD", oneNew, event)
	if explore.Large() {
		explore.Holds(t, "ABC to BCD, with old disks", scene{1, true}.model, event)
		explore.Holds(t, "ABC to CDE, with old disks", scene{2, true}.model, event)
		explore.Holds(t, "ABC to DEF, with old disks", scene{3, true}.model, event)
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	lengthy.Test(t)
	explore.Needs(t, stopEndsRespites, twoNew, cleanSlate)
	explore.Needs(t, onlyGood, scene{2, true}.model, cleanSlate)
	explore.Needs(t, onlyListed, scene{2, true}.model, cleanSlate)
	explore.Needs(t, firstBatch, twoNew, cleanSlate)
	explore.Needs(t, noticesInSet, oneNew, oneHolder)
	explore.Needs(t, respitesInSet, oneNew, oneHolder)
	explore.Needs(t, learnersWait, twoNew, oneHolder)
}
