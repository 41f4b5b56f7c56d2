package agentlink

import (
	"context"
	"sync"

	"github.com/lockledger/lockledger/internal/host/eager"
)

// So many links of a process have a goroutine each, which hears of an answer at once. One poller reads the rest, which takes fewer wakes and stacks.
const unpolled = 32

// links are the process's.
var links many

// many counts the links that have a socket. It has a poller from when they are many until the last has ended.
type many struct {
	mu     sync.Mutex
	open   int
	poller *eager.Poller
	stop   context.CancelFunc
}

// add reports whether the poller reads the link. Remove must follow in either case.
func (m *many) add(l *Link) bool {
	m.mu.Lock()
	if m.open++; m.open > unpolled && m.poller == nil {
		ctx, stop := context.WithCancel(context.Background())
		m.poller, _ = eager.NewPoller(ctx) // without one, the link gets a goroutine
		m.stop = stop
	}
	poller, polls := m.poller, m.open > unpolled && m.poller != nil
	m.mu.Unlock()
	return polls && poller.Add(l.eager, l.read)
}

func (m *many) remove() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open--; m.open == 0 && m.stop != nil {
		m.stop()
		m.poller, m.stop = nil, nil
	}
}
