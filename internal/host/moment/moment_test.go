package moment

import (
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

// All but one of the clocks are truly 1000 ahead. The way to the far ones is much longer than the way back.
func TestDistanceMovesNoClockAndAWrongOneMovesNoOther(t *testing.T) {
	near, far, wrong := offset{999, 1001}, offset{998, 1050}, offset{5999, 6001}
	usual := commonest([]offset{wrong, far, near, far, near, far})
	if got := [3]int64{near.nearest(usual), far.nearest(usual), wrong.nearest(usual)}; got != [3]int64{1000, 1000, 5999} {
		t.Errorf("the offsets are taken as %v", got)
	}
}

func TestAShardEndsWithAllThatMayHaveBeenCertified(t *testing.T) {
	good := func(batch uint64) feed.Stood { return feed.Stood{Batch: batch, Epoch: 2, Good: true} }
	for name, c := range map[string]struct {
		answers []feed.Stood
		want    uint64 // zero is unknown
	}{
		"all":                    {[]feed.Stood{good(9), good(5), good(7)}, 7},
		"a majority":             {[]feed.Stood{good(9), good(5)}, 9},
		"one is recovering":      {[]feed.Stood{good(5), {Batch: 5, Epoch: 2}}, 0},
		"all, after a reboot":    {[]feed.Stood{{Batch: 5, Epoch: 2}, {Batch: 6, Epoch: 2}, {}}, 6},
		"one is in a new epoch":  {[]feed.Stood{good(5), {Batch: 7, Epoch: 1, Good: true}, {Batch: 7, Epoch: 1, Good: true}}, 0},
		"one is in an old epoch": {[]feed.Stood{good(5), good(5), {Batch: 7, Epoch: 1, Good: true}}, 5},
	} {
		s := shard{set: &cluster.Generate(1, 3, 1, 1).File.Shards[0]}
		for _, a := range c.answers {
			s.answering = append(s.answering, &witness{Stood: a})
		}
		if got, known := s.end(); known != (c.want != 0) || known && got != c.want {
			t.Errorf("%s: it ends at %d (known: %v), not at %d", name, got, known, c.want)
		}
	}
}

func TestAnUnsureWitnessCountsOnlyIfASureOneBearsItOut(t *testing.T) {
	at := func(batch uint64, unsure bool) *witness {
		w := &witness{before: batch - 1, unsure: unsure}
		w.Batch = batch
		return w
	}
	for forgotten, answers := range [][]*witness{
		{at(10, false), at(10, true), at(11, true)},
		{at(10, false), at(5, false), at(7, true)},
		{at(10, false), at(90, true), at(90, true)},
		{at(90, true), at(90, true), at(90, true)},
	} {
		s := shard{answering: answers}
		if s.dropUnsure(); s.forgotten != forgotten || len(s.answering) != 3-forgotten {
			t.Errorf("%d were left out, not %d", s.forgotten, forgotten)
		}
	}
}

func TestNoWitnessDelaysAPromptStart(t *testing.T) {
	near, further, far, farAndAhead := offset{999, 1001}, offset{998, 1003}, offset{900, 1100}, offset{4900, 5100}
	for _, c := range []struct {
		clocks          []offset
		prompt, waiting [2]int64
	}{
		{[]offset{far, near, further}, [2]int64{799, 999}, [2]int64{999, 1100}},
		{[]offset{far, near}, [2]int64{799, 999}, [2]int64{999, 1100}},
		{[]offset{near, farAndAhead}, [2]int64{799, 999}, [2]int64{999, 1200}},
		{[]offset{near}, [2]int64{997, 999}, [2]int64{999, 1001}},
	} {
		for past, want := range map[*Past][2]int64{{Prompt: true}: c.prompt, {}: c.waiting} {
			before, after := past.times(c.clocks, 0)
			if got := [2]int64{before(near), after(near)}; got != want {
				t.Errorf("%v, prompt %v: the near one is asked about %v, not %v", c.clocks, past.Prompt, got, want)
			}
		}
	}
}
