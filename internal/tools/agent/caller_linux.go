package agent

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// opener returns the process that opened a connection, and whether that has ended. The latter is false in any doubt,
// as for a process outside the agent's PID namespace.
func opener(conn *net.UnixConn) (pid int32, died bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, false
	}
	var peer *unix.Ucred
	if raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) }) != nil || err != nil {
		return 0, false
	}
	// The file is not kept, since the agent counts one for each call.
	process, err := unix.PidfdOpen(int(peer.Pid), 0)
	if err != nil {
		return peer.Pid, errors.Is(err, unix.ESRCH)
	}
	defer unix.Close(process)
	ended, _ := unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, 0) // its parent may not have reaped it
	return peer.Pid, ended > 0
}
