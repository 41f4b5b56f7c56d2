package inspect

import (
	"slices"
	"strings"
	"testing"
)

func TestStatusNamesTheWitnessWhoseClockRunsAtAnotherRate(t *testing.T) {
	type gains = map[string]float64
	for name, c := range map[string]struct {
		gains [3]gains
		want  []string
	}{
		"all agree":          {[3]gains{{"b": 0.001}, {"a": -0.001}, {"a": 0, "b": 0}}, nil},
		"a signer races":     {[3]gains{{"b": -0.2}, {"a": 0.25}, {"a": 0.25, "b": 0}}, []string{"a runs 25% faster"}},
		"one never signs":    {[3]gains{{"b": 0}, {"a": 0}, {"a": 0.25, "b": 0.25}}, []string{"c runs 20% slower"}},
		"only two are heard": {[3]gains{{"b": -0.2}, {"a": 0.25}}, []string{"a runs 25% faster", "b runs 20% slower"}},
	} {
		shard := Shard{Witnesses: []Seat{{Name: "a"}, {Name: "b"}, {Name: "c"}}}
		for n := range shard.Witnesses {
			shard.Witnesses[n].ClockGains = c.gains[n]
		}
		if got := adviseOnClocks([]Shard{shard, shard}); !slices.EqualFunc(got, c.want, strings.Contains) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
