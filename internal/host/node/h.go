package node

import (
	"github.com/lockledger/lockledger/internal/base/crew"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"os"
)

type hurried struct{ *crew.Crew }

func (hurried) Lanes(b int) int { return min(b/4096, 4) }
func newHurried() ledger.Crew {
	if os.Getenv("H") == "" {
		return nil
	}
	return hurried{crew.New(4)}
}
