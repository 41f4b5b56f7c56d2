// Package syncbench times the ways to make a write of the log durable, with five writers on one disk.
package syncbench

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const writers, fileBytes, slot = 5, 32 << 20, 512 << 10

func must[T any](v T, err error) T { check(err); return v }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

type writer struct {
	log, end, directLog, directEnd int
	at, turn                       int64
}

func prepare(path string, size int) (buffered, direct int) {
	fd := must(unix.Open(path, unix.O_RDWR|unix.O_CREAT, 0o600))
	for at := 0; at < size; at += 256 << 10 {
		must(unix.Pwrite(fd, make([]byte, 256<<10), int64(at)))
	}
	check(unix.Fsync(fd))
	return fd, must(unix.Open(path, unix.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0))
}

func put(fd int, b []byte, at int64) { must(unix.Pwrite(fd, b, at)) }
func save(fd int)                    { check(unix.Fdatasync(fd)) }

func both(a, b func()) {
	var wg sync.WaitGroup
	wg.Go(a)
	b()
	wg.Wait()
}

var ways = []struct {
	name string
	do   func(w *writer, b []byte)
}{
	{"two syncs", func(w *writer, b []byte) { put(w.log, b, w.at); save(w.log); put(w.end, b[:65], 0); save(w.end) }},
	{"one copy", func(w *writer, b []byte) { put(w.log, b, w.at); save(w.log) }},
	{"slots at the head", func(w *writer, b []byte) {
		put(w.log, b, w.at)
		put(w.log, b, 4096+w.turn*slot)
		save(w.log)
	}},
	{"slots, end unsynced", func(w *writer, b []byte) {
		put(w.log, b, w.at)
		put(w.log, b, 4096+w.turn*slot)
		save(w.log)
		put(w.end, b[:65], 0)
	}},
	{"second file, at once", func(w *writer, b []byte) {
		both(func() { put(w.end, b, 4096+w.turn*slot); save(w.end) }, func() { put(w.log, b, w.at); save(w.log) })
	}},
	{"second file, in turn", func(w *writer, b []byte) {
		put(w.end, b, 4096+w.turn*slot)
		check(unix.SyncFileRange(w.end, 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		put(w.log, b, w.at)
		save(w.log)
		save(w.end)
	}},
	{"second file, direct", func(w *writer, b []byte) {
		both(func() { put(w.directEnd, b, 4096+(2+w.turn)*slot) }, func() { put(w.log, b, w.at); save(w.log) })
	}},
}

func cpu() time.Duration {
	var u unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkWays starts the five writes together, as a batch does, and reports when the third has ended.
// The ways take turns, so that other load on the disk hits them alike. Run it with -benchtime 1x.
func BenchmarkWays(b *testing.B) {
	var all []*writer
	for range writers {
		w, dir := new(writer), b.TempDir()
		w.log, w.directLog = prepare(filepath.Join(dir, "log"), fileBytes)
		w.end, w.directEnd = prepare(filepath.Join(dir, "end"), 5*slot)
		all = append(all, w)
	}
	for _, size := range []int{16 << 10, 64 << 10, 256 << 10} {
		batch := must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
		must(rand.Read(batch))
		third, used := make([][]time.Duration, len(ways)), make([]time.Duration, len(ways))
		for range 30 {
			for i, way := range ways {
				before := cpu()
				for range 20 {
					var wg sync.WaitGroup
					took, start := make([]time.Duration, writers), time.Now()
					for j, w := range all {
						if w.turn, w.at = 1-w.turn, w.at+int64(size); w.at < 4*slot || w.at+int64(size) > fileBytes {
							w.at = 4 * slot
						}
						wg.Go(func() { way.do(w, batch); took[j] = time.Since(start) })
					}
					wg.Wait()
					slices.Sort(took)
					third[i] = append(third[i], took[2])
				}
				used[i] += cpu() - before
			}
		}
		for i, way := range ways {
			t := third[i]
			slices.Sort(t)
			fmt.Fprintf(os.Stdout, "%3d KiB %-22s p50 %5d p90 %5d cpu %4d µs\n", size>>10, way.name,
				t[len(t)/2].Microseconds(), t[len(t)*9/10].Microseconds(), used[i].Microseconds()/int64(writers*len(t)))
		}
	}
}
