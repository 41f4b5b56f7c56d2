package sim

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// RightsSeeds can be added to the first seed of any kind of run. Certificates are then renewed during
// the faults, a tenant works under ones that keep expiring, and spies try to get at records that are not theirs.
const RightsSeeds = FullSeeds / 32

// OwnPrefix is all that a tenant or a spy may read.
const OwnPrefix = "own/"

// OwnRights confine a key in a role to OwnPrefix and any more prefixes.
func OwnRights(role cluster.Role, expires int64, more ...string) cluster.Rights {
	read, write := append([]string{OwnPrefix}, more...), []string(nil)
	if role == cluster.Worker {
		read, write = nil, read
	}
	rights, _ := cluster.NewRights(read, write, expires)
	return rights
}

// AddLimited is AddClient for a credential with limits.
func (w *World) AddLimited(role cluster.Role, rights cluster.Rights, lease time.Duration) *Client {
	return w.addClient(w.Limited(role, len(w.Clients), rights), lease)
}

// AnotherWithin is Another with a certificate of its own.
func (c *Client) AnotherWithin(rights cluster.Rights) *Client {
	m := *c.Member
	m.Credential, m.Renewals = c.w.File.EnrolWithin(c.w.Owner, c.key(), c.role(), rights), new(cluster.Renewals)
	return c.w.addClient(&m, c.Lease)
}

// Renew gives a client or a gateway a new certificate from the present owner.
func (n *Node) Renew(rights cluster.Rights) {
	n.Member.Renew(&cluster.Issued{Credential: n.w.File.EnrolWithin(n.w.Owner, n.key(), n.role(), rights)})
	for shard := range uint16(n.w.Shards) {
		n.Do(shard, func() {})
	}
}

// tenant adds one to a pair of records, again and again.
type tenant struct {
	*Client
	call               *Call
	committed, unknown int
}

var tenantsPair = []wire.Claim{Exclusive(OwnPrefix + "a"), Exclusive(OwnPrefix + "d")}

// startRights returns the check that follows the load.
func (r *run) startRights() (check func()) {
	if r.Seed%(2*RightsSeeds) < RightsSeeds {
		return func() {}
	}
	const key = 1 << 11 // which no other client has
	t := &tenant{Client: r.World.addClient(r.Limited(cluster.Worker, key, OwnRights(cluster.Worker, r.expiry())), time.Second)}
	keeper, spies := r.AddClient(cluster.Worker, time.Second), r.AddSpies()
	r.repeat(func(again func()) { r.pay(t, again) })
	r.repeat(func(again func()) { r.trespass(t, again) })
	r.repeat(func(again func()) { keeper.WriteSecrets(r.rng.IntN(8), again) })
	r.repeat(func(again func()) {
		r.renewSome(t)
		r.After(r.between(50*time.Millisecond, 2*time.Second), again)
	})
	return func() {
		spies.Stop()
		r.counts["answers with own names"] = spies.OwnNames
		r.checkTenant(t)
	}
}

// repeat begins a step soon after the last has called again, until the load stops.
func (r *run) repeat(step func(again func())) {
	r.After(r.between(10*time.Millisecond, 200*time.Millisecond), func() {
		if !r.load.stopped {
			step(func() { r.repeat(step) })
		}
	})
}

func (r *run) expiry() int64 {
	return r.Witnesses[0].Wall() + int64(r.between(300*time.Millisecond, 4*time.Second))
}

// distant is an expiry that no run reaches, and another at each call.
func (r *run) distant() int64 { return 2*firstWall + int64(r.now) }

// renewSome lets only the tenant's and gateways' certificates expire, so the load's own checks show that a renewal costs it nothing.
func (r *run) renewSome(t *tenant) {
	r.counts["renewals"]++
	t.Renew(OwnRights(cluster.Worker, r.expiry(), pick(r, "more/", "other/")))
	lasting, _ := cluster.NewRights(nil, nil, r.distant())
	pick(r, r.load.clients...).Renew(lasting)
	if len(r.Gateways) > 0 && !r.faults.healed {
		g := pick(r, r.Gateways...)
		brief, _ := cluster.NewRights(nil, nil, r.expiry())
		g.Renew(brief)
		r.lasts(func() { g.Renew(lasting) })
	}
}

func (r *run) pay(t *tenant, then func()) {
	call := t.Acquire(tenantsPair...)
	t.call = call
	call.Changed = func() {
		switch {
		case call.Ended:
			r.paid(t, call.Err)
			then()
		case !call.Lost:
			sum, _ := strconv.Atoi(call.Value(0))
			if call.Value(0) != call.Value(1) || sum < t.committed || sum > t.committed+t.unknown {
				r.Failf("the tenant finds %q and %q after %d commits, and %d unknown", call.Value(0), call.Value(1), t.committed, t.unknown)
			}
			call.Commit(strconv.Itoa(sum+1), strconv.Itoa(sum+1))
		}
	}
}

func (r *run) paid(t *tenant, err error) {
	switch {
	case err == nil:
		t.committed++
		r.counts["tenant: committed"]++
	case errors.Is(err, session.ErrUnknownOutcome):
		t.unknown++
	case errors.Is(err, session.ErrForbidden):
		r.Failf("the tenant is refused its own records: %w", err)
	case errors.Is(err, cluster.ErrExpired):
		r.counts["tenant: expired"]++
	}
}

func (r *run) trespass(t *tenant, then func()) {
	claims := []wire.Claim{pick(r, Shared, Exclusive)(pick(r, SecretName(r.rng.IntN(8)), recordName(0))), Shared(OwnPrefix + "b")}
	call := t.claim(pick(r, wire.Acquire, wire.Try), claims[:pick(r, 1, 2)])
	call.Changed = func() {
		if call.Granted {
			r.Failf("the tenant is granted %q", claims[0].Name)
		} else if call.Ended {
			then()
		}
		if errors.Is(call.Err, session.ErrForbidden) {
			r.counts["tenant: forbidden"]++
		}
	}
}

// checkTenant demands that a lasting certificate gets the tenant served again.
func (r *run) checkTenant(t *tenant) {
	t.Renew(OwnRights(cluster.Worker, r.distant()))
	ended := func() bool { return t.call.Ended }
	r.demand("the tenant's last call", r.Until(answerWithin, ended))
	r.demand("the tenant's renewal", r.Until(answerWithin, func() bool {
		return !slices.ContainsFunc(t.loops, func(l *loop) bool { return t.Session(l.shard).InUse() || t.Session(l.shard).Expired() })
	}))
	r.pay(t, func() {})
	if r.demand("a grant for the tenant", r.Until(answerWithin, ended)); t.call.Err != nil {
		r.Failf("the tenant gets %w in a healthy cluster", t.call.Err)
	}
}
