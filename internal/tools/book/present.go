package book

import (
	"context"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file finds out where the log ended when a question was asked, and waits for the book to get there.

const (
	// A question about the present waits this long for the book to catch up.
	catchUpWithin = 10 * time.Second
	// A transfer that has been acknowledged reaches its other shards a round later.
	legsWithin = wire.ClocksAgree
	// A transfer from just before a period's end may be written this long after it.
	lateLegsWithin = time.Minute
	// A book that is being written ends no longer ago than this.
	bookedWithin = time.Minute
)

// horizon is where a shard's log ended, by a majority of its witnesses.
type horizon struct {
	// asked is the last batch that can have acknowledged a write before the question.
	// By written, such writes have mostly arrived from the other shards too.
	asked, written uint64
}

// horizonOf reports false if no majority answers.
func horizonOf(ctx context.Context, shards int, last func(context.Context) (uint64, bool)) (h horizon, sure bool) {
	h.asked, sure = last(ctx)
	if h.written = h.asked; sure && shards > 1 {
		time.Sleep(legsWithin)
		later, _ := last(ctx)
		h.written = max(h.asked, later)
	}
	return h, sure
}

// nameIn is what a shard's horizon must cover: the question's name in its own shard, and elsewhere all, since any commit may decide a pin.
func nameIn(file *cluster.File, shard uint16, name string) string {
	if file.ShardOf([]byte(name)) != shard {
		return ""
	}
	return name
}

// hasPresent reports whether a shard's log up to a batch has all that was acknowledged before the question.
func (r *Reader) hasPresent(shard uint16, batch uint64) bool {
	h, known := r.horizons[shard]
	return known && batch >= h.asked
}

// Probe leaves out the witnesses of each shard of which none answers, and returns why. If that is all shards, it drops the Member.
// An answer can do without them, since it says how far it reaches.
func (r *Reader) Probe(ctx context.Context) (failures []error) {
	r.unheard = map[uint16]bool{}
	var all sync.WaitGroup
	for shard := range uint16(len(r.Member.File.Shards)) {
		all.Go(func() {
			witnesses := follow.Connect(r.Member, shard)
			defer witnesses.Close()
			if _, _, err := witnesses.Horizon(ctx); err != nil {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.unheard[shard], failures = true, append(failures, err)
			}
		})
	}
	if all.Wait(); len(failures) == len(r.Member.File.Shards) {
		r.Member = nil
	}
	return failures
}

// hears reports whether a shard's log goes on into its witnesses'.
func (r *Reader) hears(shard uint16) bool { return r.Member != nil && !r.unheard[shard] }

// CatchUp prepares for a question about a name in a period. If that may reach the present, it asks the witnesses where
// the log ends, or without them waits for a running archive. Then it waits for the book, which is quicker than a replay.
func (r *Reader) CatchUp(ctx context.Context, name string, p books.Period) {
	now := time.Now()
	if over := now.Add(-lateLegsWithin); p.EndsBy(over.UnixNano()) {
		r.Archive.Await(ctx, time.Unix(0, p.To).Add(lateLegsWithin))
		return
	}
	r.enough = map[uint16]uint64{}
	if r.Member != nil {
		r.askWitnesses(ctx, name)
	} else if r.Archive.Kept() {
		r.asked = now.UnixNano()
		time.Sleep(2 * legsWithin) // the second is for a batch whose time is a range
		for until := time.Now(); time.Since(now) < catchUpWithin; {
			if waited := r.Archive.Await(ctx, until); !waited {
				break
			}
		}
		ends, _ := r.Archive.Ends() // the answer reports that
		for shard, end := range ends {
			r.enough[uint16(shard)] = end
		}
	}
	for start := time.Now(); r.Archive.Kept() && r.awaitsBook() && ctx.Err() == nil && time.Since(start) < catchUpWithin; {
		_ = r.Archive.Hurry() // or else the file ends when it is due
		time.Sleep(wire.ClocksAgree)
	}
}

func (r *Reader) askWitnesses(ctx context.Context, name string) {
	r.horizons = map[uint16]horizon{}
	shards := len(r.Member.File.Shards)
	var all sync.WaitGroup
	for shard := range uint16(shards) {
		if !r.hears(shard) {
			continue
		}
		all.Go(func() {
			witnesses := follow.Connect(r.Member, shard)
			defer witnesses.Close()
			h, sure := horizonOf(ctx, shards, func(ctx context.Context) (uint64, bool) {
				batch, sure, _ := witnesses.HorizonOf(ctx, nameIn(r.Member.File, shard, name))
				return batch, sure
			})
			r.mu.Lock()
			defer r.mu.Unlock()
			if sure {
				r.horizons[shard], r.enough[shard] = h, h.written
			}
		})
	}
	all.Wait()
}

// awaitsBook reports whether a shard's book is being written, and has yet to reach the question.
func (r *Reader) awaitsBook() bool {
	for shard, enough := range r.enough {
		volumes, _, _ := shelfOf(r.Archive, shard).list() // the answer reports that
		if n := len(volumes) - 1; n >= 0 && volumes[n].Last < enough && time.Since(time.Unix(volumes[n].to, 0)) < bookedWithin {
			return true
		}
	}
	return false
}

// catching is the server's book on its way to the present.
type catching struct {
	shards []caughtShard
	stop   func()
}

type caughtShard struct {
	done chan struct{} // closed once the rest is set, and the book has got there or the time is up
	horizon
	sure bool
}

// catchUp goes by no clock. Its caller must stop it.
func (s *Server) catchUp(ctx context.Context, name string) *catching {
	ctx, cancel := context.WithTimeout(ctx, catchUpWithin)
	var all sync.WaitGroup
	c := &catching{make([]caughtShard, len(s.shards)), func() { cancel(); all.Wait() }}
	for _, k := range s.shards {
		caught := &c.shards[k.shard]
		caught.done = make(chan struct{})
		all.Go(func() {
			defer close(caught.done)
			caught.horizon, caught.sure = horizonOf(ctx, len(s.shards), func(ctx context.Context) (uint64, bool) { return s.witnesses.horizon(ctx, k.shard, name) })
			if caught.sure {
				k.await(ctx, caught.written)
			}
		})
	}
	return c
}

// horizons waits for some shards, and returns theirs.
func (c *catching) horizons(of func(shard uint16) bool) map[uint16]horizon {
	known := map[uint16]horizon{}
	for n := range c.shards {
		if caught := &c.shards[n]; of(uint16(n)) {
			if <-caught.done; caught.sure {
				known[uint16(n)] = caught.horizon
			}
		}
	}
	return known
}

func everyShard(uint16) bool { return true }
