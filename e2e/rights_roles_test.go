package e2e

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// This file is the rest of the table in rights_ends_test.go: a gateway's and an operator's credential, and a worker's across shards.

// readBy returns how many bytes a node has read, from its links too.
func (r *runbook) readBy(node string) (bytes int) {
	_, err := fmt.Sscanf(read(r.t, "/proc/"+strings.TrimSpace(read(r.t, r.path(node+"/pid")))+"/io"), "rchar: %d", &bytes)
	must(r.t, err)
	return bytes
}

// end takes a role's credential from a profile. No other profile may still be the first owner's.
func (r *runbook) end(how, role, profile string) {
	enrol := fmt.Sprintf("enrol --owner @heir --out @unused --role %s --key %s", role, r.keygen(profile))
	switch how {
	case "expired":
		r.says(enrol+" --expires 1ms", "In every shard")
	case "narrowed":
		r.says(enrol+" --read own/", "In every shard")
	default:
		endsOfACredential[how](r, r.keygen(profile))
	}
	time.Sleep(time.Second / 4) // for which an expired key may still be served
}

func TestAGatewayIsGivenNoValueOnceItsCredentialHasEnded(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, how := range []string{"expired", "revoked", "retired", "narrowed"} {
		t.Run(how, func(t *testing.T) {
			r := newRunbook(t, "--coordinators", "1", "--gateways", "1")
			r.kill(t, "gateway-0")
			must(t, errors.Join(os.Remove(r.path("gateway-0/key.pem")), os.Remove(r.path("gateway-0/cert.pem"))))
			enrolAs(r.ctx, t, r.cluster, "gateway", r.path("gateway-0"), "--expires", "1h")
			r.cluster.start(t, "gateway-0")
			r.passToHeir("operator", "worker")
			c := open(r.ctx, t, r.path("worker"), lockledger.WithGateways(r.gateways(t)...))
			const size, reads = 60_000, 20
			carried := func() bool {
				before := r.readBy("gateway-0")
				for range reads {
					must(t, errors.Join(put(r.ctx, c, "old/secret", strings.Repeat("x", size)), errorOf(c.Get(r.ctx, "old/secret"))))
				}
				return r.readBy("gateway-0")-before > size*reads/4
			}
			eventually(r.ctx, t, "the gateway to carry the worker", carried)
			held := acquire(r.ctx, t, c, lockledger.Exclusive("old/held"))
			r.end(how, "gateway", "gateway-0")
			must(t, errorOf(c.Get(r.ctx, "old/other"))) // a worker learns of the end only by getting no answer
			if carried() {
				t.Error("it still carries values")
			}
			held.Set("old/held", []byte("1"))
			must(t, held.Commit(r.ctx))
		})
	}
}

func TestAnOperatorGivesNoOrderOnceItsCredentialHasEnded(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, how := range []string{"expired", "revoked", "retired"} {
		t.Run(how, func(t *testing.T) {
			r := newRunbook(t, "--coordinators", "1")
			enrolAs(r.ctx, t, r.cluster, "operator", r.path("former"), "--expires", "1h")
			r.passToHeir("operator", "worker")
			r.run("revoke --owner @heir --out @worker.json --key " + r.keygen("worker"))
			r.run("freeze --owner @heir --out @freeze.json")
			held := acquire(r.ctx, t, open(r.ctx, t, r.path("worker")), lockledger.Exclusive("held"))
			session := regexp.MustCompile(`"session": ?"([^"]+)"`).FindStringSubmatch(r.run("locks --json --profile @former held"))[1]
			r.end(how, "operator", "former")
			for _, line := range []string{"evict " + session, "revoke @worker.json", "freeze @freeze.json", "backup @backup", "history held", "audit", "locks"} {
				out, said, status := command(r.ctx, t, r.words(line+" --profile @former")...)
				if status == 0 || !regexp.MustCompile("not allowed|has been re|does not admit").MatchString(said) {
					t.Errorf("%s gives status %d: %s%s", line, status, out, said)
				}
			}
			held.Set("held", []byte("1"))
			must(t, held.Commit(r.ctx))
			r.run("put --profile @worker thawed 1")
		})
	}
}

func TestNoTransferAcrossShardsOutlastsItsCredential(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, how := range []string{"expired", "revoked", "retired", "narrowed"} {
		t.Run(how, func(t *testing.T) {
			r := newRunbook(t, "--coordinators", "1", "--shards", "2")
			enrolAs(r.ctx, t, r.cluster, "worker", r.path("tenant"), "--write", "old/", "--expires", "1h")
			r.passToHeir("operator")
			home, pin := onShard(t, r.cluster, "old/", 0), onShard(t, r.cluster, "old/", 1)
			held := acquire(r.ctx, t, open(r.ctx, t, r.path("tenant")), lockledger.Exclusive(home), lockledger.Exclusive(pin))
			held.Set(home, []byte("1"))
			held.Set(pin, []byte("1"))
			if r.end(how, "worker", "tenant"); held.Commit(r.ctx) == nil {
				t.Error("it commits")
			}
			values, err := open(r.ctx, t, r.path("operator")).Get(r.ctx, home, pin)
			if must(t, err); values[0] != nil || values[1] != nil {
				t.Errorf("it has written %q", values)
			}
		})
	}
}
