package agent

import (
	"testing"
	"time"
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
