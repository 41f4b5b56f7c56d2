package cli

import (
	"context"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func init() {
	register(command{
		name: "delete", group: groupLocks, order: 23, flags: &deleteCommand{},
		summary: "Remove a record's value under an exclusive lock.",
		detail:  "A record that has no value is left as it is. The record's history stays in the archive.",
		example: "lockledger delete --profile cluster/worker acct/9",
	})
}

type deleteCommand struct {
	Name verbatim `arg:"" help:"The record."`
	WaitFlags
	OnceFlags
	JSONFlag
	ProofFlag
}

func (c *deleteCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	name := string(c.Name)
	c.id, ctx = c.Once, foreseen.With(ctx, wire.EncodeChanges(wire.Change{Action: wire.Delete}))
	client, g, err := c.acquire(ctx, name, append(c.locks(), lockledger.Exclusive(name)))
	if err != nil {
		return c.unwritten(err, func() error { return c.report(repeatOf{name, true}, func() {}) })
	}
	defer client.Close()
	g.Delete(name)
	return c.commit(ctx, g, func() error {
		return c.report(struct {
			Name    string `json:"name"`
			Deleted bool   `json:"deleted"`
		}{name, g.Value(name) != nil}, func() {})
	})
}
