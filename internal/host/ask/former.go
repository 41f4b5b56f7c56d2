package ask

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// Former returns a link to each witness that has left a shard, the latest first. A link's Set is the last that listed its witness.
// Those that still run have the log and the changes from before their successors' first checkpoint.
func Former(member *cluster.Member, shard uint16, silence time.Duration) (links []*Link) {
	seen := map[sig.PublicKey]bool{}
	for f := range member.File.Line {
		for n, w := range f.Shards[shard].Witnesses {
			if !seen[w.Key] && f != member.File {
				then := *member
				then.File = member.File.OfSet(f.Set())
				links = append(links, To(&then, int(shard), core.Witness(n), silence))
			}
			seen[w.Key] = true
		}
	}
	return links
}
