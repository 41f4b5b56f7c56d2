package trace

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"
)

// Usage is a place among the Values of a Used event. Each counts from the start of the process.
type Usage int

// Those places. The times are in nanoseconds.
const (
	User Usage = iota
	System
	Runnable // its threads have waited for a processor, on Linux
	Sending  // in writes to sockets, which on one machine include the receiver's half of TCP
	Receiving
	Sends
	Collections
	Switches // how often a thread has gone to sleep
)

var (
	sockets     [Sends + 1]atomic.Int64
	collections int64 // at the last noteUsage
)

// Socket ends a read or a write that never waits, which began at a time from Now.
func Socket(use Usage, began int64) {
	if !on {
		return
	}
	if sockets[use].Add(Now() - began); use == Sending {
		sockets[Sends].Add(1)
	}
}

func noteUsage() {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only on a bad argument
	var gc debug.GCStats
	if debug.ReadGCStats(&gc); gc.NumGC > collections {
		collections = gc.NumGC
		Note(Collected, gc.LastGC.UnixNano())
	}
	Note(Used, u.Utime.Nano(), u.Stime.Nano(), runnable(), sockets[Sending].Load(), sockets[Receiving].Load(), sockets[Sends].Load(), collections, u.Nvcsw)
	var ticks int64
	if b, err := os.ReadFile("/proc/stat"); err == nil {
		var other string
		_, _ = fmt.Sscan(string(b), &other, &other, &other, &other, &other, &other, &other, &other, &ticks)
	}
	Note(Stolen, ticks*int64(10*time.Millisecond))
}

func runnable() (total int64) {
	threads, _ := filepath.Glob("/proc/self/task/*/schedstat")
	for _, path := range threads {
		var ran, waited int64
		if b, err := os.ReadFile(path); err == nil {
			_, _ = fmt.Sscan(string(b), &ran, &waited)
		}
		total += waited
	}
	return total
}
