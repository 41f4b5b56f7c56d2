// Package trial has switches for timing, which change with the bench's phase.
package trial

import (
	"encoding/json"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"
)

type Switches struct {
	Name                                           string
	Old, NoWave, NoQuiet, NoMove, H, Nap, NoA, NoD bool
	Per, Longest, Beat, GC, A, B, C, D, E, F, G    int
}

var (
	all     []Switches
	current atomic.Pointer[Switches]
)

func init() {
	all = []Switches{{}}
	if v := os.Getenv("LL_VARIANTS"); v != "" {
		all = nil
		if err := json.Unmarshal([]byte(v), &all); err != nil {
			panic(err)
		}
	}
	current.Store(&all[0])
	if file := os.Getenv("LL_SWITCH"); file != "" {
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				s := new(Switches)
				if b, _ := os.ReadFile(file); json.Unmarshal(b, s) == nil {
					current.Store(s)
				}
			}
		}()
	}
}

func On() *Switches { return current.Load() }

func Phase(n int) {
	s := &all[n%len(all)]
	if current.Swap(s) != s {
		if s.GC == 0 {
			debug.SetGCPercent(100)
		} else {
			debug.SetGCPercent(s.GC)
		}
	}
}
