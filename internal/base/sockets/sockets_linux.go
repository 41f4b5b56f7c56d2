package sockets

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
)

// These are the messages of sock_diag(7).
type (
	socketID struct {
		Port, PeerPort       [2]byte
		Address, PeerAddress [16]byte
		Interface            uint32
		Cookie               uint64
	}
	socketQuestion struct {
		Header                       unix.NlMsghdr
		Family, Protocol, Extensions uint8
		_                            uint8
		States                       uint32
		ID                           socketID
	}
	socketAnswer struct {
		Header                               unix.NlMsghdr
		Family, State, Timer, Retransmits    uint8
		ID                                   socketID
		Expires, Unread, Unsent, User, Inode uint32
	}
)

// Find returns the socket of this machine that is connected from one TCP address to another, if it finds one.
func Find(own, peer net.Addr) (Socket, bool) {
	from, _ := own.(*net.TCPAddr)
	to, _ := peer.(*net.TCPAddr)
	if from == nil || to == nil {
		return Socket{}, false
	}
	q := socketQuestion{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: ^uint64(0)}}
	q.Header = unix.NlMsghdr{Len: uint32(binary.Size(q)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if from.IP.To4() != nil {
		q.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(q.ID.Port[:], uint16(from.Port))
	binary.BigEndian.PutUint16(q.ID.PeerPort[:], uint16(to.Port))
	copy(q.ID.Address[:], from.AddrPort().Addr().Unmap().AsSlice())
	copy(q.ID.PeerAddress[:], to.AddrPort().Addr().Unmap().AsSlice())
	a, ok := askKernel(&q)
	return Socket{Inode: a.Inode, SentAll: a.State == unix.BPF_TCP_FIN_WAIT1 || a.State == unix.BPF_TCP_FIN_WAIT2}, ok
}

func askKernel(q *socketQuestion) (a socketAnswer, ok bool) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return a, false
	}
	defer unix.Close(fd)
	question, _ := binary.Append(nil, binary.NativeEndian, q) // fails only for a type of no fixed size
	if _, err := unix.Write(fd, question); err != nil {
		return a, false
	}
	answer := make([]byte, binary.Size(a))
	n, err := unix.Read(fd, answer) // the kernel has answered within the write
	if err == nil {
		_, err = binary.Decode(answer[:n], binary.NativeEndian, &a)
	}
	return a, err == nil && a.Header.Type == unix.SOCK_DIAG_BY_FAMILY
}
