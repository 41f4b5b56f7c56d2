package cluster_test

import (
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestTheManualsTagChoosesTheLastShard(t *testing.T) {
	for shards := 1; shards <= 22; shards++ {
		f := cluster.File{Shards: make([]cluster.Shard, shards)}
		if got := int(f.ShardOf([]byte(cluster.LastShardTag + "/fees"))); got != shards-1 {
			t.Errorf("of %d shards it chooses %d", shards, got)
		}
	}
}
