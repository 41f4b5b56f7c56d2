package scenarios

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/lab/sim"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// datedJob adds one to a record of its own, which may be in another shard than its id.
type datedJob struct {
	claims []wire.Claim // the id, then the record
	issued int64
	// heard counts what its callers were told.
	heard map[string]int
}

func (j *datedJob) request(verb wire.Verb, claims []wire.Claim, memo wire.Memo) session.Request {
	id := session.ID{Name: j.claims[0].Name, Terms: wire.Terms{Issued: j.issued}}
	return session.Request{Op: session.Op{Verb: verb, Claims: claims}, IDs: &session.IDs{Job: memo, List: []session.ID{id}}}
}

func (j *datedJob) hear(err error, success string) {
	for word, is := range map[string]error{
		success: nil, "already paid": session.ErrAlreadyCommitted, "was called off": session.ErrCalledOff,
		"has failed": session.ErrJobFailed, "too old": session.ErrTooOld,
	} {
		if errors.Is(err, is) {
			j.heard[word]++
		}
	}
}

// apply pays the job in one round, or calls it off.
func (j *datedJob) apply(c *sim.Client, callOff bool) {
	plan := wire.Plan{Memo: wire.NewMemo(j.claims, nil), Changes: []wire.Change{{Action: wire.Spend}, {Action: wire.Add, Amount: 1, Floor: math.MinInt64}}}
	success := "paid"
	if callOff {
		plan.Memo, plan.Changes, success = wire.CallOff, plan.Changes[:1], "called off"
	}
	r := j.request(wire.Apply, j.claims[:len(plan.Changes)], plan.Memo)
	r.Job = &session.Job{Plan: plan}
	call := c.Ask(r)
	call.Changed = func() {
		err := call.Err
		if err == nil && call.Request.Job.Verdict == job.Spent {
			err = session.Repeated(j.claims[0], &call.Request.Records[0], plan.Memo)
		}
		j.hear(err, success)
	}
}

// hold pays the job under its locks, or marks it as failed.
func (j *datedJob) hold(w *sim.World, c *sim.Client, fail bool) {
	memo, success := wire.NewMemo(j.claims, nil), "paid"
	call := c.Ask(j.request(wire.Acquire, j.claims, memo))
	call.Changed = func() {
		switch {
		case call.Ended:
			j.hear(call.Err, success)
		case call.Lost:
		case fail:
			failed := memo.Failed()
			success = "failed"
			w.After(0, func() { call.Commit(string(failed[:])) })
		default:
			paid, _ := strconv.Atoi(call.Value(1))
			w.After(0, func() { call.Commit(string(memo[:]), strconv.Itoa(paid+1)) })
		}
	}
}

// check compares what the job's callers were told with how often it was paid.
func (j *datedJob) check(paid int) error {
	h := j.heard
	done, off, failed := h["paid"]+h["already paid"] > 0, h["called off"]+h["was called off"] > 0, h["failed"]+h["has failed"] > 0
	if paid > 1 || h["paid"]+h["called off"]+h["failed"] > 1 || done && paid == 0 || (off || failed) && paid > 0 || off && failed {
		return fmt.Errorf("%q was paid %d times, and its callers heard %v", j.claims[0].Name, paid, h)
	}
	return nil
}

// The clocks race, so that ids are forgotten within seconds, and are set back. Nodes restart meanwhile.
func TestDatedJobsEndOnceUnderWrongClocks(t *testing.T) {
	lengthy.Test(t)
	for run := range uint64(3) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			runDatedJobs(t, *seed+run)
		})
	}
}

func runDatedJobs(t *testing.T, seed uint64) {
	w, random := sim.New(sim.Config{Seed: seed, Shards: 2}), rand.New(rand.NewPCG(seed, 5))
	w.File.Retention = time.Second
	w.Settle(soon)
	clients := []*sim.Client{w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0), w.AddClient(cluster.Worker, 0)}
	var jobs []*datedJob
	for step := range 600 {
		disturb(w, random, step)
		if n := len(jobs); n == 0 || random.IntN(4) == 0 {
			claims := []wire.Claim{sim.Exclusive(fmt.Sprint(wire.OncePrefix, n)), sim.Exclusive(fmt.Sprint("paid/", n))}
			jobs = append(jobs, &datedJob{claims, w.Witnesses[random.IntN(3)].Wall(), map[string]int{}})
		}
		for _, j := range []*datedJob{jobs[len(jobs)-1], jobs[random.IntN(len(jobs))]} {
			c, oneShard := clients[random.IntN(len(clients))], w.File.ShardOf(j.claims[0].Name) == w.File.ShardOf(j.claims[1].Name)
			if roll := random.IntN(8); roll == 0 || roll < 4 && oneShard {
				j.apply(c, roll == 0)
			} else {
				j.hold(w, c, roll == 7)
			}
		}
		w.Run(20 * time.Millisecond)
	}
	if w.Run(2 * time.Second); !w.Settle(soon) || w.Err() != nil {
		t.Fatal("the cluster is not well: ", w.Err())
	}
	all := map[string]int{}
	for _, j := range jobs {
		read := clients[0].Get(string(j.claims[1].Name))
		if !read.AwaitEnd(soon) {
			t.Fatal("a record cannot be read: ", read.Err)
		}
		paid, _ := strconv.Atoi(read.Value(0))
		if err := j.check(paid); err != nil {
			t.Error(err)
		}
		for word := range j.heard {
			all[word]++
		}
	}
	for _, word := range []string{"paid", "already paid", "called off", "was called off", "failed", "has failed", "too old"} {
		if all[word] < 3 {
			t.Errorf("only %d jobs were told %q", all[word], word)
		}
	}
}

func disturb(w *sim.World, random *rand.Rand, step int) {
	back := random.IntN(100) == 0
	for _, n := range w.Witnesses {
		if n.StepWall(time.Duration(random.Int64N(int64(2 * time.Second)))); back {
			n.StepWall(-20 * time.Second)
		}
	}
	if servers := w.Servers(); step%150 == 100 {
		servers[random.IntN(len(servers))].Restart()
	}
}
