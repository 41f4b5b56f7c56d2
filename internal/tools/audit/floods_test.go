package audit_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// flood has the first shard's leader cut an empty batch each millisecond, for a frame that the rules then skip.
func (b *bank) flood(batches int) {
	c, leader := b.AddClient(cluster.Worker, 0), b.Leader(0)
	credential := &c.Member.Credential
	for n := range batches {
		start := &wire.Start{
			Cluster: b.File.ID, Short: wire.ShortID(n + 1), Signer: credential.Key, Cited: 1 << 40, Lease: time.Minute, Role: credential.Role, Enrolment: credential.Signature,
		}
		f := &wire.Frame{Number: 1, Sent: c.Wall(), Start: start}
		f.SignFirst(c.Member.Key, c.Member.Key)
		b.After(time.Duration(n)*time.Millisecond, func() { c.Send(0, leader, f) })
	}
}

// The stall stands for the time that the batches take the witnesses, which the simulator does not count.
func TestAFloodOfIdleBatchesExcusesNoLateReply(t *testing.T) {
	for name, c := range map[string]struct {
		batches int
		late    uint64
	}{"a flood": {60, 1}, "a few": {10, 0}} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, 0)
			b.After(250*time.Millisecond, b.Hold(sim.From(b.Coordinators...), sim.To(b.worker.Node)).Release)
			b.worker.Get(b.name(0))
			b.Run(5 * time.Millisecond)
			b.flood(c.batches)
			b.Run(65 * time.Millisecond)
			b.stall(200*time.Millisecond, b.Witnesses...)
			if s := b.claim(); s.Late != c.late || s.Late+s.LateApart != 1 {
				t.Errorf("%+v", s.Counts)
			}
		})
	}
}

func TestTheBatchesThatPileUpInTheWitnessesStallAreNoFlood(t *testing.T) {
	b := newBank(t, 0)
	b.worker.Get(b.name(0))
	b.Run(10 * time.Millisecond)
	for _, d := range []time.Duration{240 * time.Millisecond, 2 * time.Second} {
		b.stall(d, b.Witnesses...)
		b.Run(d + 3*time.Second)
		b.stall(200*time.Millisecond, b.Witnesses...)
		b.worker.Get(b.name(0)).AwaitEnd(time.Second)
	}
	if s := b.claim(); s.Late != 0 || s.LateApart != 2 {
		t.Errorf("%+v", s.Counts)
	}
}

func TestALatePeekIsClaimed(t *testing.T) {
	b := newBank(t, 0)
	b.worker.Submit(0, wire.Op{Verb: wire.Peek, Name: []byte(b.name(0))})
	b.delay(250*time.Millisecond, sim.From(b.Coordinators...), sim.To(b.worker.Node), sim.Is[*wire.Delivery])
	if s := b.claim(); s.Late != 1 || s.Requests != 1 {
		t.Errorf("%+v", s.Counts)
	}
}

func TestAWorkersOwnFullUplinkIsNotClaimed(t *testing.T) {
	for name, c := range map[string]struct {
		thin func(*bank) []*sim.Node
		late uint64
	}{
		"all its links":             {func(b *bank) []*sim.Node { return b.Servers() }, 0},
		"its links to the provider": {func(b *bank) []*sim.Node { return b.Coordinators }, 8},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBank(t, 0)
			b.Drop(sim.Is[*wire.Offers])
			line := &sim.Line{Bandwidth: 1 << 20 / 8}
			b.Drop(sim.From(b.worker.Node), sim.To(c.thin(b)...), func(p *sim.Packet) bool {
				b.After(0, func() {
					p.To.Line = line
					b.Deliver(p)
					p.To.Line = nil
				})
				return true
			})
			for n := range 8 {
				value := make([]byte, 15_000)
				if c.late == 0 {
					value = value[:2500*(n%6+1)]
				}
				b.worker.Apply(sim.Change{Name: b.name(0), Change: wire.Change{Action: wire.Put, Value: value}}).AwaitEnd(10 * time.Second)
				b.Run(time.Second)
			}
			if s := b.claim(); s.Late != c.late || s.Late+s.LateApart < 4 {
				t.Errorf("%+v", s.Counts)
			}
		})
	}
}
