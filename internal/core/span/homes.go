package span

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file chooses which Applys across shards end with a post. A wrong choice costs only time.

const (
	// A post carries all its job's writes, and neither takes credit nor reserves room for them. So only a small job has one.
	mostPostedRecords, mostPostedBytes = 16, wire.FreeGrowth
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
	Posts bool // they are for SubmitToPost

	homes    *Homes
	followed []followed
}

type followed struct {
	*usage
	name  uint32
	shard uint16
}

// Begin has a job post if its most used busy record stands out, and is in the highest of its shards. End must follow.
// The last shard's tag is for busy records, so it needs no learning, in which each of a crowd's first calls would hold the record.
func (h *Homes) Begin(shardOf func([]byte) uint16, apply *session.Request) Plan {
	p, claims := Plan{homes: h}, apply.Op.Claims
	last, mayPost := MayPost(shardOf, apply)
	if !mayPost {
		return p
	}
	claims = claims[wire.IDs(claims):]
	if p.Posts = slices.ContainsFunc(claims, func(c wire.Claim) bool {
		return bytes.Contains(c.Name, []byte(cluster.LastShardTag)) && shardOf(c.Name) == last
	}); p.Posts {
		return p
	}
	p.followed = make([]followed, 0, len(claims))
	for _, claim := range claims {
		p.followed = append(p.followed, followed{name: crc32.ChecksumIEEE(claim.Name), shard: shardOf(claim.Name)})
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.age()
	var atLast, below uint16
	for i := range p.followed {
		f := &p.followed[i]
		switch f.usage = h.use(f.name); {
		case f.usage == nil || !f.busy:
		case f.shard == last:
			atLast = max(atLast, f.count)
		default:
			below = max(below, f.count)
		}
	}
	// A record that is about as busy would set the pace anyway, and a pin is held a round longer than a home's lock.
	p.Posts = atLast > 0 && below <= atLast/2
	return p
}

// MayPost returns the highest shard of an Apply across shards. It reports whether a post there could end the job whatever its
// records hold, since one that had to start again would lose its places.
func MayPost(shardOf func([]byte) uint16, apply *session.Request) (last uint16, _ bool) {
	claims, changes := apply.Op.Claims, apply.Job.Plan.Changes
	ids, size := wire.IDs(claims), 0
	for i := range changes {
		size += len(changes[i].Value)
	}
	if len(changes) > mostPostedRecords || size > mostPostedBytes {
		return 0, false
	}
	// A worker behind an agent believes that a job is done with a record unwritten only if all its locks were held at once.
	if apply.Trail != nil && slices.ContainsFunc(changes, func(k wire.Change) bool { return k.Action == wire.Delete }) {
		return 0, false
	}
	var idsAtLast int
	for i, claim := range claims {
		shard := shardOf(claim.Name)
		if shard > last {
			last, idsAtLast = shard, 0
		}
		if i < ids && shard == last {
			idsAtLast++
		}
	}
	// Nor can a post save a refusal in its own shard and in a pin's together.
	return last, idsAtLast == 0 || idsAtLast == ids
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
