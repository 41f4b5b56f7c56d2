package anyformat

import (
	"testing"

	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
)

func TestEveryOldChargeKeepsItsNameAndKind(t *testing.T) {
	kinds := []evidence.Kind{evidence.KindFinding, evidence.KindReport, evidence.KindProof} // 32 numbers each
	for number, name := range format1.Charges() {
		if name == "" {
			continue
		}
		if c, err := chargeNamed(name); err != nil || c.String() != name || c.Kind() != kinds[number/32] {
			t.Errorf("the %s %s has become the %s %v: %v", kinds[number/32], name, c.Kind(), c, err)
		}
	}
}
