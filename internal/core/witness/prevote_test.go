package witness

import (
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestThePresentLeaderWinsATieOfPreVotesAndNothingElse(t *testing.T) {
	present, other := wire.Leader{Boot: 1}, wire.Leader{Boot: 2}
	for _, c := range []struct {
		preVotes []wire.Leader
		want     wire.Leader
	}{
		{[]wire.Leader{other, present}, present},
		{[]wire.Leader{present, other}, present},
		{[]wire.Leader{other, other}, other},
		{[]wire.Leader{present, other, other}, other},
	} {
		w := &Witness{shard: &cluster.Generate(1, 3, 1, 1).File.Shards[0], me: -1, now: firstNow}
		w.epoch.leader = present
		for _, preVote := range c.preVotes {
			p := peer{heard: w.now}
			p.PreVote = &preVote
			w.peers = append(w.peers, p)
		}
		if got, ok := w.preVoted(); !ok || got != c.want {
			t.Errorf("%v elect %v, %v", c.preVotes, got, ok)
		}
	}
}
