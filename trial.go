package lockledger

import (
	"github.com/lockledger/lockledger/internal/base/prefetch"
	"unsafe"
)

func (c *Client) TrialState() string {
	s, done := c.shard(0), make(chan string)
	s.loop.Do(func() { done <- s.session.TrialState() })
	return <-done
}

func (w *watcher) Preload() {
	if p := *(**[96]byte)(unsafe.Pointer(&w.listener)); p != nil {
		prefetch.Soon(p)
	}
}
