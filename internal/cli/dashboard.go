package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/dashboard"
)

func init() {
	register(command{
		name: "dashboard", group: groupOperate, order: 25, flags: &dashboardCommand{},
		summary: "Serve a web page of health, queues, a record's timeline and the evidence.",
		detail: "The page changes nothing, so a reader's profile is enough. It prints \"ready\" and the page's address, which holds a secret.\n\n" +
			"It checks evidence and timelines itself, and takes health and queues on the witnesses' word. It measures latency with ten " +
			"reads a second of lockledger/probe/N. A timeline copies a whole shard and shows up to 50,000 entries, so run this on a " +
			"machine without a node. With --evidence it shows up to 2,000 files or 256 MiB. It has no TLS, so it listens only on loopback.",
		example: `lockledger dashboard --profile cluster/reader
ssh -L 7480:127.0.0.1:7480 that-machine   # to see it from another
lockledger dashboard --evidence lies      # what drill lies --out lies has left`,
	})
}

type dashboardCommand struct {
	Profile  string `env:"LOCKLEDGER_PROFILE" placeholder:"DIR" help:"Directory with the cluster file, a key and its certificate."`
	Evidence string `placeholder:"DIR" help:"Show the evidence files under this directory instead of a running cluster."`
	Cluster  string `placeholder:"FILE" help:"Check those with this cluster file, not with the one beside each."`
	Listen   string `default:"127.0.0.1:7480" placeholder:"ADDRESS" help:"A loopback address; port 0 takes any free one (default: ${default})."`
}

func (c *dashboardCommand) Validate() error {
	if c.Evidence == "" && (c.Profile == "" || c.Cluster != "") {
		return errors.New("give --profile to watch a cluster, or --evidence, with --cluster if need be, to open saved evidence")
	}
	return nil
}

func (c *dashboardCommand) load(ctx context.Context) (serve func(context.Context, *dashboard.Listener) error, err error) {
	if c.Evidence == "" {
		member, err := ProfileFlag{c.Profile}.client(ctx)
		return func(ctx context.Context, l *dashboard.Listener) error { return dashboard.Serve(ctx, l, member) }, err
	}
	var file *cluster.File
	if c.Cluster != "" {
		if file, err = profiles.Load(c.Cluster); err != nil {
			return nil, err
		}
	}
	saved, err := dashboard.LoadSaved(c.Evidence, file)
	return saved.Serve, err
}

func (c *dashboardCommand) Run(ctx context.Context) error {
	serve, err := c.load(ctx)
	if err != nil {
		return err
	}
	listener, err := listenOnLoopback(c.Listen)
	if err != nil {
		return err
	}
	private := dashboard.WithSecret(listener)
	fmt.Fprintln(stdout, "ready:", private.URL())
	return serve(ctx, private)
}
