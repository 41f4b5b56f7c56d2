package election

import "time"

// This file chooses which coordinators need not follow the shard. Replaying
// costs most of what leading does, so if all followed every shard, more
// coordinators would add nothing.

// A coordinator that is behind for longer than this no longer keeps the next from being called.
const calledFor = time.Minute

// ChooseSpares lets a coordinator rest once enough that would be chosen before it can be relied on.
// Those that are just back and still behind count only against one that is behind too. So a stand-in stays until
// they have caught up, and after an outage the spares do not all copy the shard. See journal/spares-after-an-outage.md.
func (e *Election) ChooseSpares() {
	relied, returning := 0, 0
	for _, cheats := range []bool{false, true} {
		for _, n := range e.succession {
			c := &e.candidates[n]
			if c.Cheated != cheats {
				continue
			}
			before := relied
			if !e.ready(n) {
				before += returning
			}
			c.Spare = before >= e.file.Followers() && e.file.Coordinators[n].Key != e.view.Leader()
			switch {
			case !e.Answers(n):
				c.excusedAt, c.backAt = 0, 0
			case c.Spare || e.ready(n):
				c.excusedAt = e.view.Now()
			}
			switch {
			case c.Spare || !e.rested(n): // offers may be lies, so one that has just failed to lead does not count
			case e.view.Now()-c.excusedAt < calledFor:
				relied++
			case e.view.Now()-c.backAt < calledFor:
				returning++
			}
		}
	}
}
