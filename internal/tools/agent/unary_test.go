package agent

import (
	"errors"
	"testing"

	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// The handler then finds both the answer and the end of its context, and goes by either.
func TestACallThatIsAnsweredAsItsCallerHangsUpIsNotRunAgain(t *testing.T) {
	u := new(unary)
	u.caller, u.calls = u, map[uint32]*call{}
	for range 64 {
		u.mu.Lock()
		c := &call{Call: stream.Call{Kind: stream.Renew}, waiter: new(waiter)}
		if _, err := u.do(noWaiting, c); !errors.Is(err, agentlink.ErrNoGrant) || c.cancel != nil {
			t.Fatalf("it gives %v, and has the state %d", err, c.state)
		}
	}
}
