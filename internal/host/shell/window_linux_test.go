package shell

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// stalledPair is a linkedPair whose witness reads no more until resume is called. The coordinator has sent it count large messages.
func stalledPair(t *testing.T) (witness, coordinator *probe, port *deafPort, count int, resume func()) {
	witness, coordinator, port = linkedPair(t)
	resumed := make(chan struct{})
	witness.loop.Do(func() {
		select {
		case <-resumed:
		case <-t.Context().Done():
		}
	})
	count = maxQueued>>20 - 1
	for range count {
		coordinator.send(core.Witness(0), &wire.Response{JSON: make([]byte, 1<<20)})
	}
	return witness, coordinator, port, count, func() { close(resumed) }
}

func TestAPeerThatIsSlowToReadKeepsItsLink(t *testing.T) {
	t.Parallel()
	w, c, _, count, resume := stalledPair(t)
	select {
	case <-c.down:
		t.Fatal("the link was given up")
	case <-time.After(3 * serverDeadAfter):
	}
	resume()
	for range count {
		next(t, w.got)
	}
}

func TestASlowPeerThatFallsSilentLosesItsLink(t *testing.T) {
	t.Parallel()
	_, c, port, _, _ := stalledPair(t)
	time.Sleep(serverDeadAfter / 2) // the limit has been raised
	port.cut(t)
	select {
	case <-c.down:
	case <-time.After(stalledAfter - 2*serverDeadAfter):
		t.Fatal("it has as long as one that answers")
	}
}
