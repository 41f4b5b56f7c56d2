package wire_test

import (
	"math/rand/v2"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestStepsOnAPackedEntryAreThoseOfTheLockRules(t *testing.T) {
	const restored = 3 << 48
	random := rand.New(rand.NewPCG(1, 1))
	for n := range 400 {
		e := wire.Entry{After: []lock.Summary{
			{Next: 1}, {Next: 9, Floor: 7}, {Next: 9, Version: 4, Granted: 2}, {Next: restored + 1, Version: 4, Floor: lock.RestoredFloor(restored)},
		}[n%4]}
		var got wire.Packed
		var queue lock.Queue[int]
		e.Pack(&got)
		check := func() {
			t.Helper()
			var want wire.Packed
			if e.Pack(&want); got != want {
				t.Fatalf("got %+v, want %+v", got.Unpack(), e)
			}
		}
		for range 4 {
			step := wire.AloneStep{Kind: lock.Taken, Mode: lock.Mode(1 + random.IntN(2)), Claim: uint16(random.Uint32()), Op: random.Uint64()}
			sent, end, place := random.Int64N(100), lock.Released, &lock.Place[int]{Mode: step.Mode}
			if random.IntN(2) == 0 {
				step.Kind = []lock.Kind{lock.Read, lock.Applied}[random.IntN(int(step.Mode))]
			}
			e.Step, e.Op, e.Claim, e.Prev = lock.Step{Kind: step.Kind, Mode: step.Mode, Ticket: e.After.Next}, step.Op, step.Claim, e.Hash()
			if got.DrawAlone(step, &e.Prev, sent); step.Kind.Passes() {
				e.After.Grant(e.Step, sent)
				check()
				continue
			}
			queue.Join(&e.After, place, sent)
			check()
			if e.Prev = e.Hash(); step.Mode == lock.Exclusive && random.IntN(2) == 0 {
				end = lock.Written
				e.After.Write(e.After.Content)
			}
			e.Kind = end
			queue.Leave(&e.After, place)
			got.CloseAlone(end, &e.Prev)
			check()
		}
	}
}
