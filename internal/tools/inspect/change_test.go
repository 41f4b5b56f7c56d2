package inspect

import (
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// under is assess for witnesses that work under the given file.
func under(file *cluster.File, shard int, letters string) Shard {
	all := seats(letters)
	for n := range all {
		all[n].Epoch += cluster.FirstEpoch(file.Set())
	}
	return assess(file, shard, all)
}

func safeOnes(c *Cluster) (letters string) {
	for _, w := range c.Witnesses {
		letters += map[bool]string{true: "y", false: "n"}[w.SafeToStop]
	}
	return letters
}

func TestAWitnessIsSafeToStopOnlyIfTheOrderedSetCanSpareItToo(t *testing.T) {
	x := cluster.Generate(1, 5, 2, 2)
	for _, c := range []struct {
		next []int
		safe string
	}{{[]int{0, 1, 2}, "nnyyy"}, {[]int{0, 1, 3}, "yyyyy"}, {[]int{0, 1, 7}, "yyyyy"}, {[]int{0, 2, 7}, "nyyyy"}} {
		order, shards := x.ChangeWitnesses(c.next...).File, []Shard{under(x.File, 0, "ggggg"), under(x.File, 1, "gg-gg")}
		shards[0].Witnesses[3].Order = &witness.Order{Version: order.Version, Shards: order.Shards}
		got := combine(x.File, shards)
		if safeOnes(got) != c.safe || !strings.Contains(strings.Join(got.Advice, "\n"), "version 2 of the cluster file has yet to take effect in 2 of 2") {
			t.Errorf("with an order for %v: safe %s, want %s; advice %q", c.next, safeOnes(got), c.safe, got.Advice)
		}
	}
}

func TestAChangeThatIsHalfDoneShowsTheWitnessesOfBothSets(t *testing.T) {
	x := cluster.Generate(1, 5, 2, 2)
	newest := x.ChangeWitnesses(0, 1, 7).File
	got := combine(newest, []Shard{under(newest, 0, "ggg"), under(x.File, 1, "ggg--")})
	var standings []string
	for _, w := range got.Witnesses {
		standings = append(standings, w.Name+" "+w.Standing)
	}
	const want = "witness-0 good, witness-1 good, witness-7 joining, witness-2 good, witness-3 unreachable, witness-4 unreachable"
	if strings.Join(standings, ", ") != want || safeOnes(got) != "nnnnyy" || !strings.Contains(strings.Join(got.Advice, "\n"), "in 1 of 2 shards") {
		t.Errorf("%q, safe %s, advice %q", standings, safeOnes(got), got.Advice)
	}
}
