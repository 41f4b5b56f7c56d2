package agent

import "net"

// opener cannot tell on macOS, so only a hang-up shows a death.
func opener(*net.UnixConn) (pid int32, died bool) { return 0, false }
