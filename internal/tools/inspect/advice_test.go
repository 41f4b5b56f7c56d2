package inspect

import (
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestTwinsAndMissingInodesAreNamedOnce(t *testing.T) {
	file := cluster.Generate(1, 3, 2, 2).File
	shards := []Shard{assess(file, 0, seats("ggg")), assess(file, 1, seats("ggg"))}
	advice := func() string { return strings.Join(append(adviseOnTwins(file, shards), adviseOnRoom(shards)...), "\n") }
	if got := advice(); got != "" {
		t.Errorf("a healthy cluster gets the advice %q", got)
	}
	for _, s := range shards {
		s.Witnesses[0].Twins = []string{"coordinator-1"}
		s.Witnesses[2].Disk = &witness.Disk{Free: 50 << 30, FewInodes: true}
	}
	for _, want := range []string{"coordinator-1 is running twice", "witness-2 is nearly out of inodes"} {
		if got := advice(); strings.Count(got, want) != 1 || strings.Count(got, "\n") != 1 {
			t.Errorf("the advice is %q, want %q once", got, want)
		}
	}
}

func TestUndatedIDsAreWarnedOfBeforeTheyAreRefused(t *testing.T) {
	shards := []Shard{assess(cluster.Generate(1, 3, 2, 1).File, 0, seats("ggg"))}
	for kept, warnings := range map[uint64]int{79: 0, 81: 1} {
		shards[0].Witnesses[1].Undated, shards[0].Witnesses[1].MostUndated = kept, 100
		if got := adviseOnRoom(shards); len(got) != warnings {
			t.Errorf("with %d of 100 the advice is %q", kept, got)
		}
	}
}
