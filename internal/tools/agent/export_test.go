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

const MaxLabelled = maxLabelled

// SetAllLinksBytes is like SetReplyRoom.
func SetAllLinksBytes(t *testing.T, bytes int64) {
	usual := allLinksBytes
	allLinksBytes = bytes
	t.Cleanup(func() { allLinksBytes = usual })
}

// SetBlindAfter is like SetReplyRoom.
func SetBlindAfter(t *testing.T, d time.Duration) {
	usual := blindAfter
	blindAfter = d
	t.Cleanup(func() { blindAfter = usual })
}
