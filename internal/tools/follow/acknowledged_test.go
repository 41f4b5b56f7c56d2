package follow_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// call is the true times of one write.
type call struct{ called, acknowledged int64 }

// lateWitnesses makes a log with right clocks, in which each witness is at times up to so late. Only the tellers' times are archived, and only some certificates.
func lateWitnesses(t *testing.T, random *rand.Rand, late time.Duration, tellers []int) (l *timeline, calls []call) {
	l = newTimeline(t)
	l.run(2 * tick)
	calls = append(calls, make([]call, l.x)...)
	var seen [3]int64
	for left := 40; left >= 0; left-- {
		l.now, l.x = l.now+1+random.Int64N(int64(10*time.Millisecond)), l.x+1
		for n := range seen {
			if seen[n] = max(seen[n], l.now+random.Int64N(int64(time.Millisecond))); random.IntN(8) == 0 {
				seen[n] = max(seen[n], l.now+random.Int64N(int64(late)))
			}
		}
		op := uint64(l.x)
		l.Append(wire.Body{Settles: l.settles, Frames: []wire.Frame{l.worker.Frame(lt.Acquire(op, lock.Exclusive, "x"), lt.Commit(op, strconv.Itoa(l.x)))}})
		s := followtest.Stretch(l.Log, len(l.Batches), len(l.Batches))
		for _, n := range tellers {
			followtest.Time(l.Log, s, n, func(uint64) wire.Handled { return wire.Handled{Seen: seen[n]} })
		}
		if l.open != nil {
			s.Batches, s.Times = append(l.open.Batches, s.Batches...), append(l.open.Times, s.Times...)
		}
		first := []int{0, 1, 2}
		slices.SortFunc(first, func(a, b int) int { return int(seen[a] - seen[b]) })
		calls, l.now = append(calls, call{l.now, seen[first[1]]}), seen[first[1]]
		if l.settles, l.open = nil, s; left > 0 && random.IntN(4) > 0 {
			continue
		}
		l.settles = &wire.Settlement{Position: l.Ledger.Tip(), Certificate: wire.Certificate{Epoch: 1}}
		for _, n := range first[:2] {
			l.Now = seen[n]
			l.settles.Certificate.Add(l.Countersign(n, 1, l.Ledger.Tip().Hash))
		}
		s.Settlement = *l.settles
		l.stretches, l.open = append(l.stretches, s), nil
	}
	l.now = slices.Max(seen[:])
	l.run(2 * tick)
	return l, calls
}

// statedBefore counts the writes in a statement that ends at a moment, and fails the test unless the next one has just the others.
func (l *timeline) statedBefore(t *testing.T, moment int64) (count int) {
	r := follow.NewReplay(t.Context(), l.File, 0, l.backedUp(t), new(l.stretches))
	defer r.Close()
	for step, err := r.Step(); err == nil; step, err = r.Step() {
		in := func(p books.Period) bool { return p.Has(p.Place(step.Nanos().Settled())) }
		if first := in(books.Period{To: moment}); first == in(books.Period{From: moment}) {
			t.Errorf("batch %d is in both statements or in neither", step.Header.Index)
		} else if first && len(step.Result.Frames) > 0 {
			count++
		}
	}
	return count
}

func TestAMomentHasEveryWriteAcknowledgedBeforeItWhicheverTimesAreMissing(t *testing.T) {
	for seed, tellers := range slices.Repeat([][]int{{0, 1, 2}, {0, 2}, {1}, nil}, 3) {
		late := []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second}[seed%3]
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			l, calls := lateWitnesses(t, rand.New(rand.NewPCG(uint64(seed), 0)), late, tellers)
			exports := 0
			for i := 3; i < len(calls); i += 3 {
				moment := calls[i].acknowledged + 1
				if i%2 == 0 {
					moment = calls[i].called
				}
				least := slices.IndexFunc(append(calls, call{moment, moment}), func(c call) bool { return c.acknowledged >= moment })
				most := slices.IndexFunc(append(calls, call{moment, moment}), func(c call) bool { return c.called >= moment })
				for _, export := range []bool{false, true} {
					got, err := l.restore(t, follow.Target{Until: time.Unix(0, moment), AsStatements: export})
					if refusal, is := errors.AsType[*follow.Refusal](err); is && len(refusal.Sides) > 0 {
						continue
					} else if err != nil || got < least || got > most {
						t.Errorf("at write %d the cut has %d writes, not %d to %d (%v)", i, got, least, most, err)
					} else if stated := l.statedBefore(t, moment); export && got != stated {
						t.Errorf("at write %d an export has %d writes, and a statement %d", i, got, stated)
					} else if export {
						exports++
					}
				}
			}
			if len(tellers) >= 2 && exports < 9 {
				t.Errorf("only %d of 14 moments have an export", exports)
			}
		})
	}
}
