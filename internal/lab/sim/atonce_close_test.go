package sim_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
)

// The client has yet to notice that the home is down, so it has tried the other shard.
func TestClosingFreesATryWhoseHomeIsDown(t *testing.T) {
	w := start(t, sim.Config{Shards: 2})
	c, other, names := regular(t, w, time.Minute), regular(t, w, 0), onEachShard(w, "")
	w.Drop(inShard(0))
	c.Acquire(exclusive(names)...)
	w.Run(10 * time.Millisecond)
	if other.Try(sim.Exclusive(names[1])).AwaitGrant(10 * time.Millisecond) {
		t.Fatal("no try is held")
	}
	for _, shard := range []uint16{1, 0} {
		c.Do(shard, func() { c.Session(shard).Close(func() {}) })
	}
	w.Run(time.Second)
	wantFree(t, other, names[1])
}
