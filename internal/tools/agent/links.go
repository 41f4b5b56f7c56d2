package agent

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// allLinksBytes bounds what all streams keep in memory: messages that are arriving, requests under way, held values and unread answers.
var allLinksBytes int64 = 512 << 20

// links are the open streams.
type links struct {
	bytes           atomic.Int64
	limit           int64
	transferTimeout time.Duration

	mu   sync.Mutex
	open map[*link]struct{}
}

func (ls *links) add(l *link) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.open[l] = struct{}{}
}

func (ls *links) remove(l *link) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	delete(ls.open, l)
}

func (ls *links) count() int {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return len(ls.open)
}

func (ls *links) list() []*link {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return slices.Collect(maps.Keys(ls.open))
}

// charge counts a link's bytes. Beyond the bound the link that has most is closed, so that those who cause a shortage bear it.
func (ls *links) charge(l *link, bytes int) {
	if l.bytes.Add(int64(bytes)); ls.bytes.Add(int64(bytes)) <= ls.limit || bytes <= 0 {
		return
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	largest, total := l, int64(0)
	for other := range ls.open {
		if !other.cutOff.Load() { // else its bytes are about to go
			if total += other.bytes.Load(); other.bytes.Load() > largest.bytes.Load() || largest.cutOff.Load() {
				largest = other
			}
		}
	}
	if total > ls.limit {
		largest.cut()
	}
}

// stop tells each caller that the agent takes no more requests.
func (ls *links) stop() {
	for _, l := range ls.list() {
		l.mu.Lock()
		l.notice(stream.Stopping, 0)
		l.mu.Unlock()
		l.stop()
	}
}

// awaitHangUps returns once the callers that may need proofs have gone, or else at that time.
func (ls *links) awaitHangUps(by time.Time) {
	for _, l := range ls.list() {
		for l.mayNeedProofs() && time.Now().Before(by) {
			time.Sleep(time.Millisecond)
		}
	}
}

// close ends each stream once its last answers are sent, or else at that time.
func (ls *links) close(by time.Time) {
	for _, l := range ls.list() {
		for l.unsent() && time.Now().Before(by) {
			time.Sleep(time.Millisecond)
		}
		l.cut()
	}
}
