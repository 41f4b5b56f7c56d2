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
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/agent"
)

func init() {
	register(command{
		name: "agent", group: groupLocks, order: 90, flags: &agentCommand{},
		summary: "Serve local workers in other languages over gRPC and HTTP/JSON, verifying for them.",
		detail: "Callers act with the profile's key, so the socket is open to this user alone, and TCP needs a token. " +
			"It prints a line that starts with \"ready\". On SIGTERM it refuses new requests and renewals, and lets holders finish first.",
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
	TokenFile string        `placeholder:"FILE" help:"The token for --listen, made if missing (default: agent.token in the profile)."`
	Admin     string        `placeholder:"ADDR" help:"Also serve metrics and health checks here, without authentication: 127.0.0.1:9400."`
	Lease     time.Duration `default:"5s" help:"How long locks outlast an agent that is dead or cut off, unless a caller asks for longer: 1s to 5m."`
	MaxGrants int           `default:"25000" help:"Grants that may be open or waited for at once. As many again are admitted beside calls that wait for a failed shard."`
	MaxAge    time.Duration `default:"10m" help:"The longest that a grant lasts, however often it is renewed, unless its caller names an age."`
}

func (c *agentCommand) Validate() error {
	switch {
	case c.MaxGrants < 1 || c.MaxGrants > 1_000_000:
		return errors.New("--max-grants must be from 1 to 1000000")
	case c.MaxAge < time.Second:
		return errors.New("--max-age must be at least 1s")
	case c.Lease < wire.MinLease || c.Lease > wire.MaxLease:
		return fmt.Errorf("--lease must be from %v to %v", wire.MinLease, wire.MaxLease)
	case c.TokenFile != "" && c.Listen == "":
		return errors.New("--token-file goes with --listen")
	}
	return nil
}

func (c *agentCommand) Run(ctx context.Context) error {
	a, err := agent.Open(ctx, c.Profile, agent.Limits{Grants: c.MaxGrants, Age: c.MaxAge, Lease: c.Lease}, func(e lockledger.Evidence) {
		fmt.Fprintf(os.Stderr, "lockledger: evidence: %s Kept in: %s\n", e.Summary, cmp.Or(e.Path, fmt.Sprint("nowhere: ", e.Err)))
	}, c.labelled()...)
	if err != nil {
		return err
	}
	defer a.Close()
	var admin net.Listener
	if c.Admin != "" {
		if admin, err = net.Listen("tcp", c.Admin); err != nil {
			return fmt.Errorf("--admin: %w", err)
		}
		defer admin.Close()
	}
	listener, err := c.listen()
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "ready: %s %s\n", listener.Addr().Network(), listener.Addr())
	return a.Serve(ctx, listener, admin)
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
