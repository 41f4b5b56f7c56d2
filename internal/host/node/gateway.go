package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/gateway"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
)

const (
	// AddressName is the file in a gateway's directory that says where it listens, if there is one.
	AddressName           = "address"
	defaultGatewayAddress = ":7410"
)

// RunGateway serves until ctx ends.
func RunGateway(ctx context.Context, dir string, o Options) error {
	if o.Listen == "" {
		text, err := os.ReadFile(filepath.Join(dir, AddressName))
		if errors.Is(err, fs.ErrNotExist) {
			text = []byte(defaultGatewayAddress)
		} else if err != nil {
			return err
		}
		if o.Listen = strings.TrimSpace(string(text)); o.Listen == "" {
			return errors.New(filepath.Join(dir, AddressName) + " is empty; it must say where to listen, as in :7410")
		}
	}
	return run(ctx, dir, o, nil)
}

// loadGateway prepares a core for each shard. They have no stores.
func (n *node) loadGateway() {
	for _, s := range n.shards {
		cfg := session.Config{Member: n.member, Shard: s.number, Evidence: func(v *evidence.Verdict) {
			n.log.Warn("handing evidence to the witnesses", "shard", s.number, "what", v.Summary)
		}}
		s.start = func(env core.Env) core.Core {
			cfg.Adopted = func(file *cluster.File, unsaved error) {
				if n.log.Info("following a new cluster file", "shard", s.number, "version", file.Version); unsaved != nil {
					n.log.Warn(ask.Unsaved, "version", file.Version, "err", unsaved)
				}
				if err := file.CheckRules(); err != nil {
					env.Fail(err)
				}
			}
			if n.options.Gateway != nil {
				return n.options.Gateway(env, cfg)
			}
			return gateway.New(env, cfg)
		}
	}
}

// countCallers takes each kind's count from the shard that has most of it.
func (n *node) countCallers() core.Census {
	all := core.Census{}
	for _, s := range n.shards {
		counted := make(chan core.Census, 1)
		s.loop.Do(func() { counted <- s.loop.Count() })
		select {
		case <-s.loop.Done():
		case some := <-counted:
			all.Merge(some.Oldest(core.MaxCallers))
		}
	}
	return all
}

func (s scrape) gateway(g *gateway.Status) {
	s.gauge("gateway_workers", "Sessions that the gateway carries.", float64(g.Workers))
	s.gauge("gateway_links", "Links from workers, spare ones included.", float64(g.Links))
	s.gauge("gateway_queued_frames", "Frames that wait for a bundle.", float64(g.Queued))
	total := func(name, help string, n uint64) {
		s.out <- prometheus.MustNewConstMetric(s.describe(name, help, nil), prometheus.CounterValue, float64(n))
	}
	total("gateway_frames_total", "Frames that the gateway has carried.", g.Frames)
	total("gateway_bundles_total", "Bundles that the gateway has sent.", g.Bundles)
	total("gateway_deliveries_total", "Replies that the gateway has passed on.", g.Deliveries)
	total("gateway_skipped_frames_total", "Carried frames that the log did not take.", g.Skipped)
	total("gateway_expelled_total", "Workers that lost their link for junk or a flood.", g.Expelled)
}
