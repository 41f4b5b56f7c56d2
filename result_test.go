package lockledger_test

import (
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// A session notes a pin's write after the caller has its result. The race detector sees if the two meet.
func TestAResultCanBeReadWhileItsPinsAreWritten(t *testing.T) {
	t.Parallel()
	cluster, err := local.Start(t.Context(), t.TempDir(), local.Options{Witnesses: 3, Coordinators: 1, Shards: 2})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	c, err := lockledger.Open(t.Context(), cluster.Profile(), lockledger.WithAgents())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	a, b := "a", "b"
	for c.ShardOf(a) == c.ShardOf(b) {
		b += "b"
	}
	for want := uint64(1); want <= 3; want++ {
		result, err := c.Apply(t.Context(), lockledger.Add(a, 1), lockledger.Add(b, 1))
		if err != nil {
			t.Fatal(err)
		}
		read := make(chan [2]uint64)
		go func() { read <- [2]uint64{result.Version(a), result.Version(b)} }()
		result.Proof() // waits for the pin
		if got := <-read; got != [2]uint64{want, want} {
			t.Errorf("write %d has made the versions %v", want, got)
		}
	}
}
