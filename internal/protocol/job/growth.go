package job

import (
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Grows reports whether a full shard refuses writes: one is a record's first, or the values get longer in all.
func Grows(writes []wire.Write, state func(claim int) State) bool {
	return growth(writes, state) > 0 || slices.ContainsFunc(writes, func(w wire.Write) bool { return state(int(w.Claim)).Version == 0 })
}

// OnRecords leaves out the writes that spend Once ids, which come first.
func OnRecords(writes []wire.Write, isID func(claim int) bool) []wire.Write {
	for len(writes) > 0 && isID(int(writes[0].Claim)) {
		writes = writes[1:]
	}
	return writes
}

// ToReserve is how many bytes a pin must have reserved for writes, in case its shard becomes full.
func ToReserve(writes []wire.Write, state func(claim int) State) int {
	return max(0, growth(writes, state)-wire.FreeGrowth*len(writes))
}

func growth(writes []wire.Write, state func(claim int) State) (bytes int) {
	for _, w := range writes {
		bytes += len(w.Value) - len(state(int(w.Claim)).Value)
	}
	return bytes
}
