package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/claim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/service"
)

// On a quiet shard each hour's replay starts from the same old state, and so reads the log of the hours before it.
func TestAClaimNamesOnlyTheLogThatWasCounted(t *testing.T) {
	hours := func(from, to float64) service.Range {
		return service.Range{From: int64(from * anHour), To: int64(to * anHour)}
	}
	counted := func(hour float64) *part {
		return &part{period: hours(hour, hour+1), runs: []claim.Run{{First: 1, Last: uint64(100 * hour), Seconds: hours(1, hour+1.25)}}}
	}
	for name, c := range map[string]struct {
		period service.Range
		parts  []*part
		want   []service.Range
	}{
		"every hour":         {hours(10, 12), []*part{counted(10), counted(11)}, []service.Range{hours(1, 12.25)}},
		"parts of two hours": {hours(9.5, 12.2), []*part{counted(10), counted(11)}, []service.Range{hours(10, 12)}},
		"a lost hour":        {hours(10, 13), []*part{counted(10), counted(12)}, []service.Range{hours(1, 11), hours(12, 13.25)}},
	} {
		var got []service.Range
		for _, r := range sum(new(cluster.File), c.period, time.Second, nil, c.parts...).Runs {
			got = append(got, r.Seconds)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the claim has log for %v, want %v", name, got, c.want)
		}
	}
}
