package bench

import (
	"encoding/binary"
	"fmt"
	"syscall"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// These are from linux/inet_diag.h.
const (
	diagRequestBytes = 56 // inet_diag_req_v2
	diagAnswerBytes  = 72 // inet_diag_msg, which ends with the socket's inode
	diagInfo         = 2  // the attribute that holds a tcp_info
)

// sentBy is how many bytes a process has sent on the TCP connections that it has open. /proc counts no send that is not a write.
func sentBy(p procfs.Proc) (sent float64, err error) {
	files, err := p.FileDescriptorTargets()
	if err != nil {
		return 0, err
	}
	bySocket := map[string]uint64{}
	for _, family := range []byte{unix.AF_INET, unix.AF_INET6} {
		if err := listSent(family, bySocket); err != nil && family == unix.AF_INET { // a kernel may lack the other
			return 0, err
		}
	}
	for _, name := range files {
		sent += float64(bySocket[name])
	}
	return sent, nil
}

// listSent asks the kernel about all established connections of a family, and files them under their names in /proc.
func listSent(family byte, bySocket map[string]uint64) error {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(fd) }()
	order, buffer := binary.NativeEndian, make([]byte, 64<<10)
	request := buffer[:unix.NLMSG_HDRLEN+diagRequestBytes]
	_, _ = binary.Encode(request, order, struct { // it fits
		unix.NlMsghdr
		Family, Protocol, Attributes, _ byte
		States                          uint32
	}{
		NlMsghdr: unix.NlMsghdr{Len: uint32(len(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP},
		Family:   family, Protocol: unix.IPPROTO_TCP, Attributes: 1 << (diagInfo - 1), States: 1 << unix.BPF_TCP_ESTABLISHED,
	})
	if _, err := unix.Write(fd, request); err != nil {
		return err
	}
	for {
		n, err := unix.Read(fd, buffer)
		if err != nil {
			return err
		}
		answers, err := syscall.ParseNetlinkMessage(buffer[:n])
		if err != nil {
			return err
		}
		for _, m := range answers {
			if m.Header.Type == unix.NLMSG_DONE {
				return nil
			} else if m.Header.Type == unix.NLMSG_ERROR || len(m.Data) < diagAnswerBytes {
				return unix.EPROTO
			}
			bySocket[fmt.Sprintf("socket:[%d]", order.Uint32(m.Data[diagAnswerBytes-4:]))] = acknowledged(m.Data[diagAnswerBytes:])
		}
	}
}

// acknowledged finds that count of bytes among a socket's attributes.
func acknowledged(attributes []byte) uint64 {
	const at = unix.SizeofRtAttr + int(unsafe.Offsetof(unix.TCPInfo{}.Bytes_acked))
	for order := binary.NativeEndian; len(attributes) >= at+8; {
		if order.Uint16(attributes[2:]) == diagInfo {
			return order.Uint64(attributes[at:])
		}
		padded := (max(int(order.Uint16(attributes)), unix.SizeofRtAttr) + 3) &^ 3
		attributes = attributes[min(padded, len(attributes)):]
	}
	return 0
}
