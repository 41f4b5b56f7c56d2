package agent

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/host/shell"
)

// SetReplyRoom is for a test that is not parallel, before it starts an agent.
func SetReplyRoom(t *testing.T, bytes int64) {
	usual := replyRoom
	replyRoom = bytes
	t.Cleanup(func() { replyRoom = usual })
}

// SetTransferTimeout is like SetReplyRoom.
func SetTransferTimeout(t *testing.T, d time.Duration) {
	usual := transferTimeout
	transferTimeout = d
	t.Cleanup(func() { transferTimeout = usual })
}

// StandStill makes the agent find that it has just been paused. It reports false if the agent has never noted that it runs.
func (a *Agent) StandStill(d time.Duration) bool {
	a.pauses.mu.Lock()
	defer a.pauses.mu.Unlock()
	if a.pauses.ran == 0 {
		return false
	}
	a.pauses.ran -= d
	return true
}

// MayHaveWaited is how long ago a call that is read now may have been sent.
func (a *Agent) MayHaveWaited() time.Duration {
	now := shell.Now()
	return now - a.pauses.earliest(now)
}

// StampOf returns what Stamp answered that long ago.
func (a *Agent) StampOf(ago time.Duration) string { return a.stamp(shell.Now() - ago) }

const MaxLabelled = maxLabelled
