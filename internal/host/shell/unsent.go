package shell

import (
	"errors"
	"sync"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file bounds what waits in all clients' links together. Beyond the bound, the key that keeps the most loses its fullest link.

// So much may wait in a link without being counted. That is all that most ever have.
const uncounted = 8 << 10

var errUnread = errors.New("it has left most unread, and the node needs the memory")

// The kinds of message that have a bound each. Replies are mostly the ledger's own memory, so they may be more.
const (
	replies = iota
	pages
	unsentKinds
)

// charge is bytes that are counted, by their kind.
type charge [unsentKinds]int

func kindOf(m wire.Message) int {
	switch m.(type) {
	case *wire.Delivery, *wire.Bulk:
		return replies
	}
	return pages
}

// unsent counts one kind.
type unsent struct {
	room int64

	mu     sync.Mutex
	bytes  int64
	byLink map[*link]owed
}

// owed is what one link has yet to send, and its largest message since it last had nothing.
type owed struct{ bytes, largest int }

// add counts a message. The largest one is left out of the bound, so that any can leave.
func (u *unsent) add(k *link, size int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if k.ctx.Err() != nil {
		return
	}
	was := u.byLink[k]
	u.bytes, u.byLink[k] = u.bytes+int64(size), owed{was.bytes + size, max(was.largest, size)}
	for u.bytes > u.room {
		fullest, largest := u.survey()
		if u.bytes-int64(largest) <= u.room {
			return
		}
		fullest.cancel(errUnread)
		u.subtract(fullest, u.byLink[fullest].bytes)
	}
}

// survey returns the fullest link of the key that keeps the most, and the largest message of all.
func (u *unsent) survey() (fullest *link, largest int) {
	byKey := map[sig.PublicKey]int{}
	for k, o := range u.byLink {
		byKey[k.peer.Key] += o.bytes
		largest = max(largest, o.largest)
	}
	for k, o := range u.byLink {
		if fullest == nil || byKey[k.peer.Key] > byKey[fullest.peer.Key] || k.peer.Key == fullest.peer.Key && o.bytes > u.byLink[fullest].bytes {
			fullest = k
		}
	}
	return fullest, largest
}

// remove takes off up to so many of a link's bytes.
func (u *unsent) remove(k *link, bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.subtract(k, bytes)
}

func (u *unsent) subtract(k *link, bytes int) {
	o := u.byLink[k]
	u.bytes -= int64(min(bytes, o.bytes))
	if u.byLink[k] = (owed{o.bytes - bytes, o.largest}); o.bytes <= bytes {
		delete(u.byLink, k)
	}
}

// count returns what a message that is being queued has been charged. The caller holds the link's mutex.
func (k *link) count(m wire.Message, size int) (c charge) {
	if k.peer.Role.IsClient() && k.queue.bytes+k.bulk.bytes+size > uncounted {
		kind := kindOf(m)
		c[kind] = size
		k.loop.shell.unsent[kind].add(k, size)
	}
	return c
}

// uncount is for messages that have left, or never will.
func (k *link) uncount(c charge) {
	for kind, bytes := range c {
		if bytes > 0 {
			k.loop.shell.unsent[kind].remove(k, bytes)
		}
	}
}

func (c *charge) add(more charge) {
	c[replies], c[pages] = c[replies]+more[replies], c[pages]+more[pages]
}
