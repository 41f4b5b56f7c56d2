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
		"-epochs 2 -headers 2 -restarts 1 -live",
		"-epochs 3 -headers 2 -restarts 0",
		"-marker -restarts 3",
	}, []string{
		"-off trustdisk -epochs 2 -headers 2 -restarts 1 -live",
		"-off nofresh -epochs 2 -headers 2 -restarts 1 -live",
		"-off recsign -epochs 2 -headers 2 -restarts 1 -live",
		"-off nosync -epochs 2 -headers 2 -restarts 1 -live",
		"-off restamp -epochs 3 -headers 2 -restarts 0",
		"-off nojump -live -epochs 3 -headers 1 -restarts 0",
		"-off freefield -epochs 2 -headers 3 -restarts 0",
		"-off dropbare -epochs 2 -headers 2 -restarts 1",
		"-off keepbare -epochs 2 -headers 2 -restarts 0",
		"-off noconfirm -marker -restarts 3",
	})
}
