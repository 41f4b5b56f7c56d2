// Package dbg is a trial: it writes counts, means and maxima twice a second.
package dbg

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"time"
)

var (
	mu  sync.Mutex
	all = map[string]*[3]int64{}
	dir = os.Getenv("DBG")
	on  sync.Once
)

func Ms(name string, d time.Duration) { Note(name, d.Milliseconds()) }

func Note(name string, v int64) {
	if dir == "" {
		return
	}
	on.Do(func() { go run() })
	mu.Lock()
	e := all[name]
	if e == nil {
		e = new([3]int64)
		all[name] = e
	}
	e[0], e[1], e[2] = e[0]+1, e[1]+v, max(e[2], v)
	mu.Unlock()
}

func run() {
	f, _ := os.Create(dir + "/" + os.Args[1])
	if s, _ := time.ParseDuration(os.Getenv("PROF")); s > 0 {
		time.AfterFunc(s, func() {
			p, _ := os.Create(dir + "/" + os.Args[1] + ".prof")
			pprof.StartCPUProfile(p)
			time.AfterFunc(6*time.Second, pprof.StopCPUProfile)
		})
	}
	var last int64
	for range time.Tick(500 * time.Millisecond) {
		mu.Lock()
		was := all
		all = map[string]*[3]int64{}
		mu.Unlock()
		var u syscall.Rusage
		syscall.Getrusage(0, &u)
		used := u.Utime.Nano() + u.Stime.Nano()
		s := fmt.Sprintf("%s cpu=%d g=%d", time.Now().Format("05.0"), (used-last)/5e6, runtime.NumGoroutine())
		last = used
		for _, k := range slices.Sorted(maps.Keys(was)) {
			if e := was[k]; e[2] == 0 {
				s += fmt.Sprintf(" %s=%d", k, e[0])
			} else {
				s += fmt.Sprintf(" %s=%d/%d/%d", k, e[0], e[1]/e[0], e[2])
			}
		}
		fmt.Fprintln(f, s)
	}
}
