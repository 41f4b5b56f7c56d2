package local

import (
	"fmt"
	"math/rand/v2"
)

// newHost draws one of 16 million loopback addresses for a cluster. Nothing holds
// the ports of a stopped cluster, so on a shared address a new one could take them.
func newHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}
