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

// OutlastLabels is as if the labels that have no call had had none for long.
func (a *Agent) OutlastLabels() {
	a.sessions.mu.Lock()
	defer a.sessions.mu.Unlock()
	for _, b := range a.sessions.others {
		b.used -= labelLasts
	}
}

const MaxWide = maxWide
