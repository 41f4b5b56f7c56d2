package sockets

import (
	"net"
	"os"
	"testing"
)

func TestASocketIsOpenOnlyInTheProcessThatDialled(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if s, found := Find(c.LocalAddr(), c.RemoteAddr()); !found || !s.OpenIn(os.Getpid()) || s.OpenIn(os.Getppid()) {
		t.Errorf("found: %v, open here: %v, and in the parent: %v", found, s.OpenIn(os.Getpid()), s.OpenIn(os.Getppid()))
	}
}
