package files

import (
	"testing"

	"github.com/lockledger/lockledger/models/explore"
)

var small = scene{orders: 3}.model

func TestPromisesHold(t *testing.T) {
	events := []string{"a shard skips a file", "the client leaves a skipped file", "the client follows a change of keys"}
	explore.Holds(t, "three orders", small, events...)
	explore.Holds(t, "four orders", scene{orders: 4}.model, events...)
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	for rule, promise := range map[explore.Rule]explore.Promise{
		namesPredecessor: includesPast, firstDecides: ownerOnly, currentKey: ownerOnly,
		needsHandOver: trueSets, trustedSigners: trueSets, byShard: trueSets, savesFile: forwardOnly,
		keepsAll: explore.Progress, passesSkipped: explore.Progress, judgesByEpoch: noFalseBlame, lackingAcquits: noFalseBlame,
	} {
		explore.Needs(t, rule, small, promise)
	}
	// That needs no thief either.
	explore.Needs(t, firstDecides, small, includesPast)
}
