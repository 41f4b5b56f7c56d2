package node

import (
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"
)

// A trial: while the file $LL_PROF/go exists, the node is profiled.
func init() {
	dir := os.Getenv("LL_PROF")
	if dir == "" || len(os.Args) < 3 || os.Args[1] == "bench" {
		return
	}
	name := "x"
	for _, a := range os.Args {
		for _, p := range strings.Split(a, "/") {
			if strings.HasPrefix(p, "witness-") || strings.HasPrefix(p, "coordinator-") {
				name = p
			}
		}
	}
	go func() {
		until := func(there bool) {
			for {
				if _, err := os.Stat(dir + "/go"); (err == nil) == there {
					return
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		file := func(kind string) *os.File { f, _ := os.Create(fmt.Sprint(dir, "/", name, ".", kind)); return f }
		until(true)
		runtime.GC()
		_ = pprof.Lookup("allocs").WriteTo(file("a0"), 0)
		_ = pprof.StartCPUProfile(file("cpu"))
		for i := 0; i < 100 && os.Getenv("GCS") != ""; i++ {
			runtime.GC()
			time.Sleep(20 * time.Millisecond)
		}
		until(false)
		pprof.StopCPUProfile()
		runtime.GC()
		_ = pprof.Lookup("allocs").WriteTo(file("a1"), 0)
		_ = pprof.Lookup("goroutine").WriteTo(file("g"), 1)
	}()
}
