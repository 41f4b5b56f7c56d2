package agent

import (
	"net"

	"github.com/lockledger/lockledger/internal/base/sockets"
)

// stillReads reports whether a process has the caller's socket open, with its sending side shut. It is false in any doubt.
func stillReads(caller, agent net.Addr) bool {
	s, found := sockets.Find(caller, agent)
	return found && s.Inode != 0 && s.SentAll
}
