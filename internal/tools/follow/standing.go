package follow

import (
	"context"
	"fmt"

	"github.com/lockledger/lockledger/internal/core/access"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Curtailments returns all that a majority of witnesses has against a certificate. Any one of them can take rights away, since the others may lag.
func (w *Witnesses) Curtailments(ctx context.Context, c cluster.Credential) (all []access.Curtailment, _ error) {
	question := wire.Query{Topic: access.KeysTopic, Argument: access.AskAbout([]access.Certified{{Key: c.Key, Role: c.Role, Rights: c.Rights}})}
	ask := func(ctx context.Context, n int) (found []access.Curtailment, err error) {
		err = w.links[n].Query(ctx, question, &found)
		return found, err
	}
	answers, err := poll(ctx, w, always, ask)
	for w.CatchUp(ctx) {
		answers, err = poll(ctx, w, always, ask)
	}
	if err == nil && len(answers) < w.quorum() {
		err = fmt.Errorf("no majority of the witnesses of shard %d answers", w.shard)
	}
	for _, found := range answers {
		all = append(all, found...)
	}
	return all, err
}
