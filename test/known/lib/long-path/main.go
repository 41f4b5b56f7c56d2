//go:build linux

// "wire" joins two new TUN devices, near and far, and delays each packet by 100 ms once there is a file "delayed".
// "write" makes that file, writes for 20 s, and prints the longest that another client's small write took. "small" leaves the large writes out.
package main

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

var delay atomic.Int64

func tun(name string) int {
	fd, request := rig.Must(unix.Open("/dev/net/tun", unix.O_RDWR, 0)), rig.Must(unix.NewIfreq(name))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	rig.Check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	return fd
}

func carry(from, to int) {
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
			line <- packet{time.Now().Add(time.Duration(delay.Load())), slices.Clone(buf[:n])}
		}
	}
}

func main() {
	if os.Args[1] == "wire" {
		near, far := tun("near"), tun("far")
		go carry(near, far)
		go carry(far, near)
		rig.Await("delayed")
		delay.Store(int64(100 * time.Millisecond))
		select {}
	}
	large, small, ctx := rig.Open(), rig.Open(), rig.Within(60*time.Second)
	rig.Must(large.Get(ctx, "x"))
	rig.Must(small.Get(ctx, "x"))
	rig.Check(os.WriteFile("delayed", nil, 0o600))
	var steps []lockledger.Step
	for i := range 16 {
		steps = append(steps, lockledger.Put(fmt.Sprint("doc/", i), make([]byte, 65000)))
	}
	go func() {
		for time.Sleep(100 * time.Millisecond); os.Args[1] == "write"; time.Sleep(time.Second) {
			rig.Must(large.Apply(ctx, steps...))
		}
	}()
	var slowest time.Duration
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(20 * time.Millisecond) {
		sent := time.Now()
		rig.Must(small.Apply(ctx, lockledger.Add("n", 1)))
		slowest = max(slowest, time.Since(sent))
	}
	fmt.Print(slowest.Round(time.Millisecond))
}
