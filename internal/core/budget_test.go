package core

import (
	"reflect"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
)

// taken adds up every field, so that a new holder cannot be left out.
func taken(b Budget, shards int) (sum int64) {
	times := int64(1)
	for field, value := range reflect.ValueOf(b).Fields() {
		if field.Name == "Allowance" {
			times = int64(shards)
		}
		sum += times * value.Int()
	}
	return sum
}

func TestABudgetsPartsFitTheMemory(t *testing.T) {
	for _, shards := range []int{1, 2, 8} {
		least := int64(24+128*shards) << 20 // for data in transit
		for memory := int64(128 << 20); memory < 1<<40; memory += memory / 3 {
			over := taken(NewBudget(memory, shards), shards) - memory
			if over > least || over > 0 && memory >= 16*least+64<<20 {
				t.Errorf("%d shards in %d MiB take %d MiB more", shards, memory>>20, over>>20)
			}
		}
	}
}

func TestASmallNodesPartsFitItsMemory(t *testing.T) {
	const memory = 400 << 20
	knownbug.Shows(t, "small-node-passes-its-memory", taken(NewBudget(memory, 1), 1) > memory, "the parts add up to more than the memory")
}
