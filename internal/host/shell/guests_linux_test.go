package shell

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAGuestsSocketOutlastsTheLongestHold(t *testing.T) {
	l, err := ListenForGuests(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	guest, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer guest.Close()
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	file, err := accepted.(*net.TCPConn).File()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if ms, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); time.Duration(ms)*time.Millisecond <= time.Minute {
		t.Errorf("it ends after a silence of %d ms (%v)", ms, err)
	}
}
