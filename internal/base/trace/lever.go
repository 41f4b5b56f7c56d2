package trace

import (
	"os"
	"strconv"
	"time"
)

// Levers are drawn anew for each window, alike in all processes. They are for a trial, and must not ship.
var Window = int64(250*time.Millisecond) * int64(1+3*len(os.Getenv("LONG")))

var drawn, _ = strconv.Atoi(os.Getenv("DRAWN"))
var fixed, _ = strconv.Atoi(os.Getenv("FIXED"))

// LeversAt returns a window's levers, as bits.
func LeversAt(t int64) int {
	x := uint64(t/Window/2) * 0x9e3779b97f4a7c15
	x = (x ^ x>>31) * 0xbf58476d1ce4e5b9
	if x = x ^ x>>29; t/Window%2 == 1 {
		x = ^x // so that neighbours are each other's control
	}
	return int(x>>8)&drawn | fixed
}

// Lever reports whether one is on now.
func Lever(n int) bool { return (drawn|fixed)>>n&1 == 1 && LeversAt(time.Now().UnixNano())>>n&1 == 1 }

// Drawn reports whether a lever is in the trial.
func Drawn(n int) bool { return drawn>>n&1 == 1 }
