package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func init() {
	register(command{
		name: "witness", group: groupDeploy, order: 50, flags: &witnessCommand{},
		summary: "Run one witness.",
		detail:  "A witness whose data is missing or old refills from the others before it countersigns.",
		example: "lockledger witness --dir cluster/witness-0",
	})
}

type witnessCommand struct {
	ServerFlags
	Vouch    bool   `help:"Give your word, for this start only, that this disk is current and that the witness was in good standing when it stopped. A false word can lose acknowledged writes. It is refused for a disk from another machine, and for one that a peer knows to be old. It leaves out a shard whose data is damaged or emptied."`
	Rebooted string `placeholder:"MACHINE" help:"With --vouch, for a disk that was moved: also give your word that the machine named in the refusal has been rebooted or destroyed since."`
}

func (c *witnessCommand) Run(ctx context.Context) error {
	// Children inherit the variable, so only a match shows that this is a unit's own command.
	if c.Vouch && os.Getenv("SYSTEMD_EXEC_PID") == strconv.Itoa(os.Getpid()) {
		return errors.New("--vouch is for one start, and a unit would repeat it on any disk; take it out of the unit, and run the witness by hand")
	}
	if c.Rebooted != "" && !c.Vouch {
		return errors.New("--rebooted goes with --vouch")
	}
	return c.serve(ctx, cluster.Witness, func(o node.Options) error {
		o.Vouch, o.Rebooted = c.Vouch, c.Rebooted
		o.Serving = func(m *cluster.Member) error { return spendUnused(c.Dir, m) }
		err := node.RunWitness(ctx, c.Dir, o)
		if moved, ok := errors.AsType[*store.MovedError](err); ok {
			return fmt.Errorf("%w. Vouch there, or reboot that machine and add --rebooted %q", err, moved.From)
		}
		return err
	})
}
