package syncbench

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkCheckpointWays writes 512 MiB into a new file, writes over that, and reads it. Run it with -benchtime 1x.
func BenchmarkCheckpointWays(b *testing.B) {
	const size, step = 512 << 20, 256 << 10
	buf := must(unix.Mmap(-1, 0, step, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	must(rand.Read(buf))
	for range 3 {
		for _, way := range []string{"cached", "dropped", "direct"} {
			flags, path := unix.O_RDWR|unix.O_CREAT, filepath.Join(b.TempDir(), "checkpoint")
			if way == "direct" {
				flags |= unix.O_DIRECT
			}
			fd := must(unix.Open(path, flags, 0o600))
			timed := func(what string, do func(at int64)) {
				start, before := time.Now(), cpu()
				for at := int64(0); at < size; at += step {
					do(at)
				}
				fmt.Fprintf(os.Stdout, "%-8s %s %5d ms, cpu %4d ms;  ", way, what, time.Since(start).Milliseconds(), (cpu() - before).Milliseconds())
			}
			for _, use := range []string{"new", "reused"} {
				timed(use, func(at int64) {
					if put(fd, buf, at); way != "direct" {
						check(unix.SyncFileRange(fd, at, step, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
					}
					if way == "dropped" {
						check(unix.Fadvise(fd, at, step, unix.FADV_DONTNEED))
					}
				})
				save(fd)
			}
			reader := must(os.Open(path))
			timed("read", func(at int64) { must(reader.ReadAt(buf, at)) })
			fmt.Fprintln(os.Stdout)
			check(reader.Close())
			check(unix.Close(fd))
		}
	}
}
