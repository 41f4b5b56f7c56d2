package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/agent"
)

func init() {
	register(command{
		name: "agent", group: groupLocks, order: 90, flags: &agentCommand{},
		summary: "Let workers in any language share a few sessions: over a stream, gRPC or HTTP/JSON.",
		detail: "Local callers act with the profile's key, so the socket is open to this user alone, and --listen needs a token. " +
			"With --serve, each caller shows a certificate of its own, and is held to that. " +
			"It prints a line that starts with \"ready\". On SIGTERM it sends its callers away, and lets holders and writes under way finish first.",
		example: "lockledger agent --profile cluster/worker\n" +
			"curl --unix-socket cluster/worker/agent.sock http://agent/lockledger.v1.Agent/Get \\\n" +
			"  --json '{\"names\": [\"acct/1\"], \"text\": true}'",
	})
}

type agentCommand struct {
	ProfileFlag
	LabelFlag
	Socket    string        `xor:"listen" placeholder:"PATH" help:"The Unix socket (default: agent.sock in the profile)."`
	Listen    string        `xor:"listen" placeholder:"ADDRESS" help:"Serve TCP on this loopback address instead, to callers with the token."`
	Serve     string        `placeholder:"ADDR" help:"Also serve enrolled keys over TLS here: 0.0.0.0:7430."`
	Books     string        `env:"LOCKLEDGER_BOOKS" placeholder:"ADDR" help:"The archive that answers Statement and Job: archive:7420."`
	TokenFile string        `placeholder:"FILE" help:"The token for --listen, made if missing (default: agent.token in the profile)."`
	Admin     string        `placeholder:"ADDR" help:"Also serve metrics and health checks here, without authentication: 127.0.0.1:9400."`
	Lease     time.Duration `default:"5s" help:"How long locks outlast an agent that is dead or cut off, unless a caller asks for longer: 1s to 5m."`
	MaxGrants *int          `placeholder:"25000" help:"Grants that may be open or waited for at once (default: 25000, or 100000 with --serve). As many again are admitted beside calls that wait for a failed shard."`
	MaxAge    time.Duration `default:"10m" help:"The longest that a grant lasts, however often it is renewed, unless its caller names an age."`
	Drain     time.Duration `default:"30s" help:"After SIGTERM, go on renewing grants for up to this long, so that long jobs can finish."`
}

func (c *agentCommand) maxGrants() int {
	switch {
	case c.MaxGrants != nil:
		return *c.MaxGrants
	case c.Serve != "": // no key there gets over half
		return 100_000
	}
	return 25_000
}

func (c *agentCommand) Validate() error {
	switch {
	case c.maxGrants() < 1 || c.maxGrants() > 1_000_000:
		return errors.New("--max-grants must be from 1 to 1000000")
	case c.MaxAge < time.Second:
		return errors.New("--max-age must be at least 1s")
	case c.Lease < wire.MinLease || c.Lease > wire.MaxLease:
		return fmt.Errorf("--lease must be from %v to %v", wire.MinLease, wire.MaxLease)
	case c.Drain < 0 || c.Drain > 24*time.Hour:
		return errors.New("--drain must be from 0 to 24h")
	case c.TokenFile != "" && c.Listen == "":
		return errors.New("--token-file goes with --listen")
	}
	return profiles.CheckBooks(c.Books)
}

func (c *agentCommand) Run(ctx context.Context) error {
	a, err := agent.Open(ctx, c.Profile, agent.Limits{Grants: c.maxGrants(), Age: c.MaxAge, Lease: c.Lease, Drain: c.Drain}, func(e lockledger.Evidence) {
		fmt.Fprintf(os.Stderr, "lockledger: evidence: %s Kept in: %s\n", e.Summary, cmp.Or(e.Path, fmt.Sprint("nowhere: ", e.Err)))
	}, c.labelled()...)
	if err != nil {
		return err
	}
	defer a.Close()
	a.Books = c.Books
	var admin net.Listener
	if c.Admin != "" {
		if admin, err = net.Listen("tcp", c.Admin); err != nil {
			return fmt.Errorf("--admin: %w", err)
		}
		defer admin.Close()
	}
	var network net.Listener
	serving := ""
	if c.Serve != "" {
		if network, err = shell.ListenForGuests(ctx, c.Serve); err != nil {
			return fmt.Errorf("--serve: %w", err)
		}
		defer network.Close()
		if !a.IsNamed() {
			fmt.Fprintf(os.Stderr, "lockledger: from rules %d on, workers refuse this agent. Have its key enrolled again with the --name %s.\n", wire.NamedAgents, cluster.AgentsName)
		}
		serving = fmt.Sprint("; enrolled keys on ", network.Addr())
	}
	listener, err := c.listen()
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "ready: %s %s%s\n", listener.Addr().Network(), listener.Addr(), serving)
	return a.Serve(ctx, listener, network, admin)
}

func (c *agentCommand) listen() (*agent.Listener, error) {
	if c.Listen == "" {
		return agent.ListenUnix(cmp.Or(c.Socket, filepath.Join(c.Profile, "agent.sock")))
	}
	l, err := listenOnLoopback(c.Listen)
	if err != nil {
		return nil, err
	}
	return agent.WithToken(l, cmp.Or(c.TokenFile, filepath.Join(c.Profile, "agent.token")))
}
