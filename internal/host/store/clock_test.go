package store

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core"
)

func TestAStoreKnowsWhichBatchesHaveThePresentClocksTimes(t *testing.T) {
	dir, now := t.TempDir(), setting{"one", 100, 101}
	var s *Store
	restart := func() {
		var err error
		if s != nil {
			_ = s.Close()
		}
		if s, err = Open(dir, Options{}); err != nil {
			t.Fatal(err)
		}
		s.loadClock(func() setting { return now })
	}
	write := func(changes ...core.Change) {
		if err := s.Write(changes); err != nil {
			t.Fatal(err)
		}
	}
	batch := func(index uint64) core.Change { return core.Change{Index: index, Batch: []byte("x")} }
	expect := func(after string, first uint64, least, most int64) {
		t.Helper()
		if got, since := s.OneClock(); got != first || since < least || since > most {
			t.Errorf("after %s, the clock holds from batch %d and time %d", after, got, since)
		}
	}
	restart()
	defer func() { _ = s.Close() }()
	write(batch(1), batch(2))
	restart()
	expect("a restart", 1, 0, 0)

	began, soon := time.Now().UnixNano(), time.Now().Add(time.Hour).UnixNano()
	now = setting{"one", 50, 51}
	write(batch(3))
	now = setting{"one", 100, 101}
	restart()
	expect("a wrong setting and its undoing", 4, began, soon)

	write(batch(4))
	now = setting{"one", 600, 601}
	restart()
	expect("a setting while it was down", 5, began, soon)

	write(batch(5))
	now = setting{"two", 600, 601}
	restart()
	expect("a reboot", 6, 601, 601)
	write(core.Change{Truncate: true, Index: 3}, batch(4), batch(5), batch(6))
	restart()
	expect("a truncation", 4, 601, 601)
}
