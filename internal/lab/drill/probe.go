package drill

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// probe prints: tenths of a second, goroutines, runnable ones, collections, cores of the process and of the nodes, the worst sleep.
func probe() {
	if os.Getenv("PROF") != "" {
		f, _ := os.Create("cpu.prof")
		pprof.StartCPUProfile(f)
		runtime.SetMutexProfileFraction(10)
		time.AfterFunc(3500*time.Millisecond, func() {
			pprof.StopCPUProfile()
			m, _ := os.Create("mutex.prof")
			pprof.Lookup("mutex").WriteTo(m, 0)
		})
	}
	fs, _ := procfs.NewDefaultFS()
	used := func() (own, sys, idle float64) {
		var u syscall.Rusage
		syscall.Getrusage(0, &u)
		st, _ := fs.Stat()
		for c := 29; c < 32; c++ {
			idle += st.CPU[int64(c)].Idle
		}
		return float64(u.Utime.Nano()) / 1e9, float64(u.Stime.Nano()) / 1e9, idle
	}
	began, last := time.Now(), time.Now()
	u0, s0, i0 := used()
	for time.Since(began) < 4*time.Second {
		var worst time.Duration
		for time.Since(last) < 400*time.Millisecond {
			t := time.Now()
			time.Sleep(time.Millisecond)
			worst = max(worst, time.Since(t))
		}
		m := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/memory/classes/total:bytes"}}
		metrics.Read(m)
		u, s, i := used()
		d := time.Since(last).Seconds()
		fmt.Printf("T P%d g%dk r%d gc%d %dM u%.0f s%.0f idle%.1f z%d\n", time.Since(began).Milliseconds()/100, runtime.NumGoroutine()/1000, m[0].Value.Uint64(), m[1].Value.Uint64(), m[2].Value.Uint64()>>20, (u-u0)/d, (s-s0)/d, (i-i0)/d, worst.Milliseconds())
		u0, s0, i0, last = u, s, i, time.Now()
	}
}
