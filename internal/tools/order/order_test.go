package order

import (
	"errors"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestOnlyACoordinatorsRevocationWaitsForShard0(t *testing.T) {
	for _, c := range []struct {
		ofCoordinator bool
		shard0, want  error
		asked         []int
	}{
		{true, nil, nil, []int{0, 1, 2}},
		{true, session.ErrCondition, ErrNoSuccessor, []int{0}},
		{true, session.ErrUnavailable, session.ErrUnavailable, []int{0}},
		{false, session.ErrUnavailable, session.ErrUnavailable, []int{0, 1, 2}},
	} {
		var asked []int
		err := revokeIn(make([]wire.Op, 3), c.ofCoordinator, func(first int, ops []wire.Op) []error {
			answers := make([]error, len(ops))
			for i := range ops {
				if asked = append(asked, first+i); first+i == 0 {
					answers[i] = c.shard0
				}
			}
			return answers
		})
		if !errors.Is(err, c.want) || !slices.Equal(asked, c.asked) {
			t.Errorf("%+v: it asks shards %v, and gives %v", c, asked, err)
		}
	}
}
