package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/node"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

func TestAGatewayThatMissedTheRiseOfTheRulesStops(t *testing.T) {
	d, dir := followtest.NewDisk(t), t.TempDir()
	key := d.Client(cluster.Gateway, 0).Key
	must(t, errors.Join(profiles.SaveKey(dir, key), profiles.Issue(d.File, dir, d.Owner, key.Public(), cluster.Gateway)))
	d.Fixture = d.Under(cluster.KnownRules + 1)
	followtest.Serve(t, 3, d)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := node.RunGateway(ctx, dir, node.Options{Guest: true, Listen: "127.0.0.1:0"}); !errors.Is(err, cluster.ErrLaterRelease) {
		t.Errorf("it ends with %v", err)
	}
}
