package book

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	lt "github.com/lockledger/lockledger/internal/core/ledger/ledgertest"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/archive/archivetest"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/follow/followtest"
)

// unevenLog adds to a record in every batch. Its witnesses' clocks are some batches apart, any two of them sign,
// and now and then one's times are missing or a batch overtakes another.
func unevenLog(t *testing.T, rng *rand.Rand, name string) (*cluster.File, followtest.Source) {
	fixture := cluster.Generate(1, 3, 1, 1)
	l := lt.NewShard(t, fixture, 0)
	worker, source := l.Worker(1), followtest.Source{followtest.Stretch(l, 1, len(l.Batches))}
	off, sent := []int64{0, int64(7 * time.Millisecond), int64(31 * time.Millisecond)}, map[uint64]int64{}
	for range 24 {
		first := len(l.Batches) + 1
		for range 1 + rng.IntN(3) {
			l.Now += int64(time.Millisecond) + rng.Int64N(int64(4*time.Millisecond))
			body := wire.Body{Frames: []wire.Frame{worker.Frame(lt.Add(uint64(len(sent)+1), wire.NoWindow, name))}}
			if len(l.Batches) < first {
				body.Settles = &source[len(source)-1].Settlement
			}
			l.Append(body)
			sent[uint64(len(l.Batches))] = l.Now - rng.Int64N(2)*rng.Int64N(int64(5*time.Millisecond))
		}
		s, now, silent := followtest.Stretch(l, first, len(l.Batches)), l.Now, rng.IntN(18)
		s.Settlement.Certificate.Signers = nil
		for n, absent := 0, rng.IntN(3); n < 3; n++ {
			if l.Now = sent[uint64(len(l.Batches))] + off[n]; n != absent {
				s.Settlement.Certificate.Signers = append(s.Settlement.Certificate.Signers, l.Countersign(n, 1, s.Settlement.Position.Hash))
			}
			if n != silent {
				followtest.Time(l, s, n, func(index uint64) wire.Handled { return wire.Handled{Seen: sent[index] + off[n]} })
			}
		}
		l.Now, source = now, append(source, s)
	}
	l.Now += int64(time.Second)
	l.Stamp()
	return fixture.File, append(source, followtest.Stretch(l, len(l.Batches), len(l.Batches)))
}

// The keeper of a book begins a replay at each file, and an export at some saved state. Here one has a state after each stretch, and the other none.
func TestAStatementEndsWithWhatAnExportHas(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const name = "acct/0"
	file, source := unevenLog(t, rand.New(rand.NewPCG(5, 0)), name)
	open := func(perSpan int) *archive.Archive {
		a, err := archive.Open(archivetest.Write(t, file, archivetest.Shape{PerFile: 1, PerSpan: perSpan}, source), file)
		check(t, err)
		return a
	}
	booked, whole := open(1), open(len(source)+1)
	for range 2 { // without a book, and with one
		all, _, _, err := statement(t, &Reader{Archive: booked}, books.Question{Name: name})
		check(t, err)
		answered := 0
		for _, line := range all[3:] {
			cut, err := whole.Reach(t.Context(), follow.Target{Until: time.Unix(0, line.time+1)})
			if _, refused := errors.AsType[*follow.Refusal](err); refused {
				continue
			}
			check(t, err)
			answered++
			record, _ := cut.Ledgers[0].Record([]byte(name))
			lines := slices.DeleteFunc(slices.Clone(all), func(p posting) bool { return p.time > line.time })
			if last := lines[len(lines)-1].new; last != string(record.Value) || last != fmt.Sprint(len(lines)) {
				t.Errorf("just after %d an export has %s, and a statement has %d lines that end with %s", line.time, record.Value, len(lines), last)
			}
		}
		if answered < len(all)/3 {
			t.Errorf("only %d of %d moments have an export", answered, len(all))
		}
		writeBook(t, booked)
	}
	_, err := Check(t.Context(), booked)
	check(t, err)
}

// One witness is down, and another sees the payment only after a pause, in which the periods meet.
func TestALineWithARangeIsInOneOfTwoAdjoiningStatements(t *testing.T) {
	const name = "acct/0"
	for pause, inFirst := range map[time.Duration]int{400 * time.Millisecond: 1, 2 * time.Second: 0} {
		fixture := cluster.Generate(1, 3, 1, 1)
		l := lt.NewShard(t, fixture, 0)
		worker, source := l.Worker(1), followtest.Source{followtest.Stretch(l, 1, len(l.Batches))}
		l.Now += int64(time.Second)
		l.Append(wire.Body{Frames: []wire.Frame{worker.Frame(lt.Add(1, wire.NoWindow, name))}})
		s, cutOff := followtest.Stretch(l, len(l.Batches), len(l.Batches)), l.Now+int64(pause/2)
		s.Settlement.Certificate.Signers = nil
		for n := range 2 {
			s.Settlement.Certificate.Signers = append(s.Settlement.Certificate.Signers, l.Countersign(n, 1, s.Settlement.Position.Hash))
			l.Now += int64(pause)
		}
		l.Stamp()
		a, err := archive.Open(archivetest.Write(t, fixture.File, archivetest.Shape{PerFile: 1, PerSpan: 9}, append(source, s, followtest.Stretch(l, len(l.Batches), len(l.Batches)))), fixture.File)
		check(t, err)
		for period, want := range map[books.Period]int{{To: cutOff}: inFirst, {From: cutOff}: 1 - inFirst} {
			for _, around := range []bool{false, true} {
				lines, _, _, err := statement(t, &Reader{Archive: a}, books.Question{Name: name, Period: period, Around: around})
				if check(t, err); len(lines) != want {
					t.Errorf("after a pause of %v, %+v has %d lines, not %d", pause, period, len(lines), want)
				}
			}
		}
	}
}
