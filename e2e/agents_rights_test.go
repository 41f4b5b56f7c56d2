package e2e

import (
	"crypto/tls"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// dialAgent opens a stream with a profile's certificate.
func (r *runbook) dialAgent(profile string) (*agentlink.Link, error) {
	member, err := profiles.LoadMember(r.path(profile))
	must(r.t, err)
	config, err := profiles.ServerTLS(member) // which takes any member for the other end
	must(r.t, err)
	config.VerifyConnection = nil // the profile may not know the agent's owner
	conn, err := tls.Dial("tcp", read(r.t, r.path("agents")), config)
	if err != nil {
		return nil, err
	}
	link, err := agentlink.Open(r.ctx, conn, "")
	if err == nil {
		r.t.Cleanup(link.Close)
	}
	return link, err
}

func TestAnAgentServesNoCallerBeyondItsCredential(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, end := range endsOfACredential {
		t.Run(name, func(t *testing.T) {
			r := newRunbook(t, "--coordinators", "1", "--agents", "1")
			key := r.keygen("tenant")
			r.run("enrol --owner @owner --role worker --out @tenant --write old/ --write own/ --expires 1h --key " + key)
			r.passToHeir("operator")
			r.run("enrol --owner @heir --role worker --out @agent-0 --key " + r.keygen("agent-0"))
			r.copyProfile("tenant", "copy")
			locking := func(name string) *stream.Call {
				return &stream.Call{Kind: stream.Acquire, Options: stream.Options{HoldMs: 60_000}, Locks: []stream.Lock{{Mode: lock.Exclusive, Name: name}}}
			}
			holder, err := r.dialAgent("copy")
			must(t, err)
			idle, err := r.dialAgent("copy")
			must(t, err)
			held := locking("old/held")
			_, lost, err := holder.Ask(r.ctx, held)
			must(t, err)
			queued := begun(func() error {
				_, _, err := holder.Ask(r.ctx, locking("old/held"))
				return err
			})

			end(r, key)
			select {
			case <-lost:
			case <-time.After(40 * time.Second): // the hold lasts longer
				t.Fatal("the holder keeps its lock")
			}
			if queued() == nil {
				t.Error("the waiter is served")
			}
			if _, _, err := holder.Ask(r.ctx, &stream.Call{Kind: stream.Commit, Grant: held.Number}); err == nil {
				t.Error("the holder commits")
			}
			eventually(r.ctx, t, "the open link to be denied", func() bool {
				_, _, err := idle.Ask(r.ctx, &stream.Call{Kind: stream.Get, Locks: []stream.Lock{{Name: "old/secret"}}})
				return errors.Is(err, lockledger.ErrDenied)
			})
			again, err := r.dialAgent("copy")
			if err == nil {
				_, _, err = again.Ask(r.ctx, locking("own/2"))
				must(t, err)
				_, _, err = again.Ask(r.ctx, locking("old/2"))
			}
			if narrowed := name[0] == 'n'; (again != nil) != narrowed || name != "retired" && !errors.Is(err, lockledger.ErrDenied) { // TLS refuses that
				t.Errorf("a new link gives %v", err)
			}
			r.run("put --profile @operator old/held 1 --timeout " + patience.String())
		})
	}
}

func TestWorkersLeaveAnAgentWhoseKeyIsRevoked(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--agents", "2")
	addresses := strings.Split(read(t, r.path("agents")), ",")
	open := func(addresses ...string) *lockledger.Client {
		c, err := lockledger.Open(r.ctx, r.path("worker"), lockledger.WithAgents(addresses...))
		must(t, err)
		t.Cleanup(func() { c.Close() })
		_, err = c.Get(r.ctx, "a")
		must(t, err)
		return c
	}
	first := open(addresses[0]).Session()
	var workers []*lockledger.Client
	for len(workers) < 3 { // each picks its agent at random
		if w := open(addresses...); w.Session() == first {
			workers = append(workers, w)
		}
	}
	r.run("revoke --owner @owner --out @order.json --key " + r.keygen("agent-0"))
	r.run("revoke --profile @operator @order.json")
	for _, w := range append(workers, open(addresses...)) {
		_, err := w.Get(r.ctx, "a")
		must(t, err)
		_, err = w.Apply(r.ctx, lockledger.Add("a", 1))
		must(t, err)
	}
}
