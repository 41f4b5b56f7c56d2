package through

import (
	"sync"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

// keys lets the clients of one key in a process check each certificate once. Those of different keys
// stand for different parties, such as the workers of a benchmark, and share no verdict.
var keys = clientsByKey{of: map[sig.PublicKey]clients{}}

type clientsByKey struct {
	mu sync.Mutex
	of map[sig.PublicKey]clients
}

type clients struct {
	open    int
	checked *verify.Certificates // nil until there have been two
}

// join returns nil for a key's first client. Leave must follow.
func (k *clientsByKey) join(key sig.PublicKey) *verify.Certificates {
	k.mu.Lock()
	defer k.mu.Unlock()
	c := k.of[key]
	if c.open++; c.open > 1 && c.checked == nil {
		c.checked = new(verify.Certificates)
	}
	k.of[key] = c
	return c.checked
}

func (k *clientsByKey) leave(key sig.PublicKey) {
	k.mu.Lock()
	defer k.mu.Unlock()
	c := k.of[key]
	c.open--
	if k.of[key] = c; c.open == 0 {
		delete(k.of, key)
	}
}
