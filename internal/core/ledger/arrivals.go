package ledger

import "github.com/lockledger/lockledger/internal/base/prefetch"

// arrivals holds a snapshot's records between their chunk and the table. As in ahead.go,
// they enter in groups, so that the cache misses of their places in the index overlap.
type arrivals struct {
	group []arrival
	n     int
}

type arrival struct {
	record      record // only last and touched
	name, value []byte
	hash        hashed
}

// add completes the arrival whose record has just been read.
func (a *arrivals) add(l *Ledger, name, value []byte) {
	next := &a.group[a.n]
	next.name, next.value, next.hash = name, value, l.hash(name)
	if a.n++; a.n == len(a.group) {
		a.enter(l)
	}
}

func (a *arrivals) enter(l *Ledger) {
	var sum byte
	for i := range a.n {
		sum += l.table.fetchCells(a.group[i].hash.hash)
	}
	prefetch.Keep(sum)
	for i := range a.n {
		in := &a.group[i]
		r := l.table.at(l.table.ensureRoom(in.name, in.hash, len(in.value)))
		r.last, r.touched, r.headless = in.record.last, in.record.touched, true
		if l.table.setValue(r, in.value); r.last.Version() == 0 {
			l.table.uncount(r)
		}
	}
	a.n = 0
}

// expectGrowth says whether the table is being filled as fast as it can be.
func (t *table) expectGrowth(eager bool) { t.eager, t.arena.eager = eager, eager }
