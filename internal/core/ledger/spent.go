package ledger

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"sync"

	"github.com/lockledger/lockledger/internal/base/hugepage"
	"github.com/lockledger/lockledger/internal/base/prefetch"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// spentID is all that is kept of a Once id, besides its date:
//
//	0 digest of its name, 12 its route, by which a restore finds its shard, 20 its memo
type spentID [32]byte

type idDigest [12]byte

const idRoute, idMemo = 12, 20

// digestOf takes other bytes of the hash than a route does.
func digestOf(name []byte) idDigest {
	sum := sig.Sum(name)
	return idDigest(sum[8:])
}

func newSpentID(name []byte, memo wire.Memo) (id spentID) {
	*(*idDigest)(id[:]), *(*wire.Memo)(id[idMemo:]) = digestOf(name), memo
	binary.BigEndian.PutUint64(id[idRoute:], cluster.Route(name))
	return id
}

func (id *spentID) route() uint64 { return binary.BigEndian.Uint64(id[idRoute:]) }

const (
	idsInPage = 1024
	// An id takes at most this, with its share of the buckets.
	perID = 48
	// The dates of one page take this.
	perDatePage = 4 * idsInPage
	// A look-up tries every bucket, and a batch waits while a new one is cleared. So they
	// grow with the table, up to a size that takes about a millisecond.
	minBucket, maxBucket = 1 << 12, 1 << 21
)

type idPage [idsInPage * len(spentID{})]byte

func (p *idPage) at(n uint64) *spentID { return (*spentID)(p[n%idsInPage*uint64(len(spentID{})):]) }

// spentIDs has the Once ids that have been written, numbered in that order, which is the same on
// every node. Ids come and go only at the ends, so nothing is ever moved, and the old go in bulk.
type spentIDs struct {
	first, next uint64 // those in memory
	pages       map[uint64]*idPage
	dates       map[uint64]*[idsInPage]date // only for pages that have had a dated id
	buckets     []bucket                    // oldest first
	seed        maphash.Seed
}

// bucket indexes the ids from first on, until it is half full. An id is in the first group from its hash on that had room.
type bucket struct {
	first  uint64
	groups []group
}

// group has up to eight ids, in the order in which they came. A look-up compares all its tags at
// once, and so has no branch that the processor often guesses wrong: the buckets' cache misses overlap.
type group struct {
	tags      uint64     // a byte of each id's hash, which is never zero
	distances [8][3]byte // from the bucket's first
}

const idsPerGroup = 4 // on average

// newBucket is for at most a third of all ids, so that the oldest and the newest waste under 6 bytes for each.
func newBucket(first, all uint64) bucket {
	size := 1 << (bits.Len64(min(max(all/3, minBucket), maxBucket)) - 1)
	return bucket{first, hugepage.Make[group](size / idsPerGroup)}
}

func (b *bucket) add(n, hash uint64) {
	at := hash
	for b.group(at).full() {
		at++
	}
	b.group(at).set(b.group(at).len(), tag(hash), n-b.first)
}

func (b *bucket) end() uint64 { return b.first + uint64(len(b.groups))*idsPerGroup }

func (b *bucket) group(hash uint64) *group { return &b.groups[hash&uint64(len(b.groups)-1)] }

func tag(hash uint64) uint64 { return max(hash>>56, 1) }

func (g *group) len() int { return (bits.Len64(g.tags) + 7) / 8 }

func (g *group) full() bool { return g.tags>>56 != 0 }

// matches has the top bit set in each byte whose id has the tag, and seldom in another.
func (g *group) matches(tag uint64) uint64 {
	const ones = 0x0101010101010101
	x := g.tags ^ tag*ones
	return (x - ones) &^ x & (ones << 7)
}

func (g *group) distance(i int) uint64 {
	return uint64(g.distances[i][0]) | uint64(g.distances[i][1])<<8 | uint64(g.distances[i][2])<<16
}

func (g *group) set(i int, tag, distance uint64) {
	g.tags = g.tags&^(0xff<<(8*i)) | tag<<(8*i)
	g.distances[i] = [3]byte{byte(distance), byte(distance >> 8), byte(distance >> 16)}
}

func (t *spentIDs) at(n uint64) *spentID { return t.pages[n/idsInPage].at(n) }

func (t *spentIDs) page(n uint64) *idPage {
	if t.pages[n/idsInPage] == nil {
		t.pages[n/idsInPage] = new(idPage)
	}
	return t.pages[n/idsInPage]
}

func (t *spentIDs) date(n uint64) date {
	if page := t.dates[n/idsInPage]; page != nil {
		return page[n%idsInPage]
	}
	return 0
}

func (t *spentIDs) datePage(n uint64) *[idsInPage]date {
	if t.dates[n/idsInPage] == nil {
		t.dates[n/idsInPage] = new([idsInPage]date)
	}
	return t.dates[n/idsInPage]
}

func (t *spentIDs) hash(id *spentID) uint64 { return maphash.Comparable(t.seed, idDigest(id[:])) }

// search is a look-up of one id, which can be brought up to date as more are spent.
type search struct {
	name  []byte
	id    spentID // with its memo, if it is spent
	hash  uint64
	from  uint64 // the number of the first id that is yet to be looked at
	spent bool
}

// newSearch is for the ids from a number on.
func (t *spentIDs) newSearch(name []byte, from uint64) search {
	s := search{name: name, id: newSpentID(name, wire.Memo{}), from: from}
	s.hash = t.hash(&s.id)
	return s
}

// since returns the buckets that have ids from a number on, or will have.
func (t *spentIDs) since(from uint64) []bucket {
	i := len(t.buckets)
	for i > 0 && t.buckets[i-1].end() > from {
		i--
	}
	return t.buckets[i:]
}

// fetch loads the places that find will look at, of which add needs the last.
func (t *spentIDs) fetch(s *search) (sum byte) {
	for _, b := range t.since(s.from) {
		sum += prefetch.Value(b.group(s.hash))
	}
	return sum
}

// find looks among the ids that the search has not seen.
func (t *spentIDs) find(s *search) (memo wire.Memo, spent bool) {
	if !s.spent && s.from < t.next {
		if id := t.probe(s); id != nil {
			s.id, s.spent = *id, true
		}
		s.from = t.next
	}
	return wire.Memo(s.id[idMemo:]), s.spent
}

func (t *spentIDs) probe(s *search) *spentID {
	for _, b := range t.since(s.from) {
		for at, more := s.hash, true; more; at++ {
			g := b.group(at)
			for m := g.matches(tag(s.hash)); m != 0; m &= m - 1 {
				if n := b.first + g.distance(bits.TrailingZeros64(m)/8); n >= s.from && idDigest(t.at(n)[:]) == idDigest(s.id[:]) {
					return t.at(n)
				}
			}
			more = g.full()
		}
	}
	return nil
}

func (t *spentIDs) add(id *spentID, issued date) {
	if n := len(t.buckets); n == 0 || t.buckets[n-1].end() == t.next {
		t.buckets = append(t.buckets, newBucket(t.next, t.next-t.first))
	}
	*t.page(t.next).at(t.next) = *id
	if t.date(t.next) != issued { // an id that was undone may have left its date
		t.datePage(t.next)[t.next%idsInPage] = issued
	}
	t.buckets[len(t.buckets)-1].add(t.next, t.hash(id))
	t.next++
}

// index takes in the ids of a snapshot, which are in their pages. A node
// serves nothing meanwhile, so each bucket gets a goroutine.
func (t *spentIDs) index(first, end uint64) {
	t.first, t.next, t.buckets = first, end, nil
	var filling sync.WaitGroup
	for n := first; n < end; n = t.buckets[len(t.buckets)-1].end() {
		b := newBucket(n, end-first)
		t.buckets = append(t.buckets, b)
		filling.Go(func() { t.fill(&b, min(b.end(), end)) })
	}
	filling.Wait()
}

func (t *spentIDs) fill(b *bucket, end uint64) {
	var hashes [groupSize]uint64
	for n := b.first; n < end; {
		page, run := t.pages[n/idsInPage], hashes[:min(groupSize, idsInPage-n%idsInPage, end-n)]
		for i := range run {
			run[i] = t.hash(page.at(n + uint64(i)))
		}
		var sum byte
		for _, hash := range run {
			sum += prefetch.Value(b.group(hash))
		}
		prefetch.Keep(sum)
		for _, hash := range run {
			b.add(n, hash)
			n++
		}
	}
}

// removeLast can simply empty a place, since no id that is left has had to go past it.
func (t *spentIDs) removeLast() {
	t.next--
	b, at := &t.buckets[len(t.buckets)-1], t.hash(t.at(t.next))
	for b.group(at).distance(b.group(at).len()-1) != t.next-b.first {
		at++
	}
	if b.group(at).set(b.group(at).len()-1, 0, 0); t.next == b.first {
		*b, t.buckets = bucket{}, t.buckets[:len(t.buckets)-1]
	}
}

// dropBefore frees the pages and buckets that have only ids below a number.
func (t *spentIDs) dropBefore(n uint64) {
	for page := t.first / idsInPage; page < n/idsInPage; page++ {
		delete(t.pages, page)
		delete(t.dates, page)
	}
	for len(t.buckets) > 0 && min(t.buckets[0].end(), t.next) <= n {
		t.buckets[0], t.buckets = bucket{}, t.buckets[1:]
	}
	t.first = n
}
