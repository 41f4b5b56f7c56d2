package cli

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/hold"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func init() {
	register(command{
		name: "tolerance", group: groupDeploy, order: 35, flags: &toleranceCommand{},
		summary: "Change how long a coordinator can hold a write back.",
		detail: "The owner runs it, offline. Give the round trip from the leader to the nearest majority of witnesses, plus 2ms. " +
			"Too low a value only slows rounds, and `status` says when it does. `members change --tolerance` does the same with no restart.",
		example: "lockledger tolerance --owner owner 3ms",
	})
}

type toleranceCommand struct {
	OwnerFlag
	Tolerance time.Duration `arg:"" help:"The new value, such as 3ms."`
}

// Validate is called by the parser.
func (c *toleranceCommand) Validate() error { return checkTolerance(c.Tolerance) }

// checkTolerance refuses a value that would bound nothing, as 5m typed for 5ms does.
func checkTolerance(d time.Duration) error {
	if d <= 0 || d >= hold.Patience {
		return fmt.Errorf("the tolerance must be above zero and under %v, such as 3ms, and not %v", hold.Patience, d)
	}
	return nil
}

func (c *toleranceCommand) Run() error { return c.sign(c.change) }

func (c *toleranceCommand) change(f *cluster.File, owner sig.Signer) error {
	if err := c.refuseIfChanged(f, "--tolerance"); err != nil {
		return err
	}
	f.Version, f.Tolerance = f.Version+1, c.Tolerance
	f.Sign(owner)
	path := filepath.Join(c.Owner, cluster.FileName)
	if err := profiles.Save(f, path); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is now version %d. Give it to every member, and restart the witnesses one at a time.\n", path, f.Version)
	return nil
}
