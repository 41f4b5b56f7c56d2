//go:build linux

// Command wire joins two new TUN devices, near and far, and delays each packet by its argument. It loses and reorders none.
package main

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func tun(name string) int {
	fd, request := rig.Must(unix.Open("/dev/net/tun", unix.O_RDWR, 0)), rig.Must(unix.NewIfreq(name))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	rig.Check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	return fd
}

func carry(from, to int, delay time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	line := make(chan packet, 1<<18)
	go func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = unix.Write(to, p.data) // it fails only until the device is up
		}
	}()
	for buf := make([]byte, 1<<16); ; {
		if n, _ := unix.Read(from, buf); n > 0 {
			line <- packet{time.Now().Add(delay), slices.Clone(buf[:n])}
		}
	}
}

func main() {
	delay, near, far := rig.Must(time.ParseDuration(os.Args[1])), tun("near"), tun("far")
	go carry(near, far, delay)
	carry(far, near, delay)
}
