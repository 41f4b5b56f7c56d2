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

// Variants is how many variants of the pace take turns, each for two windows.
var Variants, _ = strconv.Atoi(os.Getenv("VARIANTS"))

// VariantAt returns the variant at a time.
func VariantAt(t int64) int {
	if Variants == 0 {
		return 0
	}
	turn := t / Window / 2
	return int((turn + turn/int64(Variants)*3) % int64(Variants))
}

// Pace is one variant.
type Pace struct {
	Least, Most time.Duration // between batches, in µs
	Share       int           // of the clients that must have answered, in percent
	Strict      bool          // no third batch is in flight
	Patient     bool          // an urgent frame waits too
	Grace, Keep bool          // a frame waits for a wave that has begun; a wave outlasts a frame
	Idle        bool          // the leader also waits with nothing in flight
	Quiet       time.Duration // a busy client sends no frame by the clock
}

var paces = []Pace{
	0: {},
	1: {Grace: true},
	2: {Keep: true},
	3: {Grace: true, Keep: true},
	4: {Grace: true, Keep: true, Quiet: 3},
	5: {Grace: true, Keep: true, Least: 1500},
	6: {Grace: true, Keep: true, Most: 2000, Share: 75, Quiet: 3},
	7: {Grace: true, Keep: true, Least: 1000},
	8: {Grace: true, Keep: true, Most: 2000, Share: 90, Quiet: 3, Least: 900},
	9: {Grace: true, Keep: true, Most: 2200, Share: 75, Quiet: 3, Least: 900, Strict: true, Patient: true},
}

// PaceNow returns the present variant.
func PaceNow() *Pace { return &paces[VariantAt(time.Now().UnixNano())] }
