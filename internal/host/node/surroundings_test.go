package node

import (
	"bufio"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
)

func TestUnreadLogHoldsNobodyUp(t *testing.T) {
	r, w := io.Pipe()
	q := newLogQueue(w)
	const written = 2 * queuedLines
	for i := range written {
		fmt.Fprintln(q, i)
	}
	read, dropped := 0, 0
	for lines := bufio.NewScanner(r); dropped == 0 && lines.Scan(); {
		if _, count, ok := strings.Cut(lines.Text(), " lines="); ok {
			_, _ = fmt.Sscan(count, &dropped)
		} else {
			read++
		}
	}
	if read < queuedLines || read+dropped != written {
		t.Errorf("of %d lines, %d were read and %d are said to be dropped", written, read, dropped)
	}
	fmt.Fprintln(q, "never read")
	q.close()
}

func TestHeadroomTakesNoMemoryOfItsOwn(t *testing.T) {
	t.Setenv("GOGC", "")
	defer TuneCollector()()
	var heap runtime.MemStats
	runtime.GC()
	if runtime.ReadMemStats(&heap); heap.HeapAlloc > 64<<20 {
		t.Errorf("%d MiB count against GOMEMLIMIT", heap.HeapAlloc>>20)
	}
	for heap, want := range map[[2]uint64]int{{0, 0}: 412, {64, 64}: 125, {1024, 1024}: 31, {1024, 0}: 18} {
		if got := gcPercent(heap[0]<<20, heap[1]<<20); got != want {
			t.Errorf("a heap of %d MiB, of which %d have pointers, may grow by %d%%, want %d", heap[0], heap[1], got, want)
		}
	}
}

func TestGarbageCannotFillAllOfGOMEMLIMIT(t *testing.T) {
	defer func(was int64) { goMemLimit = was }(goMemLimit)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	goMemLimit = 600 << 20
	if limitCollector(); debug.SetMemoryLimit(-1) > 540<<20 {
		t.Errorf("Go may take %d MiB of 600, beside what it does not count", debug.SetMemoryLimit(-1)>>20)
	}
}
