package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/lockledger/lockledger/internal/core/witness"
)

// warnFrom is the share of a witness's limit on data from which status warns.
const warnFrom = 0.8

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
		if i := slices.IndexFunc(s.Witnesses, func(w Seat) bool { return float64(w.Undated) > warnFrom*float64(w.MostUndated) }); i >= 0 {
			advice = append(advice, fmt.Sprintf("shard %d keeps %d ids without a date, and refuses new ones from %d on. Date the jobs, or give the witnesses more memory",
				s.Number, s.Witnesses[i].Undated, s.Witnesses[i].MostUndated))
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
