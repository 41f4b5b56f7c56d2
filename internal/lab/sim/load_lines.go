package sim

import (
	"errors"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	rules "github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// LineSeeds can be added to the first seed of any kind of run. Each client then also peeks, and sends jobs in order.
const LineSeeds = RightsSeeds / 2

func (r *run) hasLines() bool { return r.Seed%(2*LineSeeds) >= LineSeeds }

func (r *run) workInLines(c *Client) {
	r.next(c, func() {
		if again := func() { r.workInLines(c) }; r.oneIn(3) {
			r.sendLine(c, again)
		} else {
			r.peek(c, r.someSums(1, false)[0], again)
		}
	})
}

// sendLine sends a few transfers of one shard at once. Those that are out of turn are not sent again.
func (r *run) sendLine(c *Client, then func()) {
	turn, left := wire.Turn{Line: r.rng.Uint64() | 1}, 0
	var before *job
	for range 2 + r.rng.IntN(6) {
		locks := r.someTransfer(false)
		if before != nil && r.File.ShardOf([]byte(recordName(locks[0].Record))) != before.shard {
			continue
		}
		left++
		id := uint64(len(r.load.jobs) + 1)
		j := r.inOneRound(c.ApplyInTurn(turn, append([]Change{r.onceBeside(locks[0], id)}, addsOf(locks)...)...), locks, func() {
			if left--; left == 0 {
				then()
			}
		})
		j.Once, j.End, j.Changed = id, history.CommitUnknown, func() { r.applied(j, 1, "job in turn") }
		if before != nil {
			j.Follows = before.ID
		}
		before, turn.Place = j, turn.Place+1
	}
}

// peekAfter looks at once at what a job across shards has committed, while its pins may still lack their writes.
func (r *run) peekAfter(j *job) {
	for _, l := range j.Locks {
		if r.hasLines() && l.Sum && j.span != nil && j.End == history.Committed && !r.load.stopped {
			r.After(time.Microsecond, func() { r.peek(pick(r, r.load.clients...), l, func() {}) })
		}
	}
}

// peek believes a sight that names a pin only if the pin's home is still open afterwards.
func (r *run) peek(c *Client, sum history.Lock, then func()) {
	locks := []history.Lock{{Record: sum.Record, Sum: true}}
	name := []byte(recordName(locks[0].Record))
	j := r.enter(c.Submit(r.File.ShardOf(name), wire.Op{Verb: wire.Peek, Name: name}), locks, then)
	j.OneRound, j.Peeks, j.Ending = true, true, r.now
	believe := func(count string) {
		j.Answer, j.Answered = history.Granted, r.now
		j.Locks[0].ReadHeldSum(j.Sight.Value, rules.Written(j.Sight.Version))
		r.counts[count]++
	}
	j.Changed = func() {
		home := j.Sight.Home
		if j.Err != nil || home == nil {
			if j.Err == nil {
				believe("peeks")
			}
			r.endedInOneRound(j)
			return
		}
		r.After(time.Microsecond, func() { // out of this session's turn
			asked := c.Submit(home.Shard, wire.Op{Verb: wire.IsOpen, Across: &wire.Across{Home: *home}})
			asked.Changed = func() {
				if errors.Is(asked.Err, session.ErrBusy) {
					believe("peeks at pins")
				}
				r.leave(j)
			}
		})
	}
}
