package main

import (
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/models/modeltest"
)

// runs.txt has the larger searches, and one for every safeguard.
func TestRulesHoldAndSafeguardsAreNeeded(t *testing.T) {
	lengthy.Test(t)
	modeltest.Check(t, []string{
		"-scene locks -rogue 0 -lemma",
		"-scene writers -rogue 1 -renewals 0 -eager -lemma",
		"-scene transfer -rogue 0 -renewals 0 -eager -lemma",
	}, []string{
		"-rules format1",
		"-off firstsent -scene locks -rogue 0",
		"-off margin -scene locks -rogue 0",
		"-off current -scene locks -rogue 0",
		"-off bar -scene transfer -rogue 0 -renewals 0",
		"-off firstframe -scene transfer-twins -rogue 0 -renewals 0",
		"-off keeplonger -scene apply -rogue 0 -renewals 0",
	})
}
