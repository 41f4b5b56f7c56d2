package ledger

// pages has a page for each idsInPage spent ids. Large tables make them many at a time, and point only to those slabs.
// With an object for each page, an hour's ids made every garbage collection ten times as long. See journal/an-hour-of-ids.md.
type pages[Page any] struct {
	places map[uint64]pagePlace
	slabs  map[uint32]*slab[Page]
	last   uint32 // the slab that gives new pages
}

type pagePlace struct{ slab, index uint32 }

// slab goes with the last of its pages. Those go in about the order in which they came, so little memory is unused.
type slab[Page any] struct {
	pages []Page // up to its capacity, those that it has given
	used  int
}

func (p *pages[Page]) len() int { return len(p.places) }

// find returns the page of the nth id, or nil.
func (p *pages[Page]) find(n uint64) *Page {
	if at, found := p.places[n/idsInPage]; found {
		return &p.slabs[at.slab].pages[at.index]
	}
	return nil
}

// need adds that page if it is missing.
func (p *pages[Page]) need(n uint64) *Page {
	const share, most = 64, 64 // of all pages, that one slab has
	if page := p.find(n); page != nil {
		return page
	}
	if p.places == nil {
		p.places, p.slabs = map[uint64]pagePlace{}, map[uint32]*slab[Page]{}
	}
	s := p.slabs[p.last]
	if s == nil || len(s.pages) == cap(s.pages) {
		s, p.last = &slab[Page]{pages: make([]Page, 0, min(p.len()/share+1, most))}, p.last+1
		p.slabs[p.last] = s
	}
	p.places[n/idsInPage] = pagePlace{p.last, uint32(len(s.pages))}
	s.pages, s.used = s.pages[:len(s.pages)+1], s.used+1
	return &s.pages[len(s.pages)-1]
}

// drop frees the page of the nth id, if there is one.
func (p *pages[Page]) drop(n uint64) {
	at, found := p.places[n/idsInPage]
	if !found {
		return
	}
	delete(p.places, n/idsInPage)
	if p.slabs[at.slab].used--; p.slabs[at.slab].used == 0 {
		delete(p.slabs, at.slab)
	}
}
