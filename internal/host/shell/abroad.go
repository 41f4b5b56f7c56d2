package shell

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// handOver passes a message to another shard's core, if this process runs it.
// Dialling it instead would look like one of that shard's own links.
func (l *Loop) handOver(to core.Peer, m wire.Message) bool {
	member := l.shell.member
	if member.File.Shards[to.N].Witness(member.Credential.Key) < 0 {
		return false
	}
	if other := l.shell.loop(uint16(to.N)); other != nil {
		other.Do(func() { other.core.Receive(core.Peer{Role: core.Abroad}, m) })
	}
	return true
}

// connect dials a link's peer, which may be in another shard.
func (l *Loop) connect(k *link) (*Conn, error) {
	member := l.shell.member
	if k.peer.Role != core.Abroad {
		return dial(k.ctx, member, l.shard, k.peer, 0, l.shell.Lease)
	}
	site := member.File.Shards[l.shard].Witness(member.Credential.Key)
	return Dial(k.ctx, member, uint16(k.peer.N), core.Witness(site))
}
