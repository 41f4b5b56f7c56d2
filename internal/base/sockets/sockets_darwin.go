package sockets

import "net"

// Find finds nothing on macOS.
func Find(_, _ net.Addr) (Socket, bool) { return Socket{}, false }
