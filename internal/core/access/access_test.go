package access_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// laterMessage stands for one that is added to the protocol without a thought for prefixes.
type laterMessage struct{}

func (*laterMessage) Code(*codec.Coder) {}

func TestWhatCoversAllRecordsNeedsAllOfThem(t *testing.T) {
	const now = 100
	confined, _ := cluster.NewRights([]string{"own/"}, nil, 0)
	expired, _ := cluster.NewRights(nil, nil, now)
	readsAll, _ := cluster.NewRights([]string{""}, []string{"own/"}, now+1)
	for _, m := range []wire.Message{
		new(laterMessage), &wire.Query{Topic: "a later topic"}, &wire.Query{Topic: "evidence"}, &wire.Query{Topic: "sessions"},
		new(wire.Fetch), new(wire.FetchChunk), new(wire.FetchSigned), new(wire.FetchVoucher), new(wire.FetchTimes), new(wire.FetchPortion), new(wire.FetchFrame),
	} {
		var told []string
		for _, rights := range []cluster.Rights{{}, readsAll, expired, confined} {
			told = append(told, fmt.Sprint(access.Check(rights, m, now)))
		}
		if !slices.Equal(told[:3], []string{"<nil>", "<nil>", cluster.ErrExpired.Error()}) || !strings.Contains(told[3], `"own/"`) {
			t.Errorf("%#v gets %q", m, told)
		}
	}
}
