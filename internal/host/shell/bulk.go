package shell

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has clients' large messages wait in their sockets while a witness has no memory for more.
// The inbox holds a link back only once it has read a whole message, and there are thousands of links.

const (
	// A message up to this size is read at once.
	bulkBytes = wire.MaxClientMessage / firstFraction
	// Large messages may take the memory up to bulkPercent, and have the memory divided by bulkShare whatever else fills it.
	bulkPercent, bulkShare = 80, 32
	// A message counts for no longer than this, or a sender that has stopped would keep its room.
	bulkLapse = time.Second
	// None waits for longer than this, since any number of slow senders may be ahead of it, and small messages behind.
	bulkWait = deadAfter / 2
)

// paces is false for a coordinator, where every renewal would wait behind its client's large frames.
func (s *Shell) paces() bool { return s.Memory != nil && s.member.Credential.Role == cluster.Witness }

// bulk counts the large messages that are being read, or wait for the core.
type bulk struct {
	mu      sync.Mutex
	bytes   int64
	byKey   map[sig.PublicKey]int // how many
	waiting []*bulky              // oldest first
}

type bulky struct {
	key      sig.PublicKey
	size     int64
	admitted chan struct{}
}

// await returns when a message may be read. The caller calls done once the core has it.
func (b *bulk) await(ctx context.Context, memory Memory, key sig.PublicKey, size int) (done func()) {
	m := &bulky{key, int64(size), make(chan struct{})}
	b.mu.Lock()
	b.waiting = append(b.waiting, m)
	b.admit(memory)
	b.mu.Unlock()
	select {
	case <-m.admitted:
	case <-ctx.Done():
	case <-time.After(bulkWait):
	}
	if b.withdraw(m) {
		return func() {}
	}
	release := sync.OnceFunc(func() { b.release(memory, m) })
	lapse := time.AfterFunc(bulkLapse, release)
	return func() {
		lapse.Stop()
		release()
	}
}

// admit lets the last message pass the room, so that the largest has its turn.
func (b *bulk) admit(memory Memory) {
	if len(b.waiting) == 0 {
		return
	}
	if b.byKey == nil {
		b.byKey = map[sig.PublicKey]int{}
	}
	used, limit := memory()
	room := max(limit/100*bulkPercent-used, limit/bulkShare)
	b.waiting = slices.DeleteFunc(b.waiting, func(m *bulky) bool {
		// A key that has none goes beyond all that one other can take.
		if over := b.bytes - room; over >= wire.MaxClientMessage || over >= 0 && b.byKey[m.key] > 0 {
			return false
		}
		b.bytes += m.size
		b.byKey[m.key]++
		close(m.admitted)
		return true
	})
}

// withdraw reports whether m was still waiting.
func (b *bulk) withdraw(m *bulky) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.Index(b.waiting, m)
	if i >= 0 {
		b.waiting = slices.Delete(b.waiting, i, i+1)
	}
	return i >= 0
}

func (b *bulk) release(memory Memory, m *bulky) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bytes -= m.size
	if b.byKey[m.key]--; b.byKey[m.key] == 0 {
		delete(b.byKey, m.key)
	}
	b.admit(memory)
}
