//go:build !race

package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Each holder acknowledges its reply at once and renews every second, but its frames wait before they are stamped.
func TestHoldersWhoseFramesWaitKeepTheirSessions(t *testing.T) {
	lost := func(wait int) (n int) {
		c := newCrowd(t, 0)
		table := namesIn(c.Log, "", 8)
		c.write(table, wire.MaxValue)
		var holders []*lt.Client
		for _, name := range namesIn(c.Log, "lock", 40) {
			holder := c.client()
			holder.Lease = time.Minute
			if c.answer(holder, lt.Acquire(1, lock.Exclusive, name), lt.Get(2, table...)) != 0 {
				t.Fatal("a read is refused")
			}
			holders = append(holders, holder)
		}
		var sent [][]wire.Frame
		for second := range 8 {
			var frames []wire.Frame
			for _, holder := range holders {
				frames = append(frames, holder.Frame())
			}
			if sent = append(sent, frames); second >= wait {
				c.Stamp(slices.Clone(sent[second-wait])...)
			}
			c.Age(time.Second)
		}
		for _, f := range sent[len(sent)-1] {
			if c.Ledger.Fit(&f) == ledger.Never {
				n++
			}
		}
		return n
	}
	if n := lost(1); n > 0 {
		t.Errorf("%d holders are dropped after a wait of a second", n)
	}
	n := lost(5)
	knownbug.Shows(t, "overload-drops-live-sessions", n > 0, fmt.Sprintf("%d holders with a lease of a minute are dropped, since their frames waited 5 s", n))
}
