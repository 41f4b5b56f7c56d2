package syncbench

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkBeside times five logs of 16 KiB writes while two checkpoints are written at 128 MiB a second. Run it with -benchtime 1x.
func BenchmarkBeside(b *testing.B) {
	var all []*writer
	for range writers {
		w, dir := new(writer), b.TempDir()
		w.log, _ = prepare(filepath.Join(dir, "log"), fileBytes)
		w.end, _ = prepare(filepath.Join(dir, "end"), 4096)
		all = append(all, w)
	}
	buf := must(unix.Mmap(-1, 0, 4<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	must(rand.Read(buf))
	kinds := []struct {
		name   string
		step   int64
		direct bool
	}{{"none", 0, false}, {"64 KiB", 64 << 10, false}, {"256 KiB", 256 << 10, false}, {"1 MiB", 1 << 20, false}, {"4 MiB", 4 << 20, false}, {"256 KiB, direct", 256 << 10, true}}
	third := make([][]time.Duration, len(kinds))
	for range 15 {
		for i, k := range kinds {
			var done atomic.Bool
			var beside sync.WaitGroup
			for n := 0; n < 2 && k.step > 0; n++ {
				flags := unix.O_RDWR | unix.O_CREAT
				if k.direct {
					flags |= unix.O_DIRECT
				}
				fd := must(unix.Open(filepath.Join(b.TempDir(), "checkpoint"), flags, 0o600))
				beside.Go(func() {
					for at, start := int64(0), time.Now(); !done.Load(); at += k.step {
						time.Sleep(time.Duration(at*int64(time.Second)/(128<<20)) - time.Since(start))
						put(fd, buf[:k.step], at)
						check(unix.SyncFileRange(fd, at, k.step, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
					}
					check(unix.Close(fd))
				})
			}
			for range 150 {
				var wg sync.WaitGroup
				took, start := make([]time.Duration, writers), time.Now()
				for j, w := range all {
					if w.turn, w.at = 1-w.turn, w.at+16<<10; w.at < 4*slot || w.at+16<<10 > fileBytes {
						w.at = 4 * slot
					}
					wg.Go(func() { ways[3].do(w, buf[:16<<10]); took[j] = time.Since(start) })
				}
				wg.Wait()
				slices.Sort(took)
				third[i] = append(third[i], took[2])
			}
			done.Store(true)
			beside.Wait()
		}
	}
	for i, k := range kinds {
		t := third[i]
		slices.Sort(t)
		fmt.Fprintf(os.Stdout, "%-16s p50 %5d p90 %5d p99 %5d µs\n", k.name, t[len(t)/2].Microseconds(), t[len(t)*9/10].Microseconds(), t[len(t)*99/100].Microseconds())
	}
}
