package opmap_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/opmap"
)

func TestAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var m opmap.Map[uint64]
	want := map[uint64]*uint64{}
	for step := range uint64(22_000) {
		op := step/4 + random.Uint64N(40)
		if random.IntN(50) == 0 {
			op = random.Uint64N(step + 1)
		} else if open := slices.Sorted(maps.Keys(want)); step/2000%2 == 1 && len(open) > 0 {
			op = open[random.IntN(len(open))] // so that it shrinks
		}
		if m.Get(op) != want[op] {
			t.Fatalf("step %d: wrong answer for %d", step, op)
		}
		if want[op] == nil && random.IntN(3) == 0 && step/2000%2 == 0 {
			want[op] = &op
			m.Put(op, &op)
		} else {
			delete(want, op)
			m.Delete(op)
			m.Trim()
		}
	}
	sorted := slices.SortedFunc(maps.Values(want), func(a, b *uint64) int { return int(*a) - int(*b) })
	if m.Len() != len(want) || !slices.Equal(m.Sorted(), sorted) {
		t.Fatalf("holds %d requests, want %d in order", m.Len(), len(want))
	}
}

func TestRoomOutlastsAShortLullAndNotALongOne(t *testing.T) {
	var m opmap.Map[uint64]
	for op := range uint64(100) {
		m.Put(op, &op)
	}
	for op := range uint64(100) {
		m.Delete(op)
	}
	trims := 0
	for ; m.Large() && trims < 100; trims++ {
		m.Trim()
	}
	if trims < 8 || trims > 32 {
		t.Errorf("the room went after %d trims", trims)
	}
}
