package agent

import "net"

// stillReads cannot tell on macOS, so a half-close counts as a hang-up.
func stillReads(_, _ net.Addr) bool { return false }
