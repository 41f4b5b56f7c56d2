package hold_test

import (
	"strings"
	"testing"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// An accomplice relays true frames on many links, and the leader stamps one in each batch.
func TestACopyOfAKeyPutsNoWriteBack(t *testing.T) {
	const links = 200
	passedBy := func(key int) (batches int) {
		w := newWitness(t)
		var flood []wire.Frame
		for n := range wire.ShortID(links) {
			c := w.Open(100+n, w.Client(cluster.Worker, key))
			flood = append(flood, c.Frame(write(1), lt.Commit(1, strings.Repeat("x", 60<<10))))
			w.relay(c, flood[n])
		}
		victim := w.Worker(1)
		w.relay(victim, victim.Frame(write(1)))
		for batches < links && !w.holds(late, flood[batches]) {
			batches++
		}
		return batches
	}
	if n := passedBy(1); n > 2 {
		t.Errorf("another key puts %d batches ahead of the write", n)
	}
	knownbug.Shows(t, "key-copy-delays-writes", passedBy(0) >= links/2, "a hundred batches pass a write, and none is held")
}
