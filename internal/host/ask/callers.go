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

// TellEvery is how often a gateway or an agent tells of its old callers.
const TellEvery = time.Second

// TellOfCallers keeps the first shard's witnesses told of the callers that know fewer rules than this program, until ctx ends.
// The witnesses see this program's own release, so there is nothing to say of the others, and usually no link is made.
func TellOfCallers(ctx context.Context, member *cluster.Member, count func() core.Census) {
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
		present, old := member.In(0), []core.Linked(nil)
		if present.File.MaxRules() < cluster.KnownRules {
			old = slices.DeleteFunc(new(count()).Oldest(core.MaxCallers), func(l core.Linked) bool { return l.Rules >= cluster.KnownRules })
		}
		if len(old) == 0 || len(links) > 0 && links[0].Set() != present.File.Set() {
			hangUp()
		}
		for n := len(links); len(old) > 0 && n < len(present.File.Shards[0].Witnesses); n++ {
			links = append(links, To(present, 0, core.Witness(n), TellEvery))
		}
		report, _ := json.Marshal(old) // it has only plain fields
		var telling sync.WaitGroup
		for _, l := range links {
			telling.Go(func() { _, _ = For[*wire.Response](ctx, l, &wire.Query{Topic: core.CallersTopic, Argument: report}) }) // the next tick tries again
		}
		telling.Wait()
	}
}
