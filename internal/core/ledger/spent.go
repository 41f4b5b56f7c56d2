package ledger

import (
	"encoding/binary"
	"hash/maphash"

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

func digestOf(name []byte) idDigest { return digestIn(new(sig.Sum(name))) }

// digestIn takes other bytes of a name's hash than a route does.
func digestIn(sum *sig.Hash) idDigest { return idDigest(sum[8:]) }

func newSpentID(name []byte, memo wire.Memo) (id spentID) {
	id.name(name, new(sig.Sum(name)))
	*(*wire.Memo)(id[idMemo:]) = memo
	return id
}

// name sets all but the memo, given the name's hash.
func (id *spentID) name(name []byte, sum *sig.Hash) {
	*(*idDigest)(id[:]) = digestIn(sum)
	binary.BigEndian.PutUint64(id[idRoute:], cluster.RouteGiven(name, (*[32]byte)(sum)))
}

func (id *spentID) route() uint64 { return binary.BigEndian.Uint64(id[idRoute:]) }

const (
	idsInPage = 1024
	// An id takes at most this, with its share of the index.
	perID = 48
	// The dates of one page take this.
	perDatePage = 4 * idsInPage
)

type idPage [idsInPage * len(spentID{})]byte

func (p *idPage) at(n uint64) *spentID { return (*spentID)(p[n%idsInPage*uint64(len(spentID{})):]) }

// spentIDs has the Once ids that have been written, numbered in that order, which is the same on
// every node. Ids come and go only at the ends, so nothing is ever moved, and the old go in bulk.
type spentIDs struct {
	first, next uint64 // those in memory
	pages       pages[idPage]
	dates       pages[[idsInPage]date] // only for pages that have had a dated id
	idIndex
	seed maphash.Seed
}

func (t *spentIDs) at(n uint64) *spentID { return t.pages.find(n).at(n) }

func (t *spentIDs) date(n uint64) date {
	if page := t.dates.find(n); page != nil {
		return page[n%idsInPage]
	}
	return 0
}

func (t *spentIDs) hash(id *spentID) uint64 { return maphash.Bytes(t.seed, id[:idRoute]) }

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

// begin is newSearch for searches that have only their names and numbers. It hashes those together.
func (t *spentIDs) begin(searches []search, h *sig.Hasher) {
	for i := range searches {
		h.AddAny((*sig.Hash)(&searches[i].id), searches[i].name)
	}
	h.Flush()
	for i := range searches {
		s := &searches[i]
		sum := sig.Hash(s.id)
		s.id = spentID{}
		s.id.name(s.name, &sum)
	}
	for i := range searches { // by itself, or it would wait for those writes
		searches[i].hash = t.hash(&searches[i].id)
	}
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

func (t *spentIDs) add(id *spentID, issued date) {
	*t.pages.need(t.next).at(t.next) = *id
	if issued != 0 || t.date(t.next) != 0 { // an id that was undone may have left its date
		t.dates.need(t.next)[t.next%idsInPage] = issued
	}
	t.next++
	t.indexLast(t.hash(id))
}

// dropBefore frees the pages that have only ids below a number.
func (t *spentIDs) dropBefore(n uint64) {
	for page := t.first / idsInPage; page < n/idsInPage; page++ {
		t.pages.drop(page * idsInPage)
		t.dates.drop(page * idsInPage)
	}
	t.first = n
	t.shrink()
}
