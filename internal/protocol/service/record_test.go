package service

import (
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
)

// choices yields what a claim's maker can show by leaving out any of some statements.
func choices(f *cluster.File, all []*Statement) func(func(*Record) bool) {
	return func(yield func(*Record) bool) {
		for chosen := range 1 << len(all) {
			var some []*Statement
			for i, s := range all {
				if chosen>>i&1 == 1 {
					some = append(some, s)
				}
			}
			if !yield(Judge(f, some)) {
				return
			}
		}
	}
}

func TestNoChoiceOfStatementsMovesAnOutageToAnotherCoordinator(t *testing.T) {
	f := cluster.Generate(1, 5, 2, 1).File
	var all []*Statement
	for n, leader := range []uint8{1, 1, 1, 0, 0} {
		all = append(all, &Statement{Name: Name{Witness: uint8(n)}, Spans: []Span{{Millis: Range{10, 20}.Millis(), Heard: 31, Leader: leader}}})
	}
	led := f.Coordinators[1].Key
	if o := Judge(f, all).Outages; len(o) != 1 || o[0].Coordinator != led {
		t.Fatalf("all show %+v", o)
	}
	for r := range choices(f, all) {
		if o := r.Outages; len(o) > 0 && o[0].Coordinator != led && o[0].Coordinator != (sig.PublicKey{}) {
			t.Fatalf("the outage is listed under %s", f.NameOf(o[0].Coordinator))
		}
	}
}

// A witness that has refilled an empty disk states old convictions again, with the time at which it was given them.
func TestNoChoiceOfStatementsMovesAConvictionToALaterMonth(t *testing.T) {
	const seen, month = 1000, 31 * 24 * 3600
	f := cluster.Generate(1, 3, 2, 1).File
	accusation := evidence.Accusation{Epoch: 1, Accused: f.Coordinators[0].Key}
	var all []*Statement
	for n, at := range []int64{seen, seen, seen + 1, seen + month, seen + month + 600} {
		all = append(all, &Statement{Name: Name{Witness: uint8(n % 3)}, Convictions: []Conviction{{accusation, at}}})
	}
	if c := Judge(f, all).Convictions; len(c) != 1 || c[0].Seen != seen {
		t.Fatalf("all show %+v", c)
	}
	for r := range choices(f, all) {
		if c := r.Convictions; len(c) > 0 && c[0].Seen > seen+1 {
			t.Fatalf("it is dated %d s later", c[0].Seen-seen)
		}
	}
}
