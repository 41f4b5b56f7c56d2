package core

import (
	"iter"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// BulkBytes is about the most in one wire.Bulk, since a gateway can pass on nothing until all of it has come.
const BulkBytes = 256 << 10

// Lots splits deliveries into runs of at most so many bytes. A longer one goes alone, so that no other waits for it.
func Lots(deliveries []*wire.Delivery, bytes int) iter.Seq[[]*wire.Delivery] {
	return func(yield func([]*wire.Delivery) bool) {
		for len(deliveries) > 0 {
			n := 1
			for size := wire.Size(deliveries[0]); n < min(len(deliveries), wire.MaxBulk); n++ {
				if size += wire.Size(deliveries[n]); size > bytes {
					break
				}
			}
			if !yield(deliveries[:n]) {
				return
			}
			deliveries = deliveries[n:]
		}
	}
}
