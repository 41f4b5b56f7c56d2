package agent

import "testing"

// SetReplyRoom is for a test that is not parallel, before it starts an agent.
func SetReplyRoom(t *testing.T, bytes int64) {
	usual := replyRoom
	replyRoom = bytes
	t.Cleanup(func() { replyRoom = usual })
}
