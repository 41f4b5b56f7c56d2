package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/core/span"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// PostSeeds can be added to the first seed of a run across shards. Some of its workers then make Applys across shards that end with a post.
const PostSeeds = AcrossSeeds

func (r *run) posts() bool { return r.Seed >= AcrossSeeds+PostSeeds }

// Post is one attempt at an Apply across shards, whose home takes its locks last. It is granted once its pins are, and then posts unless Changed is replaced.
func (c *Client) Post(changes ...Change) *Call {
	call := &Call{Request: c.newApply(changes), client: c}
	r := &call.Request
	home, ok := span.MayPost(c.w.File.ShardOf, r)
	if call.shard = home; !ok {
		panic("sim: a job that cannot post")
	}
	if r.Op.Verb, r.Op.Applies, r.Watcher = wire.Open, true, (watcher{call}); c.Up() {
		call.span = span.SubmitToPost(sessions{c}, c.w.File.ShardOf, r)
	}
	call.Changed = func() {
		if call.Ended {
			c.Do(home, func() { Conclude(call) })
		} else if !call.Lost {
			call.Post()
		}
	}
	return call
}

// Post runs the job of a call that Client.Post has begun, and that is granted.
func (c *Call) Post() { c.client.Do(c.shard, func() { c.span.Post(c.Request.Job, 0) }) }

// WithdrawPost is what a client does to a posted job whose time is up.
func (c *Call) WithdrawPost() { c.client.Do(c.shard, c.span.WithdrawPost) }

// workPosts runs one such worker's jobs, one after the other.
func (r *run) workPosts(c *Client) {
	r.next(c, func() {
		again := func() { r.workPosts(c) }
		if locks := r.someTransfer(true); r.oneIn(3) {
			r.applyTwice(c, locks, r.post, again)
		} else {
			r.post(c, locks, 0, again)
		}
	})
}

func (r *run) post(c *Client, locks []history.Lock, id uint64, then func()) {
	shardOf := func(l history.Lock) uint16 { return r.File.ShardOf([]byte(recordName(l.Record))) }
	if !slices.ContainsFunc(locks, func(l history.Lock) bool { return shardOf(l) != shardOf(locks[0]) }) {
		r.apply(c, locks, id, then)
		return
	}
	var changes []Change
	if id != 0 {
		changes = append(changes, Once(fmt.Sprint(id, "/any")))
	}
	j := r.enter(c.Post(append(changes, addsOf(locks)...)...), locks, then)
	j.OneRound, j.Ending, j.Once, j.End = true, r.now, id, history.CommitUnknown // if the client dies
	if r.oneIn(8) {
		r.later(j, r.between(time.Millisecond/4, time.Second), func() { j.left = true; j.release() })
	}
	j.Changed = func() {
		if !j.Call.Ended {
			post := func() { j.posted = j.posted || !j.left; j.span.Post(j.Request.Job, 0) } // in one turn, or the job could leave between
			r.later(j, r.between(time.Microsecond, 10*time.Millisecond), func() { c.Do(j.shard, post) })
			return
		}
		if !j.posted && j.Err == nil || j.left && errors.Is(j.Err, session.ErrClosed) {
			j.End = history.CommitFailed
			r.leave(j)
			return
		}
		r.applied(j, len(changes), "post")
	}
}
