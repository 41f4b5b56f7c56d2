package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// memoryOf returns a line of a node's status in the kernel, in bytes.
func (c *cluster) memoryOf(t *testing.T, node, field string) (bytes int) {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.pid(t, node)))
	must(t, err)
	_, line, _ := strings.Cut(string(status), field+":")
	_, err = fmt.Sscan(line, &bytes)
	must(t, err)
	return bytes << 10
}

func TestAWitnessWithALongLogStartsWithinItsMemory(t *testing.T) {
	lengthy.Test(t)
	const granted, logOfShard, value = 160 << 20, 100 << 20, 64 << 10
	t.Setenv("GOMEMLIMIT", fmt.Sprint(granted))
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
	defer cancel()
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1", "--shards", "2")
	c := open(ctx, t, cl.profile())
	for shard := range uint16(2) {
		var puts []lockledger.Step
		for n := range 8 {
			puts = append(puts, lockledger.Put(onShard(t, cl, fmt.Sprint(n, "/"), shard), make([]byte, value)))
		}
		for range logOfShard / value / len(puts) {
			_, err := c.Apply(ctx, puts...)
			must(t, err)
		}
	}
	cl.kill(t, "witness-0")
	cl.start(t, "witness-0")
	eventually(ctx, t, "the end of its start", func() bool {
		log, err := os.ReadFile(filepath.Join(cl.dir, "witness-0", "log"))
		must(t, err)
		return strings.Count(string(log), "msg=started") == 2
	})
	peak := cl.memoryOf(t, "witness-0", "VmHWM") - cl.memoryOf(t, "witness-0", "RssFile")
	if t.Logf("%d MiB", peak>>20); peak > granted {
		t.Error("it has passed its memory")
	}
}
