package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// Values of this size take the most beyond what they count for.
func TestWritersWithoutEndKeepWitnessesWithinTheirMemory(t *testing.T) {
	lengthy.Test(t)
	const granted, size, writers = 400 << 20, 32<<10 + 1, 32
	t.Setenv("GOMEMLIMIT", fmt.Sprint(granted))
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
	defer cancel()
	witnesses := []string{"witness-0", "witness-1", "witness-2"}
	cl := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1")
	c := open(ctx, t, cl.profile(), lockledger.WithLease(patience))
	name := func(writer, i int) string { return fmt.Sprint("doc/", writer, "/", i) }
	value := func(name string) string { return fmt.Sprintf("%-*s", size, name) }
	var saved [writers]int
	var refusals [writers]error
	var writing sync.WaitGroup
	for w := range writers {
		writing.Go(func() {
			for ; saved[w] < granted/size; saved[w]++ {
				if refusals[w] = put(ctx, c, name(w, saved[w]), value(name(w, saved[w]))); refusals[w] != nil {
					return
				}
			}
		})
	}
	writing.Wait()
	for _, err := range refusals {
		wantError(t, err, lockledger.ErrFull)
	}
	servesWithin := func() {
		t.Helper()
		for w, n := range saved {
			var names []string
			for i := range n {
				names = append(names, name(w, i))
			}
			for some := range slices.Chunk(names, 32) {
				values, err := c.Get(ctx, some...)
				must(t, err)
				if !slices.EqualFunc(some, values, func(name string, v []byte) bool { return string(v) == value(name) }) {
					t.Fatalf("one of %q has another value", some)
				}
			}
		}
		succeed(ctx, t, "backup", "--profile", filepath.Join(cl.dir, "operator"), filepath.Join(t.TempDir(), "backup"))
		for _, w := range witnesses {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", cl.pid(t, w)))
			must(t, err)
			_, line, _ := strings.Cut(string(status), "VmHWM:")
			var peak int
			if _, err := fmt.Sscan(line, &peak); err != nil || peak<<10 > granted {
				t.Errorf("%s has had %d MiB (%v)", w, peak>>10, err)
			}
		}
	}
	servesWithin()
	cl.kill(t, witnesses...)
	cl.start(t, witnesses...)
	servesWithin()
}
