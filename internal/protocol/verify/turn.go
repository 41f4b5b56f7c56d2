package verify

import (
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Passed reports whether an Apply in turn has run though the job before it in its line had not ended. Both must have been checked.
// The turn in a tag does not show that, since any job that has ended can move a line on. But a session's operations run in the
// order of their numbers, and only a job that ends at once gives the next its turn.
func (c *Call) Passed(before *Call) bool {
	own, earlier := c.legs[0].echo, before.legs[0].echo
	if !c.InTurn() || c.Plan.Turn.Place == 0 || own == nil || own.answer != 0 {
		return false
	}
	return earlier == nil || earlier.request.Session != own.request.Session || earlier.request.Op >= own.request.Op || !before.endedAtOnce()
}

func (c *Call) endedAtOnce() bool {
	if id := c.Tickets[0].Grant; id.Leaf != nil && !id.Kind.Passes() {
		return false
	}
	return c.shown == wire.Done && len(c.Result.Writes) > 0 || c.shown != wire.Reused && slices.Contains(endings, c.shown)
}
