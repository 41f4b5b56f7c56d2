package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/host/store"
	"github.com/lockledger/lockledger/internal/lab/drill/history"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	faultsFor = 5 * time.Second
	// After the last fault is undone, the cluster has this long to be healthy,
	// and the clients then this long to have every answer.
	recoverWithin = 20 * time.Second
	answerWithin  = 20 * time.Second
	restFor       = time.Second
)

// Result counts what happened in a random run.
type Result struct {
	Digest   uint32
	Messages int
	Time     time.Duration
	// Recovery is how long the cluster took to be healthy after the last fault.
	Recovery time.Duration
	// Counts has the faults by name, and the events that they should cause.
	Counts map[string]int
}

// run is one random run.
type run struct {
	*World
	rng    *rand.Rand
	counts map[string]int
	load   load
	faults faults
	leases leases
	across *across // nil unless requests span shards
	busy   bool    // see BusySeeds
	tight  bool    // see TightSeeds
	fills  bool    // see FullSeeds
	owner  *owner  // nil unless the cluster file changes
	forged forged
	// tightUntil is, by shard, the last batch after which the limits are low.
	tightUntil []uint64
}

// Run makes up a cluster, a load and faults from the seed, heals the faults,
// and checks every promise. Log and trace are as in Config.
func Run(seed uint64, log io.Writer, trace bool) (result Result, err error) {
	r := &run{rng: rand.New(rand.NewPCG(seed, 2)), counts: map[string]int{}, busy: seed%AcrossSeeds >= BusySeeds}
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	r.tight = seed%BusySeeds >= TightSeeds
	changes := seed%FullSeeds >= ChangeSeeds
	if r.tight && changes {
		return result, errors.New("no run has both very low limits and changes of the cluster file, whose text does not carry those limits")
	}
	cfg := r.config()
	if seed >= AcrossSeeds {
		r.across, cfg.Shards, cfg.Witnesses = new(across), pick(r, 2, 2, 3, 4), min(cfg.Witnesses, 5)
	}
	cfg.Seed, cfg.Log, cfg.Trace, cfg.Hasty = seed, log, trace, true
	if changes {
		r.owner, cfg.Hasty = new(owner), false // which a file's text does not carry
	}
	r.World = New(cfg)
	r.logf("%d witnesses, %d coordinators, %d shards, latency %v, work %v", cfg.Witnesses, cfg.Coordinators, cfg.Shards, cfg.Latency, cfg.Work)
	r.File.Retention = pick(r, time.Second, time.Hour)
	r.File.Sign(r.Owner)
	r.Logged = r.logged
	if r.tight {
		r.tighten()
	}
	r.fills = seed%TightSeeds >= FullSeeds
	r.watchLeases()
	r.watchEvidence()
	r.startGateways()
	checkFeed := r.startFeed()
	checkRights := r.startRights()
	r.startLoad()
	r.startFaults()
	r.startBusy()
	r.startAcross()
	r.startFilling()
	r.startChanges()
	r.runFaults()
	r.heal()
	healed := r.now
	r.finishChanges()
	r.demand("a healthy cluster", r.Settle(recoverWithin))
	result.Recovery = r.now - healed
	r.loosen()
	r.makeRoom()
	r.finishLoad()
	checkRights()
	r.finishGateways()
	r.finishAcross()
	r.rest()
	if r.Err() == nil {
		r.checkHistory()
		r.checkForged()
		r.checkService()
		checkFeed()
	}
	r.counts["disks set aside"] = r.asides
	result.Digest, result.Messages, result.Time, result.Counts = r.Digest(), r.Sent(), r.now, r.counts
	return result, r.Err()
}

// runFaults counts in steps, since a suspension takes any length of time.
func (r *run) runFaults() {
	for range 100 {
		r.Run(faultsFor / 100)
	}
}

func (r *run) config() Config {
	const ms, kib = time.Millisecond, 1 << 10
	return Config{
		Witnesses: pick(r, 3, 3, 3, 3, 3, 5, 5, 5, 7), Coordinators: pick(r, 1, 2, 2, 2, 3), Shards: pick(r, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2),
		Latency: pick(r, ms/4, ms, 3*ms, 15*ms), Work: pick(r, ms/4, ms, 5*ms),
		CheckpointAfter: pick[int64](r, 2*kib, 8*kib, 32*kib, 1024*kib), LogPerReply: pick(r, 2*kib, 8*kib, 512*kib),
		Store: store.Options{SegmentBytes: pick[int64](r, 8*kib, 32*kib), RetainBytes: pick[int64](r, 1, 16*kib, 256*kib)},
	}
}

func pick[T any](r *run, from ...T) T { return from[r.rng.IntN(len(from))] }

// between favours short times: each doubling is as likely as the next.
func (r *run) between(least, most time.Duration) time.Duration {
	doublings := 0
	for least<<(doublings+1) <= most {
		doublings++
	}
	d := least << r.rng.IntN(doublings+1)
	return min(d+time.Duration(r.rng.Int64N(int64(d))), most)
}

func (r *run) millis(from ...int) time.Duration {
	return time.Duration(pick(r, from...)) * time.Millisecond
}

func (r *run) eitherWay(d time.Duration) time.Duration { return pick(r, d, d, -d) }

func (r *run) oneIn(n int) bool { return r.rng.IntN(n) == 0 }

func (r *run) demand(what string, ok bool) {
	if ok || r.Err() != nil {
		return
	}
	var state strings.Builder
	for _, n := range r.Servers() {
		for shard := range uint16(r.Shards) {
			if m := n.Members(shard); m != nil && r.owner != nil {
				fmt.Fprintf(&state, "\n\t%s/%d: %+v", n, shard, m.Status())
			}
			if n.Witness(shard) != nil {
				fmt.Fprintf(&state, "\n\t%s/%d: %+v", n, shard, n.Witness(shard).Status())
			}
		}
	}
	r.Failf("no progress: waited in vain for %s%s", what, state.String())
}

// rest demands that epochs stop changing, that witnesses catch up, and that queues and maps empty.
func (r *run) rest() {
	epochs := func() (sum uint64) {
		for shard := range uint16(r.Shards) {
			sum += uint64(r.Certified(shard).Epoch)
		}
		return sum
	}
	// A shard may still move back to its own coordinator, or away from a cheat.
	for range 4 {
		before, caughtUp := epochs(), r.catchesUp()
		r.Run(restFor)
		if r.Healthy() && epochs() == before && caughtUp() {
			r.checkSizes()
			r.counts["epochs"] += int(before)
			return
		}
	}
	r.demand("epochs to stop changing, and every witness to catch up", false)
}

// catchesUp returns a test of whether every witness has got as far as the logs are certified now.
// Good standing does not show that.
func (r *run) catchesUp() func() bool {
	var ends []wire.Position
	for shard := range uint16(r.Shards) {
		ends = append(ends, r.Certified(shard))
	}
	return func() bool {
		for shard, end := range ends {
			if slices.ContainsFunc(r.Witnesses, func(n *Node) bool { return n.Up() && n.Witness(uint16(shard)).Ledger.Tip().Rank(end) < 0 }) {
				return false
			}
		}
		return true
	}
}

// logged counts what the cores report, and fails on what honest nodes never give cause for.
func (r *run) logged(n *Node, line string) {
	for _, event := range []string{"refilling from a checkpoint", "lending the state", "starting a new session"} {
		if strings.HasPrefix(line, event) {
			r.counts[event]++
		}
	}
	if strings.Contains(line, crowded) {
		r.counts["sessions refused"]++
	} else if r.tight && strings.Contains(line, "dropped it") {
		r.counts["sessions dropped or forgotten"]++
	}
	for _, alarm := range []string{"refused a batch", "a certified entry is wrong", "no enrolled worker signed", "does not parse"} {
		if strings.Contains(line, alarm) && r.faults.cheat == nil {
			r.Failf("%s among honest nodes: %s", n, line)
		}
	}
}

func (r *run) checkHistory() {
	h := new(history.History)
	for _, j := range r.load.jobs {
		h.Jobs = append(h.Jobs, j.Job)
		r.counts[j.Answer.String()]++
		r.counts[j.End.String()]++
	}
	h.VersionFloors = r.File.Retention < time.Hour
	for _, v := range history.Check(h).Examples {
		r.Failf("%s: %s", v.Rule, v.Detail)
	}
}
