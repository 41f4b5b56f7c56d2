package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/order"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

func init() {
	register(command{
		name: "freeze", group: groupData, order: 60, flags: &freezeCommand{},
		summary: "Refuse new requests, and wait for the last holder.",
		detail: "The owner signs an order, offline, and an operator submits it. Those who hold or await a lock go on, and may commit. " +
			"The command returns once no lock is held and every decided transfer is written, so a backup taken then has every write.\n\n" +
			"With --seal the cluster can never be thawed. That is for a move to a new cluster, which must not run beside the old one.",
		example: `lockledger freeze --owner owner --out freeze.json   # offline
lockledger freeze --profile operator freeze.json`,
	})
	register(command{
		name: "thaw", group: groupData, order: 61, flags: &thawCommand{},
		summary: "Take requests again after a freeze.",
		detail:  "The owner may sign the order right after the freeze's, so that an operator has it at hand.",
		example: `lockledger thaw --owner owner --out thaw.json   # offline
lockledger thaw --profile operator thaw.json`,
	})
}

// FreezeFlags is embedded by freeze and thaw.
type FreezeFlags struct{ SignOrSubmitFlags }

type freezeCommand struct {
	FreezeFlags
	Seal bool `help:"Freeze the cluster for good. Give it both to sign and to submit."`
}

func (c *freezeCommand) Run(ctx context.Context) error {
	if c.Seal {
		return c.run(ctx, cluster.Sealed)
	}
	return c.run(ctx, cluster.Frozen)
}

type thawCommand struct{ FreezeFlags }

func (c *thawCommand) Run(ctx context.Context) error { return c.run(ctx, cluster.Thawed) }

var freezeCommands = [...]string{cluster.Thawed: "thaw", cluster.Frozen: "freeze", cluster.Sealed: "freeze --seal"}

func (c *FreezeFlags) run(ctx context.Context, state cluster.State) error {
	switch {
	case c.Owner != "" && c.Order == "":
		return OwnerFlag{c.Owner}.sign(func(f *cluster.File, owner sig.Signer) error { return c.order(f, owner, state) })
	case c.Owner == "" && c.Order != "" && c.Profile != "":
		return c.submit(ctx, state)
	}
	return errors.New("either sign an order with --owner and --out, or submit one with --profile DIR ORDER")
}

func (c *FreezeFlags) order(f *cluster.File, owner sig.Signer, state cluster.State) error {
	if err := refuseExisting(c.Out); err != nil {
		return err
	}
	number, err := ownerdir.NextFreeze(c.Owner)
	if err != nil {
		return err
	}
	signed := f.Freeze(owner, state, number) // first, so that no seal is noted which a signing command has refused
	if state == cluster.Sealed {
		known, err := ownerdir.LoadLineage(c.Owner)
		if err == nil {
			err = known.NoteSeal(f, number)
		}
		if err != nil {
			return err
		}
	}
	text, err := order.EncodeFreeze(f, signed)
	if err != nil {
		return err
	}
	if err := durable.WriteNew(c.Out, text, 0o600); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Signed the order. It takes effect once an operator runs: lockledger %s --profile DIR %s\n", freezeCommands[state], oneWord(c.Out))
	return nil
}

func (c *FreezeFlags) submit(ctx context.Context, state cluster.State) error {
	member, err := ProfileFlag{c.Profile}.operator(ctx)
	if err != nil {
		return err
	}
	z, err := readOrder(c.Order, member, order.ReadFreeze)
	if err != nil {
		return err
	}
	if z.State != state {
		return fmt.Errorf("%s is an order for `lockledger %s`", c.Order, freezeCommands[z.State])
	}
	start := time.Now()
	stop := showProgress(func() string {
		return fmt.Sprintf("waiting for the last holders, whom `lockledger locks` lists, %v", time.Since(start).Round(time.Second))
	})
	err = order.Freeze(ctx, member, z)
	if stop(); err != nil {
		return err
	}
	if state == cluster.Thawed {
		fmt.Fprintln(stdout, "Every shard takes requests again.")
	} else {
		fmt.Fprintf(stdout, "Every shard is %v. No lock is held, and every decided transfer is written.\n", state)
	}
	return nil
}
