package audit_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// These tests are about calls that a link has lost or kept waiting.

func TestTheBanksOwnNetworkOutageIsNotClaimed(t *testing.T) {
	for gateways := range 2 {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			b := newBank(t, gateways)
			host := append(b.Gateways[:gateways:gateways], b.worker.Node)[0]
			nodes := slices.Concat(b.Witnesses, b.Coordinators)
			b.After(800*time.Millisecond, b.Hold(sim.From(host), sim.To(nodes...)).Release)
			for range 20 {
				b.worker.Get(b.name(0))
				b.Run(20 * time.Millisecond)
			}
			if s := b.claim(); s.Late != 0 || s.LateApart != 20 {
				t.Errorf("%+v", s.Counts)
			}
		})
	}
}

func TestAReplyThatComesAnewIsChargedToWhoeverLostIt(t *testing.T) {
	for loser, late := range map[string]uint64{"the leader": 1, "the link to the gateway": 0} {
		t.Run(loser, func(t *testing.T) {
			b := newBank(t, 1)
			lost := sim.Is[*wire.Bulk]
			if late == 0 {
				lost = sim.To(b.worker.Node)
			}
			rule := b.Drop(lost)
			b.worker.Get(b.name(0))
			b.Run(120 * time.Millisecond)
			if rule.Remove(); late == 0 {
				b.Break(b.worker.Node, b.Gateways[0])
			} else {
				b.worker.Get(b.name(0)) // whose reply shows the gap
			}
			if s := b.claim(); s.Late != late || s.LateApart != 1-late {
				t.Errorf("%+v", s.Counts)
			}
		})
	}
}

func TestAClaimHasTheCallsThatGaveUpUnsent(t *testing.T) {
	const calls = 200
	b := newBank(t, 0)
	b.stall(5*time.Second, b.Coordinators...)
	for range calls {
		call := b.worker.Acquire(sim.Shared(b.name(0)))
		b.After(100*time.Millisecond, call.Release)
		b.Run(20 * time.Millisecond)
	}
	if s := b.claim(); s.Requests != calls || s.Late+s.LateApart+s.Unknown != calls {
		t.Errorf("%d calls gave up, and the claim has %+v", calls, s.Counts)
	}
}

func TestAReplyThatTheLeaderNeverGivesTheGatewayIsClaimed(t *testing.T) {
	b := newBank(t, 2)
	b.After(2*time.Second, b.Drop(sim.From(b.Coordinators...), sim.Is[*wire.Bulk]).Remove)
	b.worker.Get(b.name(0))
	s := b.claim()
	if s.Late+s.LateApart != 1 {
		t.Fatalf("cannot stage: %+v", s.Counts)
	}
	if s.Late != 1 {
		t.Error("a reply that the leader has kept back is listed apart")
	}
}

func TestAMoveThatTheBankHasCausedIsNotClaimed(t *testing.T) {
	for name, fail := range map[string]func(*bank, *sim.Node){
		"its replies are lost": func(b *bank, g *sim.Node) { b.Drop(sim.From(g), sim.To(b.worker.Node)) },
		"it hangs":             func(b *bank, g *sim.Node) { b.stall(400*time.Millisecond, g) },
		"it is cut off": func(b *bank, g *sim.Node) {
			b.After(time.Second, b.Hold(sim.From(b.Servers()...), sim.To(g)).Release)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, 2)
			b.worker.Get(b.name(0)).AwaitEnd(time.Second)
			first, failed := b.worker.Session(0).Carrier(), false
			b.Tap(func(p *sim.Packet) {
				if f, ok := p.Message.(*wire.Frame); ok && f.IsBundle() && !failed {
					failed = true
					b.After(0, func() { fail(b, p.From) })
				}
			})
			b.worker.Get(b.name(0)).AwaitEnd(time.Second)
			moved := b.worker.Session(0).Carrier() != first
			if s := b.claim(); !moved || s.Late != 0 || s.LateApart != 1 {
				t.Errorf("the worker has moved: %v, and the claim has %+v", moved, s.Counts)
			}
		})
	}
}

// The outage is over before the worker has greeted the witnesses in vain.
func TestTheBanksOwnShortOutageIsNotClaimed(t *testing.T) {
	b := newBank(t, 0)
	b.After(200*time.Millisecond, b.Hold(sim.From(b.worker.Node)).Release)
	b.worker.Get(b.name(0))
	s := b.claim()
	if s.Late+s.LateApart != 1 {
		t.Fatalf("cannot stage: %+v", s.Counts)
	}
	knownbug.Shows(t, "claim-charges-the-banks-delay", s.Late == 1, "the provider is charged with 200 ms in which the worker had no network")
}

// Witnesses answer no greeting and send no status while they replay a batch, nor for as long again while they await its header.
func TestAWithheldHeaderDoesNotPassForTheBanksOutage(t *testing.T) {
	const replay, delay = 85 * time.Millisecond, 450 * time.Millisecond
	for name, withheld := range map[string]bool{"the header": true, "the whole batch": false} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, 0)
			leader := sim.From(b.Coordinators...)
			proposals := b.Hold(leader, func(p *sim.Packet) bool { return sim.Is[*wire.Proposed](p) || sim.Is[*wire.Abridged](p) })
			headers := b.Hold(leader, func(p *sim.Packet) bool { return sim.Is[*wire.Completion](p) || sim.Is[*wire.Batch](p) })
			applying := func(d time.Duration) {
				for _, n := range b.Witnesses {
					n.Applying = d
				}
			}
			applying(replay)
			call := b.worker.Get(b.name(0))
			if b.Run(140 * time.Millisecond); withheld {
				proposals.Release()
			}
			if b.Run(delay - 140*time.Millisecond); !withheld {
				proposals.Release()
			}
			if headers.Release(); call.Granted {
				t.Fatal("cannot stage: the reply has come")
			}
			b.Run(replay / 2)
			applying(0)
			s := b.claim()
			if s.Late+s.LateApart != 1 || !withheld && s.Late != 1 {
				t.Fatalf("cannot stage: %+v", s.Counts)
			}
			if withheld {
				knownbug.Shows(t, "withheld-header-excuses-late-reply", s.Late == 0, "the provider is not charged with a header that it kept back for 450 ms")
			}
		})
	}
}

// waitBehind has the worker queue for a lock, and returns the holder's call and its own.
func (b *bank) waitBehind() (held, waiter *sim.Call) {
	held = b.AddClient(cluster.Worker, 0).Acquire(sim.Exclusive(b.name(0)))
	held.AwaitGrant(time.Second)
	waiter = b.worker.Acquire(sim.Exclusive(b.name(0)))
	b.Run(300 * time.Millisecond)
	return held, waiter
}

func TestAWorkersOwnOutageDuringAWaitIsNotClaimed(t *testing.T) {
	b := newBank(t, 0)
	held, waiter := b.waitBehind()
	b.After(400*time.Millisecond, b.Hold(sim.From(b.Servers()...), sim.To(b.worker.Node)).Release)
	if held.Release(); !held.Granted || !waiter.AwaitGrant(5*time.Second) {
		t.Fatal("cannot stage: no grant")
	}
	knownbug.Shows(t, "claim-charges-the-banks-delay", b.claim().Late == 1, "the provider is charged with a grant that the worker could not receive for 400 ms")
}

// Greetings would show that outage. But those of many waiters fill a thin link, which costs locks.
func TestAWaiterDoesNotKeepGreetingTheWitnesses(t *testing.T) {
	b, greetings := newBank(t, 0), 0
	b.waitBehind()
	b.Tap(func(p *sim.Packet) {
		if p.From == b.worker.Node && p.To == b.Witnesses[0] && sim.Is[*wire.Hello](p) {
			greetings++
		}
	})
	if b.Run(3 * time.Second); greetings > 3 {
		t.Errorf("a witness was greeted %d times in 3 s", greetings)
	}
}

// A gateway whose workers only wait has no frame out, so it greets no witness until one of them renews.
func TestAGatewaysOwnOutageDuringAWaitIsNotClaimed(t *testing.T) {
	b := newBank(t, 2)
	holder := b.AddClient(cluster.Worker, 0)
	b.Drop(sim.From(holder.Node), sim.To(b.Gateways...))
	held := holder.Acquire(sim.Exclusive(b.name(0)))
	held.AwaitGrant(20 * time.Second)
	waiter := b.worker.Acquire(sim.Exclusive(b.name(0)))
	b.Run(300 * time.Millisecond)
	b.After(400*time.Millisecond, b.Hold(sim.From(b.Servers()...), sim.To(b.Gateways...)).Release)
	if held.Release(); !held.Granted || !waiter.AwaitGrant(5*time.Second) {
		t.Fatal("cannot stage: no grant")
	}
	knownbug.Shows(t, "claim-charges-the-banks-delay", b.claim().Late == 1, "the provider is charged with a grant that its gateway could not receive for 400 ms")
}

// The call queues in the first shard, so it asks the second in a later round.
func TestALateLaterRoundAcrossShardsIsClaimed(t *testing.T) {
	for gateways := range 2 {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			b := newBank(t, gateways)
			holder := b.AddClient(cluster.Worker, 0)
			held := holder.Acquire(sim.Exclusive(b.name(0)))
			held.AwaitGrant(time.Second)
			call := b.worker.Acquire(sim.Exclusive(b.name(0)), sim.Exclusive(b.name(1)))
			b.Run(500 * time.Millisecond)
			held.Release()
			b.delay(400*time.Millisecond, sim.From(b.Coordinators...), sim.To(append(b.Gateways[:gateways:gateways], b.worker.Node)...), func(p *sim.Packet) bool { return p.Shard == 1 })
			s := b.claim(holder.Member.Credential.Key.String()[:8])
			if !call.Granted || s.Late+s.LateApart != 1 {
				t.Fatalf("cannot stage: %+v", s.Counts)
			}
			if s.Late != 1 {
				t.Errorf("%+v", s.Counts)
			}
		})
	}
}

// The first shard leads each release, and only the second is slow.
func TestAnotherRoundOfACarriedCallIsChargedToWhoeverDelayedIt(t *testing.T) {
	const calls = 3
	for culprit, late := range map[string]uint64{"the leader": calls, "the gateway": 0} {
		t.Run(culprit, func(t *testing.T) {
			b := newBank(t, 1)
			from := sim.From(b.Coordinators...)
			if late == 0 {
				from = sim.From(b.Gateways...)
			}
			for range calls {
				call := b.worker.Acquire(sim.Exclusive(b.name(0)), sim.Exclusive(b.name(1)))
				call.AwaitGrant(time.Second)
				call.Release()
				b.delay(250*time.Millisecond, from, sim.To(b.Gateways[0], b.worker.Node), func(p *sim.Packet) bool { return p.Shard == 1 })
				b.Run(time.Second)
			}
			if s := b.claim(); s.Late != late || s.LateApart != calls-late {
				t.Errorf("%+v", s.Counts)
			}
		})
	}
}
