package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func (r *runbook) agents() lockledger.Option {
	return lockledger.WithAgents(profiles.SplitGateways(read(r.t, r.path("agents")))...)
}

func TestAWorkerBehindAnAgentFollowsChangesOfTheWitnesses(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--shards", "2", "--coordinators", "1", "--agents", "1")
	r.copyProfile("worker", "holder")
	r.copyProfile("worker", "sleeper")
	holder := open(r.ctx, t, r.path("holder"), r.agents(), lockledger.WithLease(time.Minute))
	held := acquire(r.ctx, t, holder, lockledger.Exclusive("a"), lockledger.Exclusive("b"), lockledger.Exclusive("c"), lockledger.Exclusive("d"))

	r.run("members change --owner @owner --out @grow --add-witness " + r.newNode("riga", 9001) + " --add-witness " + r.newNode("kyiv", 9002))
	r.enact("owner", "grow", "witness riga", "witness kyiv")
	r.run("members change --owner @owner --out @shrink --remove witness-0,witness-1")
	r.enact("owner", "shrink")
	r.kill(t, "witness-0")
	r.kill(t, "witness-1")

	add(held, "a", 1)
	add(held, "d", 1)
	must(t, held.Commit(r.ctx))
	must(t, os.WriteFile(r.path("across.proof"), held.Proof(), 0o600))
	sleeper := open(r.ctx, t, r.path("sleeper"), r.agents())
	values, err := sleeper.Get(r.ctx, "a", "b", "c", "d")
	if must(t, err); string(values[0]) != "1" || string(values[3]) != "1" {
		t.Errorf("a worker that has missed both changes reads %q", values)
	}
	r.awaitVersion(3, "holder", "sleeper")
	r.run("verify --cluster @operator/cluster.json @across.proof")
	for _, profile := range []string{"holder", "sleeper"} {
		if _, err := os.Stat(r.path(profile + "/evidence")); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s has reported its honest agent", profile)
		}
	}
}

func TestAWorkerFindsAnAgentThatANewOwnerHasEnrolled(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1")
	r.copyProfile("worker", "sleeper")
	r.keygen("heir")
	r.run("members change --owner @owner --out @over --new-owner @heir")
	r.enact("heir", "over")
	r.run("enrol --owner @heir --role worker --name agent --out @agent --key " + r.keygen("agent"))
	address := strings.Split(r.newNode("spare", 9001), ",")[1]
	r.start("agent --profile @agent --listen 127.0.0.1:0 --serve "+address, "agent/log")
	r.run("put --profile @agent a 1")
	wantValue(r.ctx, t, open(r.ctx, t, r.path("sleeper"), lockledger.WithAgents(address)), "a", "1")
}

func TestARevokedWorkerIsDeniedBehindAnAgent(t *testing.T) {
	lengthy.Test(t)
	r := newRunbook(t, "--coordinators", "1", "--agents", "2")
	worker := open(r.ctx, t, r.path("worker"), r.agents())
	key, err := profiles.LoadKey(r.path("worker"))
	must(t, err)
	r.run("revoke --owner @owner --out @order.json --key " + key.Public().String())
	r.run("revoke --profile @operator @order.json")
	eventually(r.ctx, t, "the worker is denied", func() bool {
		_, err := worker.Get(r.ctx, "a")
		if err != nil && !errors.Is(err, lockledger.ErrDenied) {
			t.Fatal(err)
		}
		return err != nil
	})
}
