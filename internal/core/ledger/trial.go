package ledger

import (
	"encoding/binary"
	"os"
	"strconv"
	"time"
)

// SpendForTrial gives a new ledger as many ids as LL_IDS says.
func (l *Ledger) SpendForTrial() {
	n, _ := strconv.Atoi(os.Getenv("LL_IDS"))
	issued := dateOf(time.Now().Truncate(24 * time.Hour).UnixNano())
	for i := range n {
		var id spentID
		binary.BigEndian.PutUint64(id[:], uint64(i)*0x9e3779b97f4a7c15)
		binary.BigEndian.PutUint64(id[12:], uint64(i)*0x2545f4914f6cdd1d)
		binary.BigEndian.PutUint64(id[22:], uint64(i)*0xd6e8feb86659fd93)
		*l.ids.pages.need(l.spent).at(l.spent) = id
		l.ids.dates.need(l.spent)[l.spent%idsInPage] = issued
		l.spent++
	}
	l.ids.index(0, l.spent)
}
