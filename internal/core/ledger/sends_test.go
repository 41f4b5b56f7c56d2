package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/ledger"
	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sends has a new session for each frame. Its times count from the log's.
type sends struct {
	*lt.Log
	zero int64
	last wire.ShortID
}

func newSends(t *testing.T, rules uint16) *sends {
	l := lt.NewUnder(t, cluster.Generate(1, 3, 1, 1), 0, rules)
	return &sends{Log: l, zero: l.Ledger.Time()}
}

func (s *sends) frame(sent time.Duration, ops ...wire.Op) wire.Frame {
	s.last++
	return s.Worker(s.last).Raw(s.zero+int64(sent), lt.Encode(ops...))
}

// entered returns the send time in the receipt of a write.
func (s *sends) entered(name string, sent time.Duration) time.Duration {
	b := s.Stamp(s.frame(sent, lt.Acquire(1, lock.Exclusive, name)))
	return time.Duration(b.Part(s.last).Items()[0].After.LatestSend - s.zero)
}

func TestAWritesReceiptShowsThePeeksAheadOfIt(t *testing.T) {
	const peeked = 50 * time.Millisecond
	for name, c := range map[string]struct {
		rules      uint16
		record     string
		sent, want time.Duration
	}{
		"a later peek":     {wire.Rules, "a", 10, peeked},
		"an earlier one":   {wire.Rules, "a", 2 * peeked, 2*peeked + wire.BehindPeek},
		"another record's": {wire.Rules, "b", 10, 10},
		"under rules 5":    {5, "a", 10, 10},
	} {
		s := newSends(t, c.rules)
		s.Stamp(s.frame(peeked, peekAt("a")))
		if got := s.entered(c.record, c.sent); got != c.want {
			t.Errorf("%s: the receipt has %d, want %d", name, got, c.want)
		}
	}
}

func TestPeeksOutlastOtherPeeksAndALoadButNoUndo(t *testing.T) {
	for _, others := range []int{0, 3000, 7000} {
		s := newSends(t, wire.Rules)
		var ops []wire.Op
		for i := range others {
			ops = append(ops, peekAt(fmt.Sprint("other", i)))
		}
		s.Stamp(s.frame(50, peekAt("a")))
		s.Stamp(s.frame(20, ops...))
		s.Stamp(s.frame(90, append(ops, peekAt("a"), peekAt("b"))...))
		s.Undo()
		loaded, err := load(s.File, 0, save(t, s.Ledger))
		if err != nil {
			t.Fatal(err)
		}
		for _, l := range []*ledger.Ledger{s.Ledger, loaded} {
			s.Ledger = l
			if a, b := s.entered("a", 10), s.entered("b", 60); a != 50 || b > 60+wire.BehindPeek {
				t.Errorf("after %d other peeks, the receipts have %d and %d", others, a, b)
			}
		}
	}
}

func TestWitnessesCheckTheDateThatBoundsASendTime(t *testing.T) {
	for name, c := range map[string]struct{ date, sent, serves, ends time.Duration }{
		"a usual one":           {sent: time.Second},
		"cut short":             {sent: time.Hour, serves: 30 * time.Second},
		"let in by the date":    {date: time.Hour, sent: time.Hour, ends: time.Hour - time.Minute},
		"cut short by the date": {date: time.Hour, sent: 2 * time.Hour, serves: time.Hour + 30*time.Second, ends: time.Hour},
	} {
		s := newSends(t, wire.Rules)
		at := func(d time.Duration) int64 {
			if d == 0 {
				return 0
			}
			return s.zero + int64(d)
		}
		b := s.Append(wire.Body{Date: at(c.date), Frames: []wire.Frame{s.frame(c.sent, lt.Get(1, "a"))}})
		if got, want := b.Result.Dating, (ledger.Dating{Serves: at(c.serves), Ends: at(c.ends)}); got != want {
			t.Errorf("%s: the batch assumes %+v, want %+v", name, got, want)
		}
	}
}
