package shell

import (
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// handOver passes a message to another shard's core, if this process runs it.
// Dialling it instead would look like one of that shard's own links.
func (l *Loop) handOver(to core.Peer, m wire.Message) bool {
	if counterpart, _ := l.roster.Load().Node(to); counterpart.Key != l.shell.member.Credential.Key {
		return false
	}
	if other := l.shell.loop(uint16(to.N)); other != nil {
		other.Do(func() { other.core.Receive(core.Peer{Role: core.Abroad}, m) })
	}
	return true
}
