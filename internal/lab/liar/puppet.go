package liar

import (
	"encoding/binary"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Keys are client keys that the coordinator has got hold of. A cheat that lacks one which it needs finds no chance.
type Keys struct {
	Reader  *cluster.Member
	Worker  *cluster.Member // may be a copy of its victims' profile
	Revoked *cluster.Member
	Gateway *cluster.Member
}

func (k Keys) all() (members []*cluster.Member) {
	for _, m := range []*cluster.Member{k.Reader, k.Worker, k.Revoked} {
		if m != nil {
			members = append(members, m)
		}
	}
	return members
}

// puppet is a session of the coordinator's own, whose frames go straight to the honest core.
type puppet struct {
	*liar
	peer   core.Peer
	member *cluster.Member
	signer *sig.PrivateKey
	next   wire.Frame
	lastOp uint64
	// certified, if set, is given each of its certified deliveries.
	certified func(*wire.Delivery)
}

// puppet prepares a session that has another's short id, and the shortest lease.
func (l *liar) puppet(m *cluster.Member, short wire.ShortID) *puppet {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], l.Rand())
	p := &puppet{liar: l, member: m, signer: sig.NewPrivateKey(seed)}
	p.peer = core.Peer{Role: m.Credential.Role, N: -2 - len(l.puppets), Key: m.Credential.Key} // no link has this number
	p.next = wire.Frame{Shard: l.honest.Shard, Number: 1, Start: &wire.Start{
		Cluster: l.file.ID, Short: short, Cited: l.honest.Ledger.Settled().Index,
		Lease: wire.MinLease, Role: m.Credential.Role, Enrolment: m.Credential.Signature,
	}}
	l.puppets[p.peer] = p
	return p
}

// send makes the session's next frame. It waits for the honest core's turn to end.
func (p *puppet) send(ops ...wire.Op) {
	f := p.next
	if f.Sent, f.Ops = p.Wall(), encode(ops); f.Start != nil {
		f.SignFirst(p.member.Key, p.signer)
	} else {
		f.Sign(p.signer)
	}
	p.next = f.Next()
	p.at(p.Now(), func() {
		if f.Start != nil {
			p.honest.Receive(p.peer, &wire.Hello{Session: f.Session})
		}
		p.honest.Receive(p.peer, &f)
	})
}

func (p *puppet) receive(m wire.Message) {
	if d, ok := m.(*wire.Delivery); ok && len(d.Certificate.Signers) > 0 {
		p.next.Acked = parse(d.Parts[len(d.Parts)-1]).Seq
		if p.certified != nil {
			p.certified(d)
		}
	}
}

// unusedName returns a record of the liar's shard that no worker has a use for.
func (l *liar) unusedName() []byte {
	name := []byte("the provider's")
	for l.file.ShardOf(name) != l.honest.Shard {
		name = append(name, '+')
	}
	return name
}

func encode(ops []wire.Op) (b []byte) {
	for i := range ops {
		b = codec.Append(b, &ops[i])
	}
	return b
}

// decode returns a frame's operations, up to the first that is malformed.
func decode(f *wire.Frame) (ops []wire.Op) {
	for c, op := codec.Reader(f.Ops), (wire.Op{}); op.Next(&c); op = (wire.Op{}) {
		ops = append(ops, op)
	}
	return ops
}
