package agent

import (
	"context"
	"fmt"

	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// A caller cannot check a proof from a later set without its hand-over. So no share refuses that call, and nor does an agent that stops.

// maxHandOvers is far more than a caller needs at once, which is one for each shard.
const maxHandOvers = 1024

var errHandOvers = fmt.Errorf("%w: this caller awaits %d hand-overs", errFull, maxHandOvers)

// beginHandOver starts a fetch that outlasts its caller's patience, so that the next try finds it done.
func (c *call) beginHandOver() {
	t := c.table
	if t.handOvers == maxHandOvers {
		c.answer(nil, errHandOvers)
		return
	}
	t.handOvers++
	go func() {
		proof, err := t.agent.handOvers.After(context.Background(), unwaited.Member(t.agent.sessions.usual), c.Shard, c.Set)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.handOvers--
		c.answer(&stream.Answer{Proof: proof}, err)
	}()
}
