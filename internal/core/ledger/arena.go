package ledger

import (
	"encoding/binary"
	"math/bits"

	"github.com/lockledger/lockledger/internal/base/hugepage"
)

const (
	arenaPage = 64 << 10
	// Each run has the page numbers for this many, though the first few are shorter. A
	// look-up then needs only the list of runs, which stays in the cache as one of pages would not.
	pagesInRun = 512
)

// blob is a place in an arena: page number and offset.
type blob uint64

// arena keeps names and values in large runs of pages, so that the collector has a few
// thousand objects to look at and not millions. A page serves one size class at a time.
type arena struct {
	runs   [][]byte
	spare  hugepage.Spare[byte]
	eager  bool  // each run will be filled at once
	rank   []int // of each page in its pool
	idle   []int // pages in no pool
	pools  map[int]*pool
	sparse []*pool // those that tidy should look at
}

// pool has the blobs of one size class, numbered along its pages. Each page ends with
// its blobs' owners: a slot plus one, or zero for a hole.
type pool struct {
	size, inPage int
	pages        []int
	used         int // holes included
	holes        []int
}

const ownerSize = 4

// class rounds a size up, by at most an eighth, so that freed space fits again.
// Values are often a power of two long, so the steps leave room for a name above those.
func class(n int) int {
	const name = 64
	step := max(16, 1<<bits.Len(uint(max(n-name, 0)))>>4)
	return (n-name+step-1)&^(step-1) + name
}

func (p *pool) blob(n int) blob { return blob(p.pages[n/p.inPage]*arenaPage + n%p.inPage*p.size) }

func (a *arena) owner(p *pool, n int) []byte {
	return a.bytes(blob((p.pages[n/p.inPage]+1)*arenaPage-(n%p.inPage+1)*ownerSize), ownerSize)
}

func (a *arena) alloc(size int, owner slot) blob {
	size = class(size)
	p := a.pools[size]
	if p == nil {
		p = &pool{size: size, inPage: arenaPage / (size + ownerSize)}
		a.pools[size] = p
	}
	n := p.used
	if last := len(p.holes) - 1; last >= 0 {
		n, p.holes = p.holes[last], p.holes[:last]
	} else if p.used++; n == len(p.pages)*p.inPage {
		a.extend(p)
	}
	binary.NativeEndian.PutUint32(a.owner(p, n), uint32(owner+1))
	return p.blob(n)
}

// nextRun is how many pages that will have. Runs grow, so that a small ledger stays small and a large one gets huge pages.
func (a *arena) nextRun() int { return min(1<<min(len(a.runs), 16), pagesInRun) }

func (a *arena) extend(p *pool) {
	if len(a.idle) == 0 {
		pages := a.nextRun()
		for i := range pages {
			a.idle = append(a.idle, len(a.rank)+pages-1-i)
		}
		a.runs, a.rank = append(a.runs, newRun(&a.spare, pages*arenaPage, a.eager)), append(a.rank, make([]int, pagesInRun)...)
	} else if len(a.idle) == a.nextRun()/8 {
		a.spare.Prepare(a.nextRun() * arenaPage)
	}
	page := a.idle[len(a.idle)-1]
	a.rank[page], a.idle, p.pages = len(p.pages), a.idle[:len(a.idle)-1], append(p.pages, page)
}

func (a *arena) release(b blob, size int) {
	p := a.pools[class(size)]
	n := a.rank[b/arenaPage]*p.inPage + int(b%arenaPage)/p.size
	binary.NativeEndian.PutUint32(a.owner(p, n), 0)
	if p.holes = append(p.holes, n); len(p.holes) == min(p.inPage, p.used) {
		a.sparse = append(a.sparse, p)
	}
}

// tidy fills the holes of each pool that has a page of them, or nothing else, with its last blobs, and gives
// up the pages that this empties. Otherwise values that grow would leave their space behind in
// every class that they pass. It moves at most one blob for each release.
func (a *arena) tidy(moved func(owner slot, to blob)) {
	for _, p := range a.sparse {
		if len(p.holes) < min(p.inPage, p.used) {
			continue
		}
		p.used -= len(p.holes)
		from := p.used
		for _, hole := range p.holes {
			for filled := hole >= p.used; !filled; from++ {
				owner := binary.NativeEndian.Uint32(a.owner(p, from))
				if filled = owner != 0; filled {
					copy(a.bytes(p.blob(hole), p.size), a.bytes(p.blob(from), p.size))
					binary.NativeEndian.PutUint32(a.owner(p, hole), owner)
					moved(slot(owner-1), p.blob(hole))
				}
			}
		}
		needed := (p.used + p.inPage - 1) / p.inPage
		a.idle, p.pages, p.holes = append(a.idle, p.pages[needed:]...), p.pages[:needed], nil
	}
	a.sparse = a.sparse[:0]
}

func (a *arena) bytes(b blob, n int) []byte {
	const run = pagesInRun * arenaPage
	return a.runs[b/run][b%run:][:n:n]
}

func newRun(spare *hugepage.Spare[byte], n int, eager bool) []byte {
	run := spare.Take(n)
	if eager {
		hugepage.Populate(run)
	}
	return run
}
