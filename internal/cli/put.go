package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func init() {
	register(command{
		name: "put", group: groupLocks, order: 20, flags: &putCommand{},
		summary: "Write a record's value under an exclusive lock.",
		detail: "Exits with 0 once a majority of the witnesses has the value on disk, and with 74 if it is or may be saved although something failed. A value is 64 KiB at most. " +
			"An empty standard input is refused, since that is what a failed command leaves in a pipe. " +
			`Give "" for an empty value. The bytes are kept exactly, with any final line end, which add accepts after a number.`,
		example: "lockledger put --profile cluster/worker acct/1 100\nlockledger put acct/2 -- -25\nlockledger put fx/rates < rates.json",
	})
}

type putCommand struct {
	Name  verbatim  `arg:"" help:"The record."`
	Value *verbatim `arg:"" optional:"" help:"The value. Without it, or with a dash, standard input is read."`
	WaitFlags
	OnceFlags
	JSONFlag
	ProofFlag
}

func (c *putCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	name := string(c.Name)
	value, err := c.value(ctx)
	if err != nil {
		return err
	}
	if len(value) > lockledger.MaxValue {
		return fmt.Errorf("the value is too large: the limit is %d bytes", lockledger.MaxValue)
	}
	c.id, ctx = c.Once, foreseen.With(ctx, wire.EncodeChanges(wire.Change{Action: wire.Put, Value: value}))
	client, g, err := c.acquire(ctx, name, append(c.locks(), lockledger.Exclusive(name)))
	if err != nil {
		return c.unwritten(err, func() error { return c.report(repeatOf{name, true}, func() {}) })
	}
	defer client.Close()
	g.Set(name, value)
	return c.commit(ctx, g, func() error {
		return c.report(shownRecord{Name: name, Version: g.NextVersion(name), Token: g.Token(name)}, func() {})
	})
}

func (c *putCommand) value(ctx context.Context) ([]byte, error) {
	if c.Value != nil && *c.Value != "-" {
		return []byte(*c.Value), nil
	}
	if isTerminal(os.Stdin) {
		return nil, fmt.Errorf("give the value after %q, or pipe it in", c.Name)
	}
	value, err := readAtMost(ctx, "-", lockledger.MaxValue)
	if err == nil && len(value) == 0 {
		// That is what a failed command leaves in a pipeline.
		return nil, fmt.Errorf("standard input is empty, so nothing was written; to write an empty value, give '' after %q", c.Name)
	}
	return value, err
}
