package vfs

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// capped imitates one disk that takes so many bytes a second, and that all processes with the same CAPPED file share. It is for a trial.
var capped = func() *struct{ rate, free atomic.Int64 } {
	f, err := os.OpenFile(os.Getenv("CAPPED"), os.O_RDWR, 0)
	if err != nil {
		return nil
	}
	b, _ := syscall.Mmap(int(f.Fd()), 0, 16, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return (*struct{ rate, free atomic.Int64 })(unsafe.Pointer(&b[0]))
}()

func throttle(bytes int) {
	for capped != nil && capped.rate.Load() != 0 && bytes >= 4096 {
		free := capped.free.Load()
		if end := max(free, time.Now().UnixNano()) + int64(bytes)*1e9/capped.rate.Load(); capped.free.CompareAndSwap(free, end) {
			if wait := time.Until(time.Unix(0, end)); wait > time.Millisecond {
				time.Sleep(wait)
			}
			return
		}
	}
}
