package ledger

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps traces of the Once ids that lapsed last. With them a shard can tell
// a call-off whether its id may have been forgotten. Under rules 2 and 3 it tells that to any call with an undated id.

const (
	// A look reads one row.
	traceRows = 256
	// A row keeps this many traces for good, which makes 128 KiB in all.
	tracesInRow = 64
	// Up to this many are kept for wire.TracedFor, which makes 32 MiB.
	mostTracesInRow = 1 << 14
	perTrace        = 8
)

// traces is copied for undo. So its list of rows is replaced, and a row only grows at its end.
type traces struct {
	untraced int64      // an id whose mark has a later age is in its row, unless that has lost it
	rows     []traceRow // none until an id lapses
	count    int        // of the traces in them
}

type traceRow struct {
	kept []trace // oldest first
	lost int32   // the second of the last trace that it has dropped, or zero
}

// trace is part of an id's digest, and the age of its mark in seconds, rounded up.
type trace struct {
	digest uint32
	second int32 // never zero, and negative for an id that was spent before a restore
}

func ageOf(second int32) int64 { return int64(second) * int64(time.Second) }

// secondOf rounds a mark's age up for its traces. Rules without TracesByAge date nothing before the log began.
func (l *Ledger) secondOf(age int64) int32 {
	seconds := age / int64(time.Second)
	if seconds < 0 && l.has(wire.TracesByAge) {
		return int32(max(seconds, math.MinInt32))
	}
	return int32(max(seconds, 0) + 1)
}

func traceOf(id idDigest) (row byte, digest uint32) { return id[0], binary.BigEndian.Uint32(id[1:]) }

func (t *traces) add(row traceRow) { t.rows, t.count = append(t.rows, row), t.count+len(row.kept) }

// beginTraces comes before the first batch that keeps any. Only a new log is known to have forgotten nothing.
func (l *Ledger) beginTraces() {
	if l.traces = (traces{untraced: l.age - l.keep()}); l.Tip().Index == 0 {
		l.traces.untraced = math.MinInt64
	}
}

// leaveTraces is for the ids that lapse at a mark.
func (l *Ledger) leaveTraces(m mark) {
	most := tracesInRow
	if l.has(wire.TracesByAge) {
		most = mostTracesInRow
	}
	if !l.has(wire.LapseTraces) || m.ids == l.firstID && l.traces.count == 0 {
		return
	}
	if m.ids-l.firstID > uint64(traceRows*most) {
		l.traces = traces{untraced: m.age}
		return
	}
	rows := make([]traceRow, traceRows)
	copy(rows, l.traces.rows)
	for n := l.firstID; n < m.ids; n++ {
		if !l.lasts(n) {
			at, digest := traceOf(idDigest(l.ids.at(n)[:]))
			rows[at].kept = append(rows[at].kept, trace{digest, l.secondOf(m.age)})
		}
	}
	l.traces.rows, l.traces.count = rows[:0], 0
	for _, row := range rows {
		if row.trim(most, m.age-int64(wire.TracedFor)); !l.has(wire.TracesByAge) {
			row.assumeLoss()
		}
		l.traces.add(row)
	}
}

// trim drops the traces beyond the most, and those before an age unless they are kept for good.
func (r *traceRow) trim(most int, before int64) {
	n := max(len(r.kept)-most, 0)
	for n < len(r.kept)-tracesInRow && ageOf(r.kept[n].second) < before {
		n++
	}
	if n == 0 {
		return
	}
	if r.lost, r.kept = r.kept[n-1].second, r.kept[n:]; len(r.kept) == tracesInRow {
		r.kept = slices.Clone(r.kept) // frees the room of a busy time
	}
}

// assumeLoss is for rules without TracesByAge, which take any full row to have dropped traces.
func (r *traceRow) assumeLoss() {
	if len(r.kept) == tracesInRow {
		r.lost = r.kept[0].second
	}
}

// mayHave reports whether an id may have lapsed by a mark of this age or later.
func (t *traces) mayHave(name []byte, since int64) bool {
	if t.untraced >= since || len(t.rows) == 0 {
		return t.untraced >= since
	}
	at, digest := traceOf(digestOf(name))
	row := &t.rows[at]
	if row.lost != 0 && ageOf(row.lost) >= since {
		return true
	}
	for _, e := range slices.Backward(row.kept) {
		if ageOf(e.second) < since || e.digest == digest {
			return ageOf(e.second) >= since
		}
	}
	return false
}

// lookBack answers a Look of rules 2 that asks about the past, for ids that are not spent now.
func (l *Ledger) lookBack(ids []wire.Claim, within time.Duration, cited uint64) wire.Answer {
	// An outage hardly ages the log, so then it takes no trace to know that no id has outlasted its window.
	if cited != 0 && cited >= l.window.stale {
		return wire.Done
	}
	since := l.age - l.keep() - int64(within)
	if slices.ContainsFunc(ids, func(id wire.Claim) bool { return l.traces.mayHave(id.Name, since) }) {
		return wire.Late
	}
	return wire.Done
}

// codeTraces is for a snapshot's head. Under TracesByAge the rows are too long for that, and each is an item.
func (l *Ledger) codeTraces(c *codec.Coder) {
	t := &l.traces
	if codec.U64(c, &t.untraced); l.has(wire.TracesByAge) {
		return
	}
	codec.List(c, &t.rows, func(row *traceRow, c *codec.Coder) {
		if row.code(c, tracesInRow); c.Reading() {
			row.assumeLoss()
			t.count += len(row.kept)
		}
	})
	c.Require(len(t.rows) == 0 || len(t.rows) == traceRows, "rows of traces are missing")
}

func (r *traceRow) code(c *codec.Coder, most int) {
	codec.List(c, &r.kept, func(e *trace, c *codec.Coder) {
		codec.U32(c, &e.digest)
		codec.U32(c, &e.second)
	})
	c.Require(len(r.kept) <= most, "too many traces in a row")
}

// writeTraces adds the next row.
func (s *Snapshot) writeTraces() {
	s.chunks.item.row = s.rows[0]
	s.chunks.add(itemTraces)
	s.rows = s.rows[1:]
}

func (it *item) codeTraceRow(c *codec.Coder) {
	row := it.row
	codec.U32(c, &row.lost)
	if row.code(c, mostTracesInRow); c.Reading() {
		it.l.traces.add(row)
	}
}
