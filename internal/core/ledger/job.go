package ledger

import (
	"encoding/binary"
	"sort"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file runs jobs: a Get or an Apply, which the rules end by themselves. One that finds its
// records free passes each with one entry. Any other queues like a request, and runs once it holds all.

const (
	// One release can free any number of jobs. A batch runs those that have waited up to this
	// cost, and as much again as it has queued, so that a queue shrinks under any load.
	runPerBatch = 8192
	// A ticket costs one, and so do this many bytes of a job.
	bytesPerCost = 1 << 10
)

// waitingJob is the rest of a request that is a job.
type waitingJob struct {
	apply []byte    // an encoded wire.Plan, any deadline, and after that any post, so that it keeps no batch alive; empty for a Get
	owed  []owedLeg // the room that its post has taken ahead
}

// read decodes an Apply.
func (j *waitingJob) read(plan *wire.Plan) (deadline int64, ok bool) {
	c := codec.Reader(j.apply)
	if plan.Code(&c); len(c.Rest()) > 0 {
		codec.U64(&c, &deadline)
	}
	if plan.Post = nil; len(c.Rest()) > 0 {
		plan.Post = new(wire.Post)
		plan.Post.Code(&c)
		c.Require(int(plan.Post.Stop) <= len(plan.Changes)+1, "a stop beyond the plan")
	}
	return deadline, c.Err() == nil && len(c.Rest()) == 0
}

func (req *request) cost() int { return len(req.claims) + len(req.job.apply)/bytesPerCost }

// window finds the batches that are too old for an Apply to cite.
type window struct {
	recent []dated // about one a second
	stale  uint64  // batches below this one are too old
}

type dated struct{ batch, age int64 }

func (d *dated) code(c *codec.Coder) {
	codec.U64(c, &d.batch)
	codec.U64(c, &d.age)
}

// advance errs early: a batch counts as of the dated one before it.
func (w *window) advance(batch, age int64) {
	if n := len(w.recent); n == 0 || age-w.recent[n-1].age >= int64(time.Second) {
		w.recent = append(w.recent, dated{batch, age})
	}
	for age-w.recent[0].age > int64(wire.JobWindow) {
		w.recent = w.recent[1:]
		w.stale = uint64(w.recent[0].batch)
	}
}

// ageAt returns an age that the log had reached by a batch. It is within a second of the true one unless the batch is stale.
func (w *window) ageAt(batch uint64) int64 {
	later := sort.Search(len(w.recent), func(i int) bool { return uint64(w.recent[i].batch) > batch })
	if later == 0 {
		return 0
	}
	return w.recent[later-1].age
}

func (w *window) code(c *codec.Coder) {
	codec.List(c, &w.recent, (*dated).code)
	codec.U64(c, &w.stale)
}

// startJob is the end of acquire for a job.
func (l *Ledger) startJob(s *session, op *wire.Op, hashes []hashed) wire.Answer {
	switch {
	case op.Verb != wire.Apply || l.waitsFreely(op.Plan):
	case op.Plan.Cited >= uint64(l.work.index):
		return wire.Nonsense
	case op.Plan.Cited < l.window.stale:
		return wire.Late
	}
	if l.missed(op.Deadline) {
		return wire.Late
	}
	if l.free(op.Claims, hashes) {
		return l.pass(s, op, hashes)
	}
	waiting := new(waitingJob)
	if op.Posts() {
		if refusal := l.takeRoomAhead(s, op.Plan.Post, waiting); refusal != 0 {
			return refusal
		}
	}
	if op.Verb == wire.Apply {
		plan := *op.Plan
		// Its ids cannot lapse while it has their tickets, so it waits by a window of its own, however old its cite.
		if l.has(wire.QueuedApplyKeepsPlace) && !l.waitsFreely(&plan) {
			plan.Cited = uint64(l.work.index)
		}
		waiting.apply = codec.Append(make([]byte, 0, 32*len(op.Claims)), &plan)
		if op.Deadline != 0 || plan.Post != nil {
			waiting.apply = binary.BigEndian.AppendUint64(waiting.apply, uint64(op.Deadline))
		}
		if plan.Post != nil {
			waiting.apply = codec.Append(waiting.apply, plan.Post)
		}
	}
	req := l.open(s, op, hashes, waiting)
	s.keepBytes(len(waiting.apply))
	l.work.mayRun += req.cost()
	return 0
}

func (l *Ledger) waitsFreely(p *wire.Plan) bool {
	return p.Cited == wire.NoWindow && l.has(wire.ApplyWithoutWindow)
}

// repeats returns what a Look would tell an Apply whose Once id is spent, or zero. That answers one
// that would have to wait, or its job could be tried in vain until the id had lapsed. A job that
// names no record needs the id's value, and no other request says which job it is for.
func (l *Ledger) repeats(s *session, op *wire.Op) wire.Answer {
	if !l.has(wire.RepeatsAnsweredAtOnce) || op.Verb != wire.Apply || op.Plan.Memo.Alone() || op.Plan.Cited >= uint64(l.work.index) && !l.waitsFreely(op.Plan) {
		return 0
	}
	for i := 0; i < len(op.Claims) && wire.IsOnce(op.Claims[i].Name); i++ { // ids sort first
		if memo, spent := l.ids.find(l.searchFor(op.Claims[i].Name)); spent && l.may(s, cluster.Worker) {
			return l.repeat(memo, op.Plan.Memo.OfApply())
		}
	}
	return 0
}

// forgetWindow is how rules 2 let an Apply that has its tickets wait without limit. Its ids cannot lapse meanwhile.
func (l *Ledger) forgetWindow(req *request) {
	if !l.has(wire.QueuedApplyKeepsPlace) || l.has(wire.ApplyWithoutWindow) || req == nil || req.job == nil || len(req.job.apply) == 0 {
		return
	}
	// A plan starts with the batch that it cites.
	cited := req.job.apply[:8]
	was := [8]byte(cited)
	binary.BigEndian.PutUint64(cited, wire.NoWindow)
	l.onUndo(func() { copy(cited, was[:]) })
}

// free reports whether all claims would be granted at once.
func (l *Ledger) free(claims []wire.Claim, hashes []hashed) bool {
	for i, wanted := range claims {
		if l.queueRefusal(wire.Try, wanted, hashes[i]) != 0 {
			return false
		}
	}
	return true
}

// tooLarge reports whether the values of so many records might not fit a delivery.
func (l *Ledger) tooLarge(claims []wire.Claim, hashes []hashed) bool {
	return len(claims) > wire.MaxGetBytes/wire.MaxValue && l.valueBytes(claims, hashes) > wire.MaxGetBytes
}

func (l *Ledger) valueBytes(claims []wire.Claim, hashes []hashed) (total int) {
	for i, wanted := range claims {
		total += l.valueLen(wanted.Name, hashes[i])
	}
	return total
}

// overwritesTooMuch reports whether writes replace more than wire.MaxOverwritten. A pin's cannot be refused, since its home may have decided.
func (l *Ledger) overwritesTooMuch(req *request, writes []wire.Write) bool {
	if len(writes) <= wire.MaxOverwritten/wire.MaxValue || req.pinned() || !l.has(wire.OverwritesLimited) {
		return false
	}
	total := 0
	for i := range writes {
		total += int(l.record(&req.claims[writes[i].Claim]).valueLen)
	}
	return total > wire.MaxOverwritten
}

// writesTooMuch holds an Apply to the limit of the commit that it would be across shards. Only running it shows how long its sums are.
func (l *Ledger) writesTooMuch() bool {
	return l.has(wire.ApplyLimitedLikeCommit) && l.result.Bytes() > wire.MaxRequest
}

func (l *Ledger) stateOf(r *record) job.State {
	if r.last.Version() == 0 {
		var s lock.Summary
		r.last.Summary(&s)
		return l.unwritten(s.Floor)
	}
	return job.State{Version: r.last.Version(), HasValue: l.hasValue(r), Value: l.table.value(r), Bare: !l.has(wire.NumbersEndLines)}
}

// unwritten is the state of a record whose chain has this floor, and no write yet.
func (l *Ledger) unwritten(floor uint64) (s job.State) {
	if l.has(wire.UnwrittenVersions) {
		s.Unwritten = job.Unwritten(floor)
	}
	return s
}

// peek is what a ticket that was drawn now would find.
func (l *Ledger) peek(name []byte, hash hashed) job.State {
	if r := l.table.find(name, hash); r != nil && !l.lapsed(r, &l.counters) {
		return l.stateOf(r)
	}
	if wire.IsOnce(name) {
		if memo, spent := l.ids.find(l.searchFor(name)); spent {
			return job.State{Version: 1, HasValue: true, Value: memo[:]}
		}
	}
	return l.unwritten(l.VersionFloor())
}

// pass runs a job whose records are free.
func (l *Ledger) pass(s *session, op *wire.Op, hashes []hashed) wire.Answer {
	var writes []wire.Write
	if op.Verb != wire.Apply {
		l.reserveSteps(s, len(op.Claims), 0)
	} else {
		l.reserveSteps(s, len(op.Claims), len(op.Claims)) // first, so that the memory comes while the plan runs
		state := func(i int) job.State { return l.peek(op.Claims[i].Name, hashes[i]) }
		if refusal := l.runPlan(s, op.Plan, state); refusal != 0 {
			return refusal
		} else if writes = l.result.Writes; l.fullFor(s) && job.Grows(writes, state) {
			return wire.Full
		} else if l.decides(op.Plan) && !l.takesRoomFor(l.homeFor(s, op.Plan.Post), op.Plan.Post.Legs) {
			return wire.Overloaded
		}
		l.post(s, op.Plan)
	}
	for i, wanted := range op.Claims {
		r := l.table.need(wanted.Name, &hashes[i])
		switch step := (wire.AloneStep{Kind: lock.Read, Mode: wanted.Mode, Op: op.Number, Claim: uint16(i)}); {
		case r.queue != 0:
			l.readBeside(r, s, step)
		case len(writes) == 0 || int(writes[0].Claim) != i:
			l.drawAlone(r, s, step, hashes[i].blank, nil)
		default:
			step.Kind = lock.Applied
			u, hadValue := l.drawAlone(r, s, step, hashes[i].blank, &writes[0])
			l.store(r, u, r.last.Version(), issued(op, i), hadValue, &writes[0])
			writes = writes[1:]
		}
	}
	if op.Verb == wire.Apply {
		l.noteStep(feed.Commit, s, openingPass)
	}
	return 0
}

// readBeside passes a record that readers hold.
func (l *Ledger) readBeside(r *record, s *session, step wire.AloneStep) {
	l.needQueue(r)
	e, predecessor, content := &l.entry, l.beginDraw(r, l.edit(r, s), 0), l.content(r)
	r.last.Summary(&e.After)
	e.Step, e.Op, e.Claim, e.Prev = lock.Step{Kind: step.Kind, Mode: step.Mode, Ticket: e.After.Next}, step.Op, step.Claim, r.head
	e.After.Grant(e.Step, l.frame.sent)
	e.Pack(&r.last)
	l.entered(r)
	l.deliver(s, r, predecessor, &content)
}

// runReady runs the jobs that hold all their tickets, in the order in which they came to. The rest wait for the next batch.
func (l *Ledger) runReady() {
	for len(l.ready) > 0 && l.work.mayRun > 0 {
		req := l.request(l.ready[0])
		if l.ready = l.ready[1:]; req != nil && req.job != nil { // or else it has been released, or has expired
			l.work.mayRun -= req.cost()
			l.runJob(req)
		}
	}
}

func (l *Ledger) runJob(req *request) {
	w, role := &l.work, cluster.Reader
	applies := len(req.job.apply) > 0
	var deadline int64
	if applies {
		role = cluster.Worker
		deadline, _ = req.job.read(&w.plan)
	}
	switch {
	case !l.may(req.session, role):
		l.answer(req.session, req.op, wire.Denied)
		l.close(req, released, nil)
	case !applies:
		l.close(req, committed, nil)
	case w.plan.Cited < l.window.stale || l.missed(deadline):
		l.answer(req.session, req.op, wire.Late)
		l.close(req, released, nil)
	default:
		refusal := l.runPlan(req.session, &w.plan, func(i int) job.State { return l.stateOf(l.record(&req.claims[i])) })
		if refusal == 0 && l.overfills(req, l.result.Writes) {
			refusal = wire.Full
		} else if refusal == 0 && l.overwritesTooMuch(req, l.result.Writes) {
			refusal = wire.TooLarge
		}
		if refusal != 0 {
			l.answer(req.session, req.op, refusal)
			l.close(req, released, nil)
		} else {
			l.post(req.session, &w.plan)
			l.close(req, committed, l.result.Writes)
		}
	}
}

// Deferred reports whether jobs or grants wait only for the next batch.
func (l *Ledger) Deferred() bool { return l.known().deferred }

func (it *item) codeJob(c *codec.Coder, req *request) {
	codec.Optional(c, &req.job, func(j *waitingJob, c *codec.Coder) {
		if c.Bytes(&j.apply); c.Reading() && len(j.apply) > 0 {
			var decoded wire.Plan
			_, ok := j.read(&decoded)
			c.Require(ok && len(decoded.Changes) == len(req.claims), "bad job")
			j.apply = append([]byte{}, j.apply...)
			req.session.legs += len(j.apply)
			if p := decoded.Post; p != nil {
				if c.Require(it.l.mayBeLegs(p.Legs), "bad legs"); c.Err() == nil {
					j.owed = owedFor(p.Legs)
					req.session.owe(j.owed, 1)
				}
			}
		}
	})
}
