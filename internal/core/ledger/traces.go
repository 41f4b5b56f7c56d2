package ledger

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file keeps traces of the Once ids that lapsed last. They stop no job. But a call that could not
// reach the shard for long must know whether its id lapsed meanwhile, and no clock can tell it that.

// All traces take 128 KiB, and a look reads one row.
const traceRows, tracesInRow = 256, 64

// traces is copied for undo, so nothing that it refers to is ever changed.
type traces struct {
	untraced int64     // an id whose mark has a later age is in its row, unless that is full of later ones
	rows     [][]trace // each oldest first; none until an id lapses
}

// trace is part of an id's digest, and the age of its mark in seconds, rounded up.
type trace struct{ digest, second uint32 }

func (t trace) age() int64 { return int64(t.second) * int64(time.Second) }

func traceOf(id idDigest) (row byte, digest uint32) { return id[0], binary.BigEndian.Uint32(id[1:]) }

// beginTraces comes before the first batch under rules 2. Only a new log is known to have forgotten nothing.
func (l *Ledger) beginTraces() {
	if l.traces = (traces{untraced: l.age - l.keep()}); l.Tip().Index == 0 {
		l.traces.untraced = math.MinInt64
	}
}

// leaveTraces is for the ids that lapse when the horizon moves to a mark.
func (l *Ledger) leaveTraces(m mark) {
	if !l.has(wire.LapseTraces) || m.ids == l.horizon {
		return
	}
	if m.ids-l.horizon > traceRows*tracesInRow {
		l.traces = traces{untraced: m.age}
		return
	}
	var added [traceRows][]trace
	for n := l.horizon; n < m.ids; n++ {
		row, digest := traceOf(idDigest(l.ids.at(n)[:]))
		added[row] = append(added[row], trace{digest, uint32(max(m.age, 0)/int64(time.Second) + 1)})
	}
	rows := make([][]trace, traceRows)
	copy(rows, l.traces.rows)
	for i, more := range added {
		if len(more) > 0 {
			all := append(slices.Clip(rows[i]), more...)
			rows[i] = slices.Clone(all[max(len(all)-tracesInRow, 0):])
		}
	}
	l.traces.rows = rows
}

// mayHave reports whether an id may have lapsed by a mark of this age or later.
func (t *traces) mayHave(name []byte, since int64) bool {
	if t.untraced >= since || len(t.rows) == 0 {
		return t.untraced >= since
	}
	at, digest := traceOf(digestOf(name))
	row := t.rows[at]
	return len(row) == tracesInRow && row[0].age() >= since ||
		slices.ContainsFunc(row, func(e trace) bool { return e.digest == digest && e.age() >= since })
}

// lookBack answers a Look that asks about the past, for ids that are not spent now.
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

func (t *traces) code(c *codec.Coder) {
	codec.U64(c, &t.untraced)
	codec.List(c, &t.rows, func(row *[]trace, c *codec.Coder) {
		codec.List(c, row, func(e *trace, c *codec.Coder) {
			codec.U32(c, &e.digest)
			codec.U32(c, &e.second)
		})
		c.Require(len(*row) <= tracesInRow, "too many traces in a row")
	})
	c.Require(len(t.rows) == 0 || len(t.rows) == traceRows, "rows of traces are missing")
}
