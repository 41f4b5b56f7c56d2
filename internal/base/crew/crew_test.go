package crew

import (
	"slices"
	"sync"
	"testing"
	"time"
)

func TestEachNumberIsDoneOnceBeforeEachReturns(t *testing.T) {
	c := New(4)
	defer c.Close()
	got, want := make([]int, MaxShares), make([]int, MaxShares)
	for round := range 10_000 {
		n := 1 + round%MaxShares
		c.Each(n, func(i int) { got[i]++ })
		for i := range n {
			want[i]++
		}
		if !slices.Equal(got, want) {
			t.Fatalf("after round %d: %v, want %v", round, got, want)
		}
	}
}

func TestNumbersAreDoneSideBySide(t *testing.T) {
	c := New(3)
	defer c.Close()
	var begun sync.WaitGroup
	begun.Add(3)
	ended := make([]bool, 3)
	c.Each(3, func(i int) {
		begun.Done()
		begun.Wait() // for ever, unless all run at once
		ended[i] = true
	})
	if slices.Contains(ended, false) {
		t.Fatalf("ended: %v", ended)
	}
}

// BenchmarkEach has four tasks of 100 µs after a pause, so any more than that is the cost of sharing them.
func BenchmarkEach(b *testing.B) {
	spin := func(d time.Duration) {
		for start := time.Now(); time.Since(start) < d; { //nolint:revive // spinning is all that it does
		}
	}
	c := New(4)
	defer c.Close()
	for _, pause := range []time.Duration{0, 300 * time.Microsecond} {
		b.Run(pause.String(), func(b *testing.B) {
			var took time.Duration
			for b.Loop() {
				spin(pause)
				start := time.Now()
				c.Each(4, func(int) { spin(100 * time.Microsecond) })
				took += time.Since(start)
			}
			b.ReportMetric(float64(took)/float64(b.N), "ns/op")
		})
	}
}
