package shell

import (
	"time"

	"golang.org/x/sys/unix"
)

// BBR and CUBIC remember a connection's shortest round trip, and take anything more for a queue. After a change of route
// they would send a megabyte in ten seconds, and a leader that awaits it would be blamed. Reno goes by losses alone.

// A round trip has grown for good if it is this much over twice the shortest, while nothing of the link's own is queued.
const longerPath = 50 * time.Millisecond

// followPath is called before a long write. It moves the connection to Reno if its path has grown.
func followPath(fd int) {
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && pathHasGrown(info) {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // a route can forbid that, and then its choice stands
	}
}

func pathHasGrown(info *unix.TCPInfo) bool {
	return info.Notsent_bytes == 0 && int64(info.Rtt) > 2*int64(info.Min_rtt)+longerPath.Microseconds()
}
