package ledger

import (
	"unsafe"

	"github.com/lockledger/lockledger/internal/base/hugepage"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// This file keeps a short name and value right behind their record, which saves each grant a second place in memory.
// All records of a run have the same room for that. It is chosen by the records that the table has when the run begins.

const (
	recordSize = int(unsafe.Sizeof(record{}))
	roomStep   = 16
	// With longer values, finding them takes little of a grant's time, and a wrong choice would waste more.
	mostRoom = 192
)

// run is some records, each followed by its room.
type run struct {
	bytes []byte
	room  uint8
}

func (n *run) at(i int) *record {
	return (*record)(unsafe.Pointer(&n.bytes[i*(recordSize+int(n.room))])) //nolint:gosec // a record has no pointer, and each step is aligned
}

func (r *record) isBeside() bool { return uint32(r.nameLen)+r.valueLen <= uint32(r.room) }

// beside is for a record of the table, and not for a copy.
func (r *record) beside() []byte { return r.after(int(r.nameLen) + int(r.valueLen)) }

func (r *record) nameBeside() []byte { return r.after(int(r.nameLen)) }

func (r *record) after(n int) []byte {
	return (*[mostRoom]byte)(unsafe.Add(unsafe.Pointer(r), recordSize))[:n:n] //nolint:gosec // its run has that many
}

// span is a record and up to mostRoom bytes after it.
func (r *record) span(more int) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), recordSize+more) //nolint:gosec // its run has that many
}

// inPlace is r's last entry, with the nine bytes of the record that follow it.
func (r *record) inPlace() sig.InPlace {
	const _ = uint(recordSize-int(unsafe.Offsetof(r.last))-128) - uint(sig.InPlaceLength-len(r.last))
	return sig.InPlace{Sum: &r.head, Bytes: (*[128]byte)(unsafe.Pointer(&r.last))} //nolint:gosec // the constant above shows that it has them
}

// fetchWhole loads records and what probably lies beside them, without waiting to learn how much that is.
// The fewer instructions a record takes, the more misses overlap, so there is no inner loop.
func (t *table) fetchWhole(records []*record) (sum byte) {
	const line = 64
	last := recordSize + int(t.room) - 1
	fifth, sixth := min(4*line, last), min(5*line, last)
	for _, r := range records {
		b := (*[recordSize + mostRoom]byte)(r.span(mostRoom))
		sum += b[0] + b[line] + b[2*line] + b[min(3*line, last)] + b[fifth] + b[sixth] + b[last]
	}
	return sum
}

// bring has other cores bring in the memory that so many new records will get.
func (t *table) bring(records int) {
	for s, left := t.slots, records-len(t.free); left > 0; {
		run, i := t.runFor(s)
		size := recordSize + int(run.room)
		n := min(left, (len(run.bytes)-mostRoom)/size-i)
		hugepage.Bring(run.bytes[i*size:][:n*size])
		s, left = s+slot(n), left-n
	}
}

// runFor is place for a slot that may be the first of a new run.
func (t *table) runFor(s slot) (_ *run, i int) {
	n, i := s.place()
	if n == len(t.runs) {
		t.addRun()
	} else if n == len(t.runs)-1 && i == recordsIn(n)/4*3 {
		t.spare.Prepare(runBytes(n+1, t.nextRoom()))
	}
	return &t.runs[n], i
}

func recordsIn(run int) int { return shortestRun << min(run, longestRunBits-shortestRunBits) }

func runBytes(run int, room uint8) int { return recordsIn(run)*(recordSize+int(room)) + mostRoom }

// addRun has other cores bring in a long run, since a first write to each of its pages would stop a batch. Usually they have, as the spare.
func (t *table) addRun() {
	n := len(t.runs)
	t.room = t.nextRoom()
	t.runs = append(t.runs, run{newRun(&t.spare, runBytes(n, t.room), t.eager || recordsIn(n) == longestRun), t.room})
}

func (t *table) nextRoom() uint8 {
	if t.outline { // whose values must never seem to fit
		return t.room
	}
	return bestRoom(t.sample())
}

// sample returns some written records, from all over the table's runs.
func (t *table) sample() (sample []*record) {
	const most = 255 // odd, so that names which take turns are all among them
	for n := range uint64(most) {
		if at := slot(n * uint64(t.slots-1) / most); t.slots > 0 && len(t.runs) > 0 && t.at(at).counted {
			sample = append(sample, t.at(at))
		}
	}
	return sample
}

// bestRoom is the one that most of a sample fit, among those that take at most a sixteenth more memory than none.
func bestRoom(sample []*record) (best uint8) {
	var mostFits, least int
	for room := 0; room <= mostRoom; room += roomStep {
		fits, bytes := 0, len(sample)*(recordSize+room)
		for _, r := range sample {
			if int(r.nameLen)+int(r.valueLen) <= room {
				fits++
			} else {
				bytes += class(r.blobLen()) + ownerSize
			}
		}
		if room == 0 {
			least = bytes
		} else if fits > mostFits && bytes <= least+least/16 {
			best, mostFits = uint8(room), fits
		}
	}
	return best
}
