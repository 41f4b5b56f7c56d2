package ledger_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// The values pass through several size classes, and end up empty.
func TestALedgerFromSupplementsCountsTheMemoryThatItHasTaken(t *testing.T) {
	const records = 500
	l := newLog(t)
	c, op := l.Worker(1), uint64(0)
	write := func(size int) {
		for i := range records {
			op++
			stampRead(l, c, ledgertest.Acquire(op, lock.Exclusive, strconv.Itoa(i)), ledgertest.Commit(op, strings.Repeat("x", size)))
		}
		stampRead(l, c)
	}
	write(4000)
	disk := stored(t, l.Ledger.Checkpoint())
	for _, size := range []int{3500, 3000, 2500, 2000, 0} {
		write(size)
		disk = append(disk, stored(t, l.Ledger.Supplement())...)
	}
	loaded, err := loadSupplemented(l.File, disk)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := loaded.Footprint(), l.Ledger.Footprint(); got < want*9/10 {
		t.Errorf("it counts %d bytes, where the ledger that wrote it counts %d", got, want)
	}
	// Two size classes are in use at once, and each run of pages doubles the arena.
	if pages := loaded.ArenaBytes(); pages > 4*records*4200 {
		t.Errorf("%d values of up to 4,000 bytes have taken %d bytes of pages", records, pages)
	}
}
