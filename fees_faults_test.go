package lockledger_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/seats"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/netfault"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/local"
)

// This file tests payments to a fee account that wait, or that meet a silent shard.

const feeAccount = cluster.LastShardTag + "/fees"

// cutBank has two shards that share only one witness. Its worker and its agent can be cut off from either, and other cannot.
type cutBank struct {
	*bank
	other *bank
	links map[string][]*netfault.Proxy // by the node that they lead to
}

// newCutBank has the first rules with posts, under which only the client guards the shards' room.
func newCutBank(t *testing.T) *cutBank { return newCutBankUnder(t, uint16(wire.Posts)) }

func newCutBankUnder(t *testing.T, rules uint16) *cutBank {
	lengthy.Test(t)
	t.Parallel()
	dir, b := t.TempDir(), &cutBank{links: map[string][]*netfault.Proxy{}}
	err := local.CreateAs(dir, local.Options{Witnesses: 5, Coordinators: 1, Shards: 2}, sig.GenerateKey(), func(f *cluster.File) error {
		all := f.Shards[0].Witnesses
		f.Shards[0].Witnesses, f.Shards[1].Witnesses, f.Rules = all[:3], all[2:], rules
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	running, err := local.Start(t.Context(), dir, local.Options{Agents: new(1), Route: func(from, to, address string) (string, error) {
		if from != "worker" && from != "agent-0" {
			return address, nil
		}
		link, err := netfault.Start(address)
		if err != nil {
			return "", err
		}
		t.Cleanup(func() { link.Close() })
		b.links[to] = append(b.links[to], link)
		return link.Addr(), nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(running.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	b.bank, b.other = &bank{t: t, ctx: ctx, cluster: running}, &bank{t: t, ctx: ctx, cluster: running}
	b.Client = b.open()
	b.other.Client, err = lockledger.Open(ctx, running.ProfileOf(cluster.Operator), lockledger.WithAgents(), lockledger.WithLease(time.Minute))
	b.check(err)
	t.Cleanup(func() { b.other.Close() })
	return b
}

// cutOff leaves the other shard within reach through its witnesses.
func (b *cutBank) cutOff(shard int) (heal func()) {
	links := slices.Clone(b.links["coordinator-0"])
	for _, w := range b.cluster.File.Shards[shard].Witnesses {
		links = append(links, b.links[w.Name]...)
	}
	for _, link := range links {
		link.Blackhole()
	}
	return func() {
		for _, link := range links {
			link.Heal()
		}
	}
}

// silence also waits until the worker has noticed.
func (b *cutBank) silence(shard int) (heal func()) {
	heal = b.cutOff(shard)
	go func() { _ = b.Shard(shard).Ping(b.ctx) }()
	b.until("the shard is silent", b.Shard(shard).Stalled)
	return heal
}

func (b *bank) until(what string, holds func() bool) {
	b.t.Helper()
	for ; !holds(); time.Sleep(5 * time.Millisecond) {
		if b.ctx.Err() != nil {
			b.t.Fatalf("this never happens: %s", what)
		}
	}
}

func (b *bank) isLocked(name string) bool {
	g, err := b.TryAcquire(b.ctx, lockledger.Exclusive(name))
	if err == nil {
		b.check(g.Release(b.ctx))
	}
	return errors.Is(err, lockledger.ErrBusy)
}

func withFee(payer string, more ...lockledger.Step) []lockledger.Step {
	return append(more, lockledger.Add(payer, -1), lockledger.Add(feeAccount, 1))
}

// startPayments returns the way to wait until all are made.
func (b *bank) startPayments(n int, payer func(i int) string) (wait func()) {
	var calls sync.WaitGroup
	for i := range n {
		calls.Go(func() {
			if _, err := b.Apply(new(patient.Call).In(b.ctx), withFee(payer(i))...); err != nil {
				b.t.Errorf("payment %d: %v", i, err)
			}
		})
	}
	return calls.Wait
}

func TestPaymentsBeyondTheClientsRoomWaitWithNothingHeld(t *testing.T) {
	lengthy.Test(t)
	b := newBank(t, local.Options{Witnesses: 3, Coordinators: 1, Shards: 3, Agents: new(0)})
	paid := withFee(b.on(0, "early"), lockledger.Once("paid"+cluster.LastShardTag))
	b.apply(nil, paid...)
	const most = seats.PerShard
	var payers []lockledger.Lock
	payer := func(i int) string { return b.on(0, fmt.Sprint("payer", i%4000)) }
	for i := range 4000 {
		payers = append(payers, lockledger.Exclusive(payer(i)))
	}
	holder, wait := b.hold(payers...), b.startPayments(most+100, payer)
	b.until("the gate is full", func() bool { return b.PostsBegun(0, 2) == most+100 })

	if err := b.ApplyWithin(b.ctx, 1500*time.Millisecond, withFee(b.on(0, "late"))...); !errors.Is(err, lockledger.ErrUnavailable) {
		t.Errorf("a payment that finds no room in time gives %v", err)
	}
	b.apply(lockledger.ErrAlreadyCommitted, paid...)
	b.apply(nil, withFee(b.on(1, "elsewhere"))...)
	b.check(holder.Release(b.ctx))
	wait()
	b.has(feeAccount, strconv.Itoa(most+102))
}

func TestFewPaymentsTakeRoomWhileTheirPayersShardIsSilent(t *testing.T) {
	const payments = 1000
	b := newCutBank(t)
	heal := b.silence(0)
	wait := b.startPayments(payments, func(i int) string { return b.on(0, fmt.Sprint("payer", i)) })
	b.until("some have begun", func() bool { return b.PostsBegun(0, 1) >= seats.Few })
	b.has(feeAccount, "nil")
	if n := b.PostsBegun(0, 1); n > payments/2 {
		t.Errorf("%d have room in the fee account's shard", n)
	}
	heal()
	wait()
	b.has(feeAccount, strconv.Itoa(payments))
}

// One that went as an acquire and a commit would hold its payer at once, and later the fee account for two rounds.
func TestAPaymentWaitsForASilentFeeAccountWithNothingHeld(t *testing.T) {
	b := newCutBank(t)
	payer := b.on(0, "payer")
	b.apply(nil, withFee(b.on(0, "first"))...)
	heal := b.silence(1)
	wait := b.startPayments(1, func(int) string { return payer })
	time.Sleep(time.Second)
	if b.has(b.on(0, "later"), "nil"); b.other.isLocked(payer) {
		t.Error("it holds its payer")
	}
	heal()
	wait()
	b.has(payer, "-1", feeAccount, "2")
}

func TestAPaymentThatIsCutOffFromItsFeeAccountFreesItsPayer(t *testing.T) {
	b := newCutBank(t)
	holder := b.other.hold(lockledger.Exclusive(feeAccount))
	within := func(w *bank, steps []lockledger.Step) error { return w.ApplyWithin(b.ctx, 10*time.Second, steps...) }
	var calls sync.WaitGroup
	var payers []string
	for name, c := range map[string]struct {
		way  *bank
		call func(*bank, []lockledger.Step) error
		paid bool
	}{
		"late":                 {b.bank, within, false},
		"late behind an agent": {b.through(b.cluster.AgentAddresses()), within, false},
		"with no limit": {b.bank, func(w *bank, steps []lockledger.Step) error {
			return patient.Insist(b.ctx, func(ctx context.Context) error { _, err := w.Apply(ctx, steps...); return err })
		}, true},
	} {
		payers = append(payers, b.on(0, name))
		calls.Go(func() {
			if err := c.call(c.way, withFee(b.on(0, name))); (err == nil) != c.paid {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	b.other.awaitWaiters(len(payers))
	heal := b.cutOff(1)
	for _, payer := range payers {
		b.other.has(payer, "nil")
	}
	heal()
	b.check(holder.Release(b.ctx))
	calls.Wait()
	b.has(feeAccount, "1")
}

func TestAPeekWaitsForNoPinThatCameBeforeItsHome(t *testing.T) {
	b := newCutBank(t)
	payer := b.on(0, "payer")
	b.apply(nil, withFee(payer)...)
	b.has(payer, "-1")
	holder, heal := b.other.hold(lockledger.Exclusive(feeAccount)), b.cutOff(1)
	wait := b.startPayments(1, func(int) string { return payer })
	b.until("the pin is held", func() bool { return b.other.isLocked(payer) })
	time.AfterFunc(500*time.Millisecond, heal)
	b.other.peeks(payer, "-1")
	b.check(holder.Release(b.ctx))
	wait()
}
