package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// load is a random run's clients. Their workers read and move money among a few records.
type load struct {
	records   int
	think     time.Duration // the longest wait between a worker's jobs
	valueSize int
	clients   []*Client // alive and not yet told to stop
	barred    map[*Client]bool
	jobs      []*job
	open      []*job
	stopped   bool
	// aboutLeases gives every client the shortest lease.
	aboutLeases bool
	flickering  flickering
}

type job struct {
	history.Job
	*Call
	writes []wire.Write
	then   func()
	// For a job that is to post: whether its worker has given it up, and whether it had asked for the post before that.
	left, posted bool
}

// Names sort as their numbers do.
func recordName(n uint32) string { return fmt.Sprintf("r%03d", n) }

func (r *run) startLoad() {
	l := &r.load
	l.records, l.think, l.valueSize = pick(r, 2, 4, 8), r.millis(60, 200, 600), pick(r, 16, 16, 16, 2000)
	if r.busy {
		l.records *= 3
	}
	if r.tight && !r.oneIn(4) {
		l.valueSize = 2000
	}
	l.barred, l.aboutLeases = map[*Client]bool{}, r.oneIn(3)
	l.flickering = flickering{values: map[uint64]string{0: ""}, made: map[uint64]bool{}}
	if r.oneIn(25) {
		r.fill()
	}
	for range pick(r, 2, 3, 4) {
		r.addClient()
	}
	r.startEarly()
}

// fill makes the state too large for one reply, so that a refill takes several.
func (r *run) fill() {
	c := r.AddClient(cluster.Worker, time.Second)
	for i := range 20 {
		call := c.Acquire(Exclusive(fmt.Sprint("large-", i)))
		call.Changed = func() { call.Commit(string(make([]byte, wire.MaxValue))) }
	}
}

func (r *run) addClient() {
	lease := r.millis(1000, 1000, 2000, 5000)
	if r.load.aboutLeases {
		lease = wire.MinLease
	}
	c := r.World.addClient(r.Client(cluster.Worker, r.nextKey()), lease)
	r.skew(c.Node)
	r.load.clients = append(r.load.clients, c)
	workers := pick(r, 1, 1, 2, 3)
	if r.busy {
		workers *= 3
	}
	for range workers {
		r.work(c)
	}
	for range (workers + 1) / 2 {
		r.workInOneRound(c)
	}
	for i := 0; r.posts() && i <= workers; i++ {
		r.workPosts(c)
	}
	if r.hasLines() {
		r.workInLines(c)
	}
	for i := 0; r.commitsEarly() && i <= workers; i++ {
		r.workEarly(c)
	}
}

// retire gives a client no more jobs, and starts another in its place.
func (r *run) retire(c *Client) {
	r.load.clients = slices.DeleteFunc(r.load.clients, func(other *Client) bool { return other == c })
	r.addClient()
}

// next begins a worker's next job after a while, unless its client is to have no more.
func (r *run) next(c *Client, begin func()) {
	r.After(r.between(r.load.think/16, r.load.think), func() {
		if !r.load.stopped && slices.Contains(r.load.clients, c) {
			begin()
		}
	})
}

// work runs one worker's jobs, one after the other.
func (r *run) work(c *Client) {
	r.next(c, func() {
		j := r.begin(c, pick(r, wire.Acquire, wire.Acquire, wire.Acquire, wire.Acquire, wire.Try), r.someLocks(), func() { r.work(c) })
		if r.oneIn(6) {
			r.later(j, r.between(time.Millisecond/4, time.Second), func() {
				if !j.Granted {
					j.Answer = history.Cancelled
					j.release()
				}
			})
		}
	})
}

// later runs f in the job's session, unless the job has ended by then.
func (r *run) later(j *job, d time.Duration, f func()) {
	r.After(d, func() {
		j.client.Do(j.shard, func() {
			if !j.Call.Ended {
				f()
			}
		})
	})
}

// someLocks picks up to three records, of one shard unless the run is across
// shards. The last record is never written, so it can lapse.
func (r *run) someLocks() []history.Lock {
	return r.lockSome(0, r.rng.Perm(r.load.records + 1)[:pick(r, 1, 2, 2, 3)], r.across != nil)
}

func (r *run) lockSome(first uint32, picked []int, across bool) (locks []history.Lock) {
	shardOf := func(n int) uint16 { return r.File.ShardOf([]byte(recordName(first + uint32(n)))) }
	writes := !r.oneIn(3)
	slices.Sort(picked)
	for _, n := range picked {
		if across || shardOf(n) == shardOf(picked[0]) {
			locks = append(locks, history.Lock{Record: first + uint32(n), Exclusive: writes && !r.oneIn(6)})
		}
	}
	return locks
}

func claimsOf(locks []history.Lock) (claims []wire.Claim) {
	for _, l := range locks {
		if l.Exclusive {
			claims = append(claims, Exclusive(recordName(l.Record)))
		} else {
			claims = append(claims, Shared(recordName(l.Record)))
		}
	}
	return claims
}

func (r *run) begin(c *Client, verb wire.Verb, locks []history.Lock, then func()) *job {
	j := r.enter(c.claim(verb, claimsOf(locks)), locks, then)
	j.Changed = func() {
		switch {
		case j.Call.Ended:
			r.ended(j)
		case j.Call.Lost:
			j.Job.Lost = true
			r.counts["lost"]++
		default:
			r.granted(j)
		}
	}
	return j
}

func (r *run) enter(call *Call, locks []history.Lock, then func()) *job {
	j := &job{Call: call, then: then}
	j.Job = history.Job{ID: uint64(len(r.load.jobs) + 1), Client: int32(call.client.Index), Locks: locks, Sent: r.now}
	r.load.jobs, r.load.open = append(r.load.jobs, j), append(r.load.open, j)
	return j
}

// found notes the records that a job was granted, which come after its Once ids.
func (r *run) found(j *job, ids int) {
	j.Answer, j.Answered = history.Granted, r.now
	for i := range j.Locks {
		record := j.record(ids + i)
		r.read(&j.Locks[i], record)
		if h := record.Grant.Header(); !r.IsCertified(h.Shard, h.Position(r.File.ID)) {
			r.Failf("P5: %v rests on batch %d, which f+1 witnesses have not countersigned", &j.Job, h.Index)
		}
	}
}

func (r *run) read(l *history.Lock, record *session.Record) {
	l.Token, l.Version, l.VersionFloor, l.Read = record.Ticket, record.Version, 0, history.Value{}
	if v := record.Value; l.Sum {
		l.ReadHeldSum(v, record.Version)
	} else if len(v) == r.load.valueSize || r.fills && len(v) > r.load.valueSize {
		l.Read = history.Value{Writer: binary.BigEndian.Uint64(v), Balance: int64(binary.BigEndian.Uint64(v[8:]))}
	} else if len(v) > 0 {
		l.Read.Writer = history.Garbled
	}
	if record.Version == 0 {
		l.VersionFloor = record.NextVersion() - 1
	}
}

func (r *run) granted(j *job) {
	if j.Answer == history.Cancelled {
		r.Failf("%v was granted after it was cancelled", &j.Job)
	}
	r.found(j, 0)
	r.sampleHolders()
	if f := &r.faults; f.atGrant && !f.healed {
		f.atGrant = false
		r.After(r.between(time.Microsecond, time.Millisecond), func() {
			if !f.healed {
				r.brink(j.client)
			}
		})
	}
	hold := r.between(time.Millisecond/4, 40*time.Millisecond)
	if r.oneIn(25) && !r.load.stopped {
		hold = r.between(200*time.Millisecond, 2500*time.Millisecond)
	}
	r.later(j, hold, func() { r.giveBack(j) })
}

// sampleHolders notes who relies on a grant. A conflict begins at a grant, so
// sampling at each finds them all.
func (r *run) sampleHolders() {
	for _, j := range r.load.open {
		if j.Ending == 0 && j.Valid() {
			j.Held = r.now + 1
			r.checkTrust(j)
		}
	}
}

// giveBack commits or releases. It commits even a lost grant, which the rules must refuse.
func (r *run) giveBack(j *job) {
	r.sampleHolders()
	j.Ending = r.now
	if len(r.written(j)) == 0 || r.oneIn(8) {
		j.release()
		return
	}
	j.writes, j.End = r.moveMoney(j, 0), history.CommitUnknown // if the client dies
	j.commit(j.writes)
}

// written lists the job's locks on records that it may write.
func (r *run) written(j *job) (written []int) {
	for i, l := range j.Locks {
		if l.Exclusive && int(l.Record) != r.load.records {
			written = append(written, i)
		}
	}
	return written
}

// moveMoney has the first of those records pay each of the others. Their claims come after the job's Once ids.
func (r *run) moveMoney(j *job, ids int) (writes []wire.Write) {
	written := r.written(j)
	for k, i := range written {
		l := &j.Locks[i]
		l.Writes, l.Balance = true, l.Read.Balance+1
		if k == 0 {
			l.Balance -= int64(len(written))
		}
		value := make([]byte, r.load.valueSize+r.padding())
		binary.BigEndian.PutUint64(value, j.ID)
		binary.BigEndian.PutUint64(value[8:], uint64(l.Balance))
		if l.Sum {
			l.Amount = l.Balance - l.Read.Balance
			value = l.SumText()
		}
		writes = append(writes, wire.Write{Claim: uint16(ids + i), Value: value})
	}
	return writes
}

func (r *run) ended(j *job) {
	r.load.open = slices.DeleteFunc(r.load.open, func(other *job) bool { return other == j })
	committing := j.End == history.CommitUnknown
	j.Job.Ended = r.now
	switch {
	case !j.Granted:
		j.Answered = r.now
		if errors.Is(j.Err, session.ErrBusy) {
			j.Answer = history.Busy
		}
	case committing && j.Err == nil:
		j.End = history.Committed
	case committing && !errors.Is(j.Err, session.ErrUnknownOutcome):
		j.End = history.CommitFailed
	case !committing && j.Err == nil:
		j.End = history.Released
	case !committing:
		j.End = history.ReleaseFailed
	}
	if !r.truthful(j, committing) {
		r.Failf("%v ended with %v", &j.Job, j.Err)
	}
	r.peekAfter(j)
	j.then()
}

// truthful reports whether there was cause for a job's error. Whether a commit's
// error is true of the records is for the history to show.
func (r *run) truthful(j *job, committing bool) bool {
	switch err := j.Err; {
	case err == nil:
		return j.Ending != 0 || j.Answer == history.Cancelled
	case errors.Is(err, session.ErrBusy):
		return j.Request.Op.Verb == wire.Try && !j.Granted
	case errors.Is(err, session.ErrUnknownOutcome):
		return committing
	case errors.Is(err, session.ErrFull):
		r.counts["refused as full"]++
		return r.fills && (j.Request.Job != nil || r.grows(j)) // an Apply that is refused is not told its records
	case errors.Is(err, session.ErrDenied), errors.Is(err, session.ErrClosed):
		return r.load.barred[j.client] || r.tight && !j.Granted && strings.Contains(err.Error(), crowded)
	case errors.Is(err, session.ErrUnavailable) && strings.Contains(err.Error(), "its gateway says"):
		return !j.Granted && (r.counts[gatewayLies] > 0 || r.load.barred[j.client] || r.tight)
	default:
		// No outage is long enough for ErrUnavailable.
		return errors.Is(err, session.ErrLost)
	}
}

// finishLoad demands an answer to every call of a live client, and then that
// each can still get a lock. Last, a new client reads every record.
func (r *run) finishLoad() {
	l := &r.load
	l.stopped = true
	await := func(what string) {
		waits := func(j *job) bool { return j.client.Up() }
		if !r.Until(answerWithin, func() bool { return !slices.ContainsFunc(l.open, waits) }) && r.Err() == nil {
			r.demand(fmt.Sprintf("%s: %v", what, &l.open[slices.IndexFunc(l.open, waits)].Job), false)
		}
	}
	await("the calls under way")
	var last []*job
	for _, c := range l.clients {
		last = append(last, r.begin(c, wire.Acquire, r.someLocks(), func() {}))
	}
	await("a grant for each client")
	reader := r.AddClient(cluster.Reader, 0)
	for n := range uint32(l.records + 1) {
		j := r.begin(reader, wire.Acquire, []history.Lock{{Record: n}}, func() {})
		j.Final, last = true, append(last, j)
	}
	for n := range uint32(sums) {
		j := r.begin(reader, wire.Acquire, []history.Lock{{Record: firstSum + n, Sum: true}}, func() {})
		j.Final, last = true, append(last, j)
	}
	await("the final reads")
	for _, j := range last {
		if j.Err != nil && r.Err() == nil {
			r.Failf("%v ended with %v in a healthy cluster", &j.Job, j.Err)
		}
	}
}
