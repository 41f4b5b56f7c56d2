package respites

import (
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestAHolderStopsBeforeItsLocksCanExpire(t *testing.T) {
	visits, trace := model{}.search()
	if trace != nil {
		t.Fatal(strings.Join(trace, "; "))
	}
	t.Logf("%d states", len(visits))
	if !slices.ContainsFunc(visits, func(v visit) bool { return v.trust > 0 && v.notices() > 0 }) {
		t.Error("no holder outlasts its lease and a notice")
	}
}

func TestEachSafeguardIsNeeded(t *testing.T) {
	lengthy.Test(t)
	for _, g := range safeguards {
		t.Run(string(g), func(t *testing.T) {
			_, trace := model{g}.search()
			if trace == nil {
				t.Fatal("nothing goes wrong without it")
			}
			t.Log(strings.Join(trace, "; "))
		})
	}
}
