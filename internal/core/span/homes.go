package span

import (
	"errors"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file chooses which Applys across shards end with a post, and where. A wrong choice costs only time.

const (
	// A post carries all its job's writes, and takes no credit for them. So only a small job has one.
	mostPostedRecords, mostPostedBytes = 16, 512
	// After giving way this often, a job locks in the order of the shards, where it keeps its place.
	mostWaysGiven = 2
	// So many names are followed. Their counts halve after as many jobs.
	followedNames = 1024
)

// Homes knows which records a client's Applys across shards name most, and which of those are busy. The zero value is ready, and any goroutine may use it.
type Homes struct {
	mu    sync.Mutex
	names *[followedNames]usage
	jobs  int
}

// usage is that of one name. Another name that falls on its place counts against it, so the one that is named most stays.
type usage struct {
	name  uint32 // its hash
	count uint16
	open  int32 // jobs under way
	busy  bool  // two jobs have named it at once, or one has waited in its shard
}

// Plan is how one Apply goes about its attempts.
type Plan struct {
	// Posts says whether the next attempt is for SubmitToPost, with this Home.
	Posts bool
	Home  uint16

	homes     *Homes
	followed  []followed
	waysGiven int
}

type followed struct {
	*usage
	name  uint32
	shard uint16
}

// Begin chooses the shard of a job's most used busy record as its home, if that stands out. End must follow.
func (h *Homes) Begin(shardOf func([]byte) uint16, claims []wire.Claim, changes []wire.Change) Plan {
	p, ids := Plan{homes: h}, wire.IDs(claims)
	if !small(changes) {
		return p
	}
	p.followed = make([]followed, 0, len(claims)-ids)
	for _, claim := range claims[ids:] {
		p.followed = append(p.followed, followed{name: crc32.ChecksumIEEE(claim.Name), shard: shardOf(claim.Name)})
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.age()
	var most uint16
	for i := range p.followed {
		f := &p.followed[i]
		if f.usage = h.use(f.name); f.usage != nil && f.busy && f.count > most {
			p.Home, most = f.shard, f.count
		}
	}
	// A record that is about as busy would be held anyway. And clients would differ on the home, and keep giving way to one another.
	p.Posts = most > 0 && !slices.ContainsFunc(p.followed, func(f followed) bool {
		return f.usage != nil && f.busy && f.shard != p.Home && f.count > most/2
	})
	return p
}

func small(changes []wire.Change) bool {
	bytes := 0
	for i := range changes {
		bytes += len(changes[i].Value)
	}
	return len(changes) <= mostPostedRecords && bytes < mostPostedBytes
}

func (h *Homes) age() {
	if h.names == nil {
		h.names = new([followedNames]usage)
	}
	if h.jobs++; h.jobs%followedNames == 0 {
		for i := range h.names {
			h.names[i].count /= 2
		}
	}
}

// use counts a job that names a record. It returns nil if another name has the place.
func (h *Homes) use(name uint32) *usage {
	u := &h.names[name%followedNames]
	if u.name != name && u.count > 1 {
		u.count--
		return nil
	} else if u.name != name || u.count == 0 && u.open == 0 {
		*u = usage{name: name}
	}
	u.count, u.open, u.busy = u.count+1, u.open+1, u.busy || u.open > 0
	return u
}

// Again takes the error of an attempt, and reports whether that only asks for another.
func (p *Plan) Again(err error) bool {
	switch {
	case !p.Posts:
		return false
	case errors.Is(err, ErrGaveWay):
		p.waysGiven++
		p.Posts = p.waysGiven < mostWaysGiven
		return true
	case errors.Is(err, ErrCannotPost):
		p.Posts = false
		return true
	}
	return false
}

// End is given all the job's attempts.
func (p *Plan) End(attempts []*Request) {
	var waited []uint16
	for _, r := range attempts {
		waited = r.appendWaited(waited)
	}
	p.homes.mu.Lock()
	defer p.homes.mu.Unlock()
	for _, f := range p.followed {
		if u := f.usage; u != nil && u.name == f.name {
			u.open, u.busy = max(u.open-1, 0), u.busy || slices.Contains(waited, f.shard)
		}
	}
}

// appendWaited adds the shards in which the request was not granted at once.
func (r *Request) appendWaited(shards []uint16) []uint16 {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.legs {
		if l.waited {
			shards = append(shards, l.shard)
		}
	}
	return shards
}
