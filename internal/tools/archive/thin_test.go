package archive

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/pack"
)

func TestThinningKeepsAStateForEachHourAndAllOfTheLog(t *testing.T) {
	var minutes []int // a state follows every third, and is dated by the next
	for minute := 5; minute <= 190; minute += 5 {
		minutes = append(minutes, minute)
	}
	w, _, start := counting(t, minutes...)
	states := func() []uint64 {
		bases, err := w.a.list(0, filesState)
		check(t, err)
		return bases
	}
	all, size := states(), sizeOf(w.runs)
	checked, look, err := w.a.Checked()
	check(t, err)

	check(t, w.thin(start.Add(thinAfter)))
	check(t, w.thin(start.Add(thinAfter+150*time.Minute)))
	if !slices.Equal(states(), all) {
		t.Errorf("a reader with the old index finds only the states %v", states())
	}
	restarted, err := w.keeper.writer(0)
	check(t, err)
	check(t, restarted.removeUnlisted())
	// Those at batches 12 and 24 are the last before an hour, and the later ones from 33 on are young.
	if want := []uint64{12, 24, 33, 36, 39}; !slices.Equal(states(), want) {
		t.Errorf("the states %v are left, and not %v", states(), want)
	}
	check(t, w.thin(start.Add(thinAfter+150*time.Minute)))
	for _, s := range w.run().Spans {
		size -= s.LogBytes
	}
	if each := w.span().StateBytes; size > int64(len(all))*each {
		t.Errorf("the index has lost count of %d bytes", size)
	}

	if _, err := (follow.Scope{File: w.a.file, Archive: checked}).Steps(t.Context(), 0, look); err != nil {
		t.Errorf("a check that began before gives %v", err)
	}
	for i, minute := range minutes[:len(minutes)-1] {
		if got := valueAt(t, w.a, follow.Target{Until: start.Add(time.Duration(minute)*time.Minute + time.Second)}); got != fmt.Sprint(i+3) {
			t.Errorf("after %d minutes, x is %s", minute, got)
		}
	}
}

func TestTheLogAndTheStatesAreCompressed(t *testing.T) {
	w, _, _ := counting(t, 1, 2, 3, 4)
	if version, err := pack.VersionOf(w.a.path(0, stateName(w.span().Base)), kindState); err != nil || version != pack.Compressed {
		t.Errorf("its states have version %d (%v)", version, err)
	}
	path, record := w.a.path(0, logName(1)), []byte(strings.Repeat("balance", 1000))
	if version, err := pack.VersionOf(path, kindLog); err != nil || version != pack.Compressed {
		t.Errorf("its files have version %d (%v)", version, err)
	}
	file, err := pack.CreateCompressed(path, kindLog)
	check(t, err)
	check(t, file.Add(record))
	_, err = file.Commit()
	check(t, err)
	var read []byte
	_, err = pack.Read(path, kindLog, func(b []byte) error { read = b; return nil })
	if info, _ := os.Stat(path); err != nil || !slices.Equal(read, record) || info.Size() > 200 || file.Size > info.Size() {
		t.Errorf("%d bytes come back from %d (%v)", len(read), info.Size(), err)
	}
}
