package shell

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func dropWhenSilent(fd int, after time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(after.Seconds()))
}

// window has nothing to do, since macOS's limit counts only the time of retransmissions.
type window struct{}

func (*window) spareSlowReader(syscall.RawConn) {}
func (*window) wrote(int)                       {}

// The count includes what has been sent and is not yet acknowledged, which the window bounds.
func hasUnsent(fd int) bool {
	info, err := unix.GetsockoptTCPConnectionInfo(fd, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == nil && info.Snd_sbbytes > min(info.Snd_cwnd, info.Snd_wnd)
}

// followPath leaves congestion control to macOS.
func followPath(int) {}

// macOS does not say how long threads have waited for a core.
func readCoreUse() coreUse { return coreUse{} }
