package node

import (
	"runtime"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestThreadsStayWithinTheirBounds(t *testing.T) {
	for _, c := range []struct {
		role         cluster.Role
		shards, most int
		cores        float64
		want         int
	}{
		{cluster.Witness, 1, 32, 0, 3},
		{cluster.Witness, 1, 32, 1.8, 3}, // the main job
		{cluster.Witness, 1, 32, 2.2, 4}, // its burst
		{cluster.Coordinator, 1, 32, 0, 4},
		{cluster.Coordinator, 1, 32, 3.4, 4},
		{cluster.Coordinator, 1, 32, 3.6, 5},
		{cluster.Coordinator, 2, 32, 0, 6},
		{cluster.Witness, 3, 32, 0, 9},
		{cluster.Witness, 0, 32, 0, 3},
		{cluster.Witness, 1, 2, 2, 2},
		{cluster.Coordinator, 1, 12, 10, 12},
	} {
		if got := newThreads(c.role, c.shards, c.most).after(c.cores); got != c.want {
			t.Errorf("%+v: %d threads", c, got)
		}
	}
}

func TestThreadsRiseAtOnceAndFallSlowly(t *testing.T) {
	threads, n := newThreads(cluster.Witness, 1, 32), leastThreads
	for range 5 {
		n = threads.after(float64(n))
	}
	if n != 32 {
		t.Fatalf("a node that fills its threads has %d after five measurements", n)
	}
	idle := func(d time.Duration) {
		for range d / threadsEvery {
			n = threads.after(0)
		}
	}
	if idle(time.Second); n != 32 {
		t.Errorf("a second's pause left %d threads", n)
	}
	if idle(time.Minute); n != leastThreads {
		t.Errorf("an idle minute left %d threads", n)
	}
}

func TestAnIdleProcessGivesUpThreads(t *testing.T) {
	const most = 128
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(most))
	defer newThreads(cluster.Witness, 1, most).follow()()
	for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) == most; time.Sleep(threadsEvery) {
		if time.Now().After(deadline) {
			t.Fatal("the process has kept all its threads")
		}
	}
}
