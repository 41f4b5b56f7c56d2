package session

import (
	"testing"
	"time"
)

func TestAWindowAmongManyShardsKeepsRoomForAFullFrame(t *testing.T) {
	for shards, want := range map[int]int{1: 16, 4: 64, 64: 128} {
		w := window{size: firstWindow, shards: shards, base: time.Millisecond}
		for range 1000 {
			w.certified(16, w.size, time.Second, false)
		}
		if w.size != want {
			t.Errorf("with %d shards, long rounds close it to %d, not %d", shards, w.size, want)
		}
	}
}
