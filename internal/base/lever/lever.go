// Package lever has switches for a trial. LL_TRIAL lists the ways, such as "base,reno,gap+few", which take turns by the wall clock.
package lever

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Slot is how long each way lasts.
const Slot = 2 * time.Second

// Ways are those of this run.
var Ways = strings.Split(os.Getenv("LL_TRIAL"), ",")

// The switches.
var Reno, Gap, Few, Many, Gather, Late, Names atomic.Bool

func init() {
	if Ways[0] == "" {
		return
	}
	go func() {
		for {
			now := time.Now()
			way, was := Ways[int(now.UnixNano()/int64(Slot))%len(Ways)], Reno.Load()
			for name, on := range map[string]*atomic.Bool{"reno": &Reno, "gap": &Gap, "few": &Few, "many": &Many, "gather": &Gather, "late": &Late, "names": &Names} {
				on.Store(strings.Contains(way, name))
			}
			if Reno.Load() {
				control("reno")
			} else if was {
				control("bbr")
			}
			time.Sleep(time.Until(now.Truncate(Slot).Add(Slot)))
		}
	}()
}

func control(name string) {
	open, _ := os.ReadDir("/proc/self/fd")
	for _, f := range open {
		fd, _ := strconv.Atoi(f.Name())
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	}
}
