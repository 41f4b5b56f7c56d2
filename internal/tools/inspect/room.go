package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/lockledger/lockledger/internal/core/witness"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// warnFrom is the share of a witness's limit on data from which status warns.
const warnFrom = 0.8

// Full reports whether a shard refuses to grow, by the first witness to answer that keeps up. It is false if none does.
func Full(ctx context.Context, member *cluster.Member, shard int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	witnesses := member.File.Shards[shard].Witnesses
	answers := make(chan Seat, len(witnesses))
	for n := range witnesses {
		go func() {
			var s Seat
			if Ask(ctx, member, shard, n, wire.Query{Topic: "status"}, &s.Status) != nil {
				s = Seat{}
			}
			answers <- s
		}()
	}
	for range witnesses {
		if s := <-answers; s.current() && s.Peers >= member.File.Shards[shard].Quorum()-1 && s.Behind <= witness.MaxLag {
			return s.Full
		}
	}
	return false
}

// adviseOnRoom names the shards that are full, and the witnesses that are getting there or are short of inodes.
func adviseOnRoom(shards []Shard) (advice []string) {
	for i := range shards {
		s := &shards[i]
		fullest := slices.MaxFunc(s.Witnesses, func(a, b Seat) int { return cmp.Compare(a.Fill.Share(), b.Fill.Share()) })
		fill := fmt.Sprintf("%s holds %s of the %s that its %s allows", fullest.Name,
			humanize.IBytes(uint64(fullest.Fill.Data)), humanize.IBytes(uint64(fullest.Fill.Limit)), fullest.Fill.Of)
		near := s.names(func(w *Seat) bool { return w.Fill.Share() >= warnFrom })
		if s.Full {
			advice = append(advice, fmt.Sprintf("shard %d is full, and refuses new records and longer values: %s. "+
				"Delete records down to %.0f%% of that, or give the nodes more %s", s.Number, fill, 100*witness.LiftBelow, fullest.Fill.Of))
		} else if len(near) > 0 {
			advice = append(advice, fmt.Sprintf("shard %d is almost full on %s: %s. Delete records, or give the nodes more %s",
				s.Number, strings.Join(near, ", "), fill, fullest.Fill.Of))
		}
		for _, name := range s.names(func(w *Seat) bool { return w.Disk != nil && w.Disk.FewInodes }) {
			line := "the disk of " + name + " is nearly out of inodes, and it stops when it cannot make a file. Delete other files there; `df -i` shows the count"
			if !slices.Contains(advice, line) { // its shards share the disk, as a rule
				advice = append(advice, line)
			}
		}
	}
	return advice
}
