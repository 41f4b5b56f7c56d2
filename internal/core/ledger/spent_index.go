package ledger

import (
	"runtime"
	"slices"
)

// This file finds a spent id by its hash, with one look however many there are. Ids lapse without
// a change to it: their cells stay until their shelf is next rebuilt. See journal/ids-in-one-look.md.

// idIndex is empty at first.
type idIndex struct {
	shelves *[shelves]shelf
	cells   int // in all of them
	swept   int // see shrink
}

// With a thousand million ids, rebuilding one of so many takes about 5 ms.
const shelves = 1 << 12

// shelf is open addressing with linear probing.
type shelf struct {
	cells []idCell
	used  int // by lapsed ids too
}

// idCell is 28 bits of an id's hash above the lower bits of its number, or zero. The ids in memory are fewer than those bits can count.
type idCell uint64

const (
	numberBits = 36
	numberMask = 1<<numberBits - 1
)

func newIDCell(hash, n uint64) idCell { return idCell(hash&^numberMask | 1<<numberBits | n&numberMask) }

func (c idCell) sameHash(o idCell) bool { return (c^o)>>numberBits == 0 }

// number is that of the cell's id, or at least t.next if that is gone.
func (t *spentIDs) number(c idCell) uint64 { return t.first + (uint64(c)-t.first)&numberMask }

func (t *spentIDs) shelf(hash uint64) *shelf { return &t.shelves[hash%shelves] }

// home keeps the order of the hashes, so a rebuild writes from left to right.
func (s *shelf) home(c idCell) int {
	return int(uint64(c>>numberBits) * uint64(len(s.cells)) >> (64 - numberBits))
}

func (s *shelf) next(i int) int {
	if i++; i == len(s.cells) {
		return 0
	}
	return i
}

func (s *shelf) put(c idCell) {
	i := s.home(c)
	for s.cells[i] != 0 {
		i = s.next(i)
	}
	s.cells[i], s.used = c, s.used+1
}

func (s *shelf) crowded() bool { return (s.used+1)*5 > len(s.cells)*4 }

// newShelf has room for about two fifths more ids. So each takes 10 to 14 bytes, and is moved three or four times.
func newShelf(ids int) shelf {
	cells := slices.Grow([]idCell(nil), ids*17/10+2)
	return shelf{cells: cells[:cap(cells)]}
}

// rebuild leaves out the cells of ids that are gone, and returns by how many cells the shelf has grown.
func (t *spentIDs) rebuild(s *shelf) int {
	old := s.cells
	kept := slices.DeleteFunc(old, func(c idCell) bool { return c == 0 || t.number(c) >= t.next })
	*s = newShelf(len(kept))
	for _, c := range kept {
		s.put(c)
	}
	return len(s.cells) - len(old)
}

func (t *spentIDs) put(hash, n uint64) (grown int) {
	s := t.shelf(hash)
	if s.crowded() {
		grown = t.rebuild(s)
	}
	s.put(newIDCell(hash, n))
	return grown
}

func (t *spentIDs) indexLast(hash uint64) {
	if t.shelves == nil {
		t.shelves = new([shelves]shelf)
	}
	t.cells += t.put(hash, t.next-1)
}

// removeLast leaves a cell like that of an id which has lapsed.
func (t *spentIDs) removeLast() {
	t.next--
	hash := t.hash(t.at(t.next))
	s, cell := t.shelf(hash), newIDCell(hash, t.next)
	i := s.home(cell)
	for s.cells[i] != cell {
		i = s.next(i)
	}
	s.cells[i] = newIDCell(hash, t.first-1)
}

// shrink gives back some of the room that lapsed ids have left, since no new ones may come to rebuild their shelves.
func (t *spentIDs) shrink() {
	const mostCells, smallShelf = 1 << 15, 4
	if t.first >= t.next { // it is beyond while a snapshot loads
		t.idIndex = idIndex{}
		return
	}
	for work := 0; work < mostCells && t.cells > 2*int(t.next-t.first)+smallShelf*shelves; t.swept++ {
		s := &t.shelves[t.swept%shelves]
		work += len(s.cells) + smallShelf
		t.cells += t.rebuild(s)
	}
}

// fetch loads the cells that a search will nearly always end in.
func (t *spentIDs) fetch(hash uint64) byte {
	if t.shelves == nil || len(t.shelf(hash).cells) == 0 {
		return 0
	}
	s := t.shelf(hash)
	i := s.home(newIDCell(hash, 0))
	return byte(s.cells[i] + s.cells[min(i+7, len(s.cells)-1)])
}

// probe returns the first of a search's ids, since nodes differ in the order of their cells.
func (t *spentIDs) probe(wanted *search) *spentID {
	if t.shelves == nil || len(t.shelf(wanted.hash).cells) == 0 {
		return nil
	}
	s, cell, first := t.shelf(wanted.hash), newIDCell(wanted.hash, 0), t.next
	for i := s.home(cell); s.cells[i] != 0; i = s.next(i) {
		if !s.cells[i].sameHash(cell) {
			continue
		}
		if n := t.number(s.cells[i]); n >= wanted.from && n < first && idDigest(t.at(n)[:]) == idDigest(wanted.id[:]) {
			first = n
		}
	}
	if first == t.next {
		return nil
	}
	return t.at(first)
}

// index takes in the ids of a snapshot, which are in their pages. A node serves nothing meanwhile, so it uses
// several cores. They first list the ids in the room of their shelves, and so write nowhere at random.
func (t *spentIDs) index(first, end uint64) {
	if t.first, t.next, t.idIndex = first, end, (idIndex{}); first == end {
		return
	}
	ids := int(end - first)
	shares := min(runtime.GOMAXPROCS(0), ids/(64*shelves)+1)
	t.shelves = new([shelves]shelf)
	inParallel(shelves, func(i int) { t.shelves[i] = newShelf(ids / shelves * 9 / 10) })
	lists := make([][shelves][]idCell, shares)
	inParallel(shares, func(share int) {
		for i := range t.shelves {
			room := len(t.shelves[i].cells) / shares
			lists[share][i] = t.shelves[i].cells[share*room:][:0:room]
		}
		t.list(&lists[share], idWalk{first + uint64(ids*share/shares), first + uint64(ids*(share+1)/shares)})
	})
	inParallel(shares, func(n int) {
		var cells []idCell
		for i := n * shelves / shares; i < (n+1)*shelves/shares; i++ {
			cells = cells[:0]
			for share := range lists {
				cells = append(cells, lists[share][i]...)
			}
			t.shelves[i].fill(cells)
		}
	})
	for i := range t.shelves {
		t.cells += len(t.shelves[i].cells)
	}
}

// list appends the cells of some ids to the lists for their shelves.
func (t *spentIDs) list(lists *[shelves][]idCell, run idWalk) {
	for n := run.next; n < run.end; {
		for page, end := t.pages.find(n), min(n-n%idsInPage+idsInPage, run.end); n < end; n++ {
			hash := t.hash(page.at(n))
			lists[hash%shelves] = append(lists[hash%shelves], newIDCell(hash, n))
		}
	}
}

// fill replaces what the shelf has.
func (s *shelf) fill(cells []idCell) {
	if s.used = len(cells); s.crowded() {
		*s = newShelf(len(cells))
	}
	clear(s.cells)
	s.used = 0
	for _, c := range cells {
		s.put(c)
	}
}
