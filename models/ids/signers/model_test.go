package signers

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

func TestPromisesHold(t *testing.T) {
	explore.Holds(t, "two processes and two shards", model, "the other process writes on")
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	for rule, promise := range map[explore.Rule]explore.Promise{
		cosigned: spared, coversFrame: spared,
		barsNew: silenced, everyShard: silenced, barStays: silenced, fullFails: silenced, checkedAtRun: silenced,
	} {
		explore.Needs(t, rule, model, promise)
	}
}
