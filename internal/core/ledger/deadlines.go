package ledger

import (
	"cmp"
	"time"
)

// A batch that was made in time has this long to reach the witnesses. Otherwise any client could end a far leader's epoch, with a deadline that is about to pass.
const deadlineGrace = int64(2 * time.Second)

// missed reports whether the log's time of day or the batch's date has reached a deadline, if there is one. The witnesses check either answer.
func (l *Ledger) missed(deadline int64) bool {
	switch now := max(l.clock.today(), l.work.date); {
	case deadline == 0:
		return false
	case now < deadline:
		l.work.dating.add(Dating{Serves: max(deadline, now+deadlineGrace)})
		return false
	case l.clock.today() < deadline:
		l.work.dating.add(Dating{Ends: deadline})
	}
	return true
}

func (d *Dating) add(more Dating) {
	d.Serves, d.Ends = min(cmp.Or(d.Serves, more.Serves), cmp.Or(more.Serves, d.Serves)), max(d.Ends, more.Ends)
}
