package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/history"
)

func TestAHistorySaysWhichLogItLacks(t *testing.T) {
	var out strings.Builder
	was := stdout
	stdout = &checkedWriter{to: &out}
	defer func() { stdout = was }()
	began := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for from, warnings := range map[time.Duration]int{-time.Hour: 2, time.Hour: 0} {
		out.Reset()
		period := history.Period{From: began.Add(from)}
		new(historyCommand).print(&history.History{Spans: []history.Span{{From: 5, To: 6}}, Began: began}, period)
		printWrites(&history.Writes{Stalled: []uint16{0}, Replayed: []history.Replayed{
			{Run: follow.Run{First: 5, Last: 6, From: began}}, {Run: follow.Run{First: 9, Last: 9}},
		}}, period)
		if text := out.String(); strings.Count(text, "no older log") != warnings || !strings.Contains(text, "GAP: batches 7 to 8") || !strings.Contains(text, "may be missing") {
			t.Errorf("from %v on:\n%s", from, text)
		}
	}
}

func TestAHistoryFromATimeLeavesOutNothingUnlessAsked(t *testing.T) {
	var c historyCommand
	usual := c.last()
	c.From.Time = time.Unix(1, 0)
	from := c.last()
	if c.Last = new(uint(7)); usual != 100 || from != 0 || c.last() != 7 {
		t.Errorf("it shows the last %d, with --from %d, and with --last 7 too %d", usual, from, c.last())
	}
}
