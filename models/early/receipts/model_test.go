package receipts

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

var liar, honest = scene{}.model, scene{honest: true}.model

func TestPromisesHold(t *testing.T) {
	const event = "an early commit is answered after a failover"
	explore.Holds(t, "a lying leader", liar, event)
	explore.Holds(t, "an honest leader", honest, event)
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	explore.Needs(t, continues, liar, liarPays)
	explore.Needs(t, lastEpoch, liar, liarPays)
	explore.Needs(t, twoParts, liar, liarPays)
	explore.Needs(t, sameEpoch, honest, honestSafe)
}
