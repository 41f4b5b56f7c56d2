package disk

import (
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestWhatItTakesToLoseAWriteUnnoticed(t *testing.T) {
	lengthy.Test(t)
	for name, want := range map[string]struct {
		design
		garblingLoses bool
		leastFaults   string
	}{
		"blanks and a copy, as built": {design{blanks: true, copies: true}, false, "1 garbled + 1 stale; 0 garbled + 2 stale"},
		"blanks alone":                {design{blanks: true}, false, "0 garbled + 1 stale"},
		"two syncs, as in 0.5.0":      {design{copies: true, twoSyncs: true}, false, "1 garbled + 1 stale; 0 garbled + 2 stale"},
		"two syncs and always a copy": {design{copies: true, twoSyncs: true, allCopied: true}, false, "2 garbled + 1 stale; 1 garbled + 2 stale; 0 garbled + 3 stale"},
		"a copy alone, as in 0.4.0":   {design{copies: true}, true, "2 garbled + 0 stale; 1 garbled + 1 stale; 0 garbled + 2 stale"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := want.search()
			t.Logf("%d disks, %d starts", len(c.cutSeen), c.starts)
			if c.falseAlarm || c.caughtAlarm && want.copies {
				t.Error("a power cut passes for damage")
			}
			if c.garblingLoses() != want.garblingLoses || c.leastFaults() != want.leastFaults {
				t.Errorf("a write is lost by %s; by garbling alone: %v", c.leastFaults(), c.garblingLoses())
			}
		})
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	lengthy.Test(t)
	falseAlarm := func(c *search) bool { return c.falseAlarm }
	for without, broken := range map[safeguard]func(*search) bool{
		pattern:     (*search).garblingLoses,
		extent:      (*search).garblingLoses,
		knownSlots:  (*search).garblingLoses,
		secondSync:  func(c *search) bool { return c.losses[faults{stale: 1}] },
		filling:     falseAlarm,
		withdrawing: falseAlarm,
		endFirst:    falseAlarm,
	} {
		t.Run(string(without), func(t *testing.T) {
			t.Parallel()
			if !broken(design{blanks: true, copies: true, without: without}.search()) {
				t.Error("nothing goes wrong without it")
			}
		})
	}
}
