package coordinator

import (
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// receiveRoom keeps each witness's latest notice, until f+1 of them would count.
func (c *Coordinator) receiveRoom(n int, m *wire.RoomNotice) {
	if t := c.term; t != nil && int(m.Witness) == n && verify.RoomNotice(c.File, c.Shard, m) {
		t.room = append(slices.DeleteFunc(t.room, func(old wire.RoomNotice) bool { return old.Witness == m.Witness }), *m)
	}
}

func (c *Coordinator) takeRoom() (notices []wire.RoomNotice) {
	if t := c.term; c.Ledger.Heeds(t.room) {
		notices, t.room = t.room, nil
	}
	return notices
}

// Sated implements core.Sater.
func (c *Coordinator) Sated() bool { return int64(c.intake.bytes) > c.Budget.Frames/2 }

// lacksRoom reports whether a client's frame must be dropped. Long ones that were admitted before the coordinator
// was sated have the room in which they arrived, so they are never dropped and take no room from renewals.
func (c *Coordinator) lacksRoom() bool {
	return int64(c.intake.bytes) > c.Budget.Frames+c.Budget.Arriving+2*wire.MaxClientMessage
}
