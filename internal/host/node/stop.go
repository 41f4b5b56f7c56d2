package node

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// A leader that is told to stop waits this long for a standby, which may still
// be reading its checkpoint and so be heard by nobody.
const reliefLimit = 20 * time.Second

// stop ends a node that was told to. All of it only saves time: a kill at any point is as safe.
func (n *node) stop(sh *shell.Shell) error {
	n.log.Info("stopping")
	n.awaitRelief()
	sh.Close() // first, so that a failover does not wait for the checkpoints
	select {
	case err := <-sh.Failed():
		return err
	default:
	}
	var saving errgroup.Group
	for _, s := range n.shards {
		if s.members != nil {
			saving.Go(s.members.SaveAtExit)
		}
	}
	if err := saving.Wait(); err != nil {
		return fmt.Errorf("nothing is lost, but the last checkpoint failed: %w", err)
	}
	return nil
}

func (n *node) awaitRelief() {
	needed := func() bool {
		return slices.ContainsFunc(n.views(), func(v view) bool { return v.coordinator != nil && v.coordinator.Needed })
	}
	if !needed() {
		return
	}
	n.log.Info("leading on until a standby has caught up", "at_most", reliefLimit)
	for began := time.Now(); needed(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > reliefLimit {
			n.log.Warn("no standby has caught up; grants stop until one has")
			return
		}
	}
}
