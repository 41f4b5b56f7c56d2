package relief

import (
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/models/explore"
)

func TestTheLeadMovesOnlyForCauseAndSeldom(t *testing.T) {
	explore.Holds(t, "three witnesses", model, "a slow host loses the lead", "a leader that overtakes writes loses the lead", "a trial of a far standby is undone")
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	lengthy.Test(t)
	for rule, promise := range map[explore.Rule]explore.Promise{
		compares: hasCause, lasts: hasCause, staysNear: hasCause, needsHarm: hasCause, comparesTo: hasCause, majority: hasCause,
		noConvict: notAConvict, rests: noChurn, restsAlike: noChurn, undoesOnce: noChurn,
	} {
		explore.Needs(t, rule, model, promise)
	}
}
