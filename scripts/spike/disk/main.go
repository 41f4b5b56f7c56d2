// Command disk times five logs beside other writes. Each argument is KIND:SECONDS:MB-A-SECOND:KIB-A-STEP.
package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	dir, _ := os.MkdirTemp("", "disk")
	defer os.RemoveAll(dir)
	buf, _ := unix.Mmap(-1, 0, 32<<20, 3, unix.MAP_ANON|unix.MAP_PRIVATE)
	for i := range buf {
		buf[i] = byte(i * i >> 7)
	}
	var sum, n, mode atomic.Int64
	for w := range 5 {
		name := fmt.Sprint(dir, "/log", w)
		f, _ := os.Create(name)
		for at := 0; at < 32<<20; at += 256 << 10 {
			f.Write(buf[:256<<10])
		}
		f.Sync()
		d, _ := unix.Open(name, unix.O_WRONLY|unix.O_DIRECT, 0)
		go func() {
			for at := int64(0); ; at = (at + 12<<10) % (30 << 20) {
				ts := unix.NsecToTimespec(1e6 - time.Now().UnixNano()%1e6)
				unix.Nanosleep(&ts, nil)
				t, fd := time.Now(), int(f.Fd())
				if mode.Load()&1 != 0 {
					fd = d
				}
				unix.Pwrite(fd, buf[:16<<10], 1<<20+at)
				if mode.Load()&2 == 0 {
					unix.Pwrite(fd, buf[:12<<10], at/(12<<10)%2<<18)
				}
				unix.Fdatasync(fd)
				sum.Add(int64(time.Since(t)))
				n.Add(1)
			}
		}()
	}
	f, _ := os.Create(dir + "/big")
	d, _ := unix.Open(dir+"/big", unix.O_WRONLY|unix.O_DIRECT, 0)
	var size int64
	for _, arg := range os.Args[1:] {
		p := strings.Split(arg+":0:256", ":")
		num := func(i int) int64 { v, _ := strconv.ParseInt(p[i], 10, 64); return v }
		kind, rate, step, at := p[0], num(2)<<20, max(num(3), 4)<<10, int64(0)
		if num(3) == 0 {
			step = 256 << 10
		}
		if mode.Store(0); kind == "mode" {
			mode.Store(num(2))
			rate = 0
		}
		if strings.HasPrefix(kind, "new") {
			at = size
		}
		fmt.Print(arg, " ")
		for range num(1) {
			sum.Store(0)
			n.Store(0)
			began, done := time.Now(), int64(0)
			for time.Since(began) < time.Second {
				if float64(done) >= float64(rate)*time.Since(began).Seconds() {
					time.Sleep(300 * time.Microsecond)
					continue
				}
				switch done += step; kind {
				case "cut":
					size = max(size-step, 0)
					f.Truncate(size)
					continue
				case "newd", "overd":
					unix.Pwrite(d, buf[:step], at)
				default:
					f.WriteAt(buf[:step], at)
					unix.SyncFileRange(int(f.Fd()), at, step, 7)
				}
				at += step
				size = max(size, at)
			}
			fmt.Print(sum.Load()/max(n.Load(), 1)/1e4, " ")
			if done < rate*9/10 {
				fmt.Printf("(%d) ", done>>20)
			}
		}
		fmt.Println()
	}
}
