package ask

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// TellEvery is how often a gateway or an agent tells of its callers.
const TellEvery = time.Second

// TellOfCallers keeps the first shard's witnesses told of the callers that know fewer rules than this program, and of the
// keys that it has seen to know as many, until ctx ends. It makes no link while the cluster runs this program's latest rules.
func TellOfCallers(ctx context.Context, member *cluster.Member, count func() core.Census, seen *core.Sightings) {
	var links []*Link
	hangUp := func() { // which makes each witness forget
		for _, l := range links {
			l.Close()
		}
		links = nil
	}
	defer hangUp()
	for tick := time.Tick(TellEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		present, old, ready := member.In(0), []core.Linked(nil), core.Lot{}
		if present.File.MaxRules() < cluster.KnownRules {
			old = slices.DeleteFunc(new(count()).Oldest(core.MaxCallers), func(l core.Linked) bool { return l.Rules >= cluster.KnownRules })
			ready = seen.NextLot()
		}
		hasNews := len(old)+len(ready.Keys) > 0
		if !hasNews || len(links) > 0 && links[0].Set() != present.File.Set() {
			hangUp()
		}
		for n := len(links); hasNews && n < len(present.File.Shards[0].Witnesses); n++ {
			links = append(links, To(present, 0, core.Witness(n), TellEvery))
		}
		report, _ := json.Marshal(old) // it has only plain fields
		lot, _ := json.Marshal(ready)
		var telling sync.WaitGroup
		for _, l := range links {
			telling.Go(func() { // a later tick tries again
				_, _ = For[*wire.Response](ctx, l, &wire.Query{Topic: core.CallersTopic, Argument: report})
				_, _ = For[*wire.Response](ctx, l, &wire.Query{Topic: core.SightedTopic, Argument: lot})
			})
		}
		telling.Wait()
	}
}
