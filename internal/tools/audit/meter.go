package audit

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// A ledger takes no send time that is further than this ahead of log time into a record's summary.
const staleLog = int64(time.Second)

// meter matches one shard's requests with their workers' reports of when the replies came.
type meter struct {
	*tally
	shard uint16

	sessions map[wire.SessionID]*session
	sweepAt  int64 // in log time
	blind    int64 // when the last batch ran whose log time was stale
	batch    *batch
	queued   map[ref]*request
	bundles  map[ref]*bundle // of the batch's frames, by their numbers
	terms    terms
	ready    readiness
	padded   uint64          // the last batch with a frame that the rules did not take
	cuts     [2]cut          // the last two
	repeated map[uint64]bool // by the frame that is being read
	over     []*request      // to be booked
	coming   longCalls       // that it has yet to adopt
	op       wire.Op
	timing   wire.Timing
}

type batch struct {
	index     uint64
	rules     uint16
	when      follow.When
	dates     follow.Dates
	seen      int64         // zero if unknown
	witnesses time.Duration // negative if unknown
	file      *cluster.File // of its epoch
}

type ref struct {
	session wire.SessionID
	op      uint64
}

// session has the replies that its worker has yet to report, by ascending part.
type session struct {
	id      wire.SessionID
	author  follow.Author
	part    uint64 // its latest
	replies []reply
	leads   map[lead]*request // whose calls are unreported
	rounds  map[lead]chargedRound
	asked   map[uint64]*request // for locks, until they are booked
	awaited sig.PublicKey       // the coordinator that owed its last answer, behind which unsent calls have waited

	uncovered uncovered
	laps      wire.Laps
	pauses    pauses
	frames    []excused // that it sent direct, and has had answered
	excused   excused
	carriage
}

// lead names a request, or its end.
type lead struct {
	op  uint64
	end bool
}

// reply is a request's first answer or, if that was to wait, its grant or a job's end.
type reply struct {
	*request
	part  uint64
	batch uint64 // that made it
	grant bool
}

type request struct {
	*batch  // that stamped it
	session *session
	class   class
	op      uint64
	job     bool
	role    wire.Round
	name    string        // of its first record, if requests are listed
	sent    int64         // by the worker's estimate of the witnesses' clocks
	kept    time.Duration // in its client, before that
	called  time.Duration // by its session's clock
	bundle  *bundle       // that carried it, if any

	open        int    // replies that are not settled
	part        uint64 // of its latest reply
	waiting     int    // tickets
	queued      bool
	lockWait    bounds        // negative at most if unknown
	latest      int64         // send time on its exclusive records; negative if unknown
	round       time.Duration // from its frame to the first answer, once that is reported
	took        bounds        // the longest of its replies, less any wait for locks
	first       time.Duration // what its first answer took
	charged     time.Duration // the part of its replies that is shown to be the provider's
	byPauses    bool          // see chargeAllButPauses
	receipted   time.Duration // when its first answer came, at its gateway if it has one
	lasted      time.Duration // until its last reply, with nothing taken off
	coordinator sig.PublicKey // that its longest wait is held against
	granter     sig.PublicKey
	unconfirmed bool
	repeated    bool       // it counts under a later number
	call        *wire.Call // what its worker has reported, if it leads one

	// Of one that outlasts a replay:
	long    *longCall
	left    bool          // its worker had moved before it was adopted
	watched time.Duration // from when this replay knows of moves, by its session's clock
}

// timed returns what a request's call took, and whether that is known. Of a call across shards, the worker
// takes off all the time from a receipt to its grant. What was no wait for a lock is put back here.
func (r *request) timed() (_ bounds, confirmed bool) {
	held := bounds{max(0, r.took.least-r.first), max(0, r.took.most-r.first)}
	switch {
	case r.role == wire.Following:
		return held, true
	case r.call != nil:
		return bounds{r.call.Took + held.least, r.call.Took + held.most}, true
	}
	return r.took, !r.unconfirmed && r.role == wire.Sole
}

// bounds are apart where the times of some witnesses are missing.
type bounds struct{ least, most time.Duration }

func (b *bounds) raise(least, most time.Duration) {
	b.least, b.most = max(b.least, least), max(b.most, most)
}

// date returns when the request was called, on the witnesses' clocks. Its frame
// was sent within a round before they saw it, whatever the worker's clock says.
func (r *request) date() int64 {
	return min(max(r.sent, r.when.Earliest.UnixNano()-int64(r.round)), r.when.Latest.UnixNano()) - int64(r.kept)
}

// inDispute reports whether a batch's range is too wide to be given as one time.
func inDispute(when follow.When) bool { return when.Latest.Sub(when.Earliest) > time.Second }

// period bounds date. Where the witnesses' clocks disagree, the worker's estimate may follow a wrong one.
func (r *request) period() (first, last int64) {
	if !inDispute(r.when) {
		return r.date(), r.date()
	}
	return min(r.date(), r.when.Earliest.UnixNano()-int64(r.kept)), r.when.Latest.UnixNano() - int64(r.kept)
}

// overtaken is negative if unknown. Without a reported round, only a lead within the tolerance is believed: a slow clock could cause it too, but it blames nobody.
func (r *request) overtaken() time.Duration {
	if r.latest == 0 {
		return 0
	}
	return wire.Overtaken(r.latest, r.sent, cmp.Or(r.round, r.file.Tolerance))
}

// begin starts a run of consecutive batches.
func (m *meter) begin() {
	if m.end(); m.sessions != nil { // any may have moved in the gap
		m.forgetLinks(func(wire.SessionID) bool { return true })
	}
	m.ready, m.cuts = readiness{}, [2]cut{}
	m.repeated, m.bundles = map[uint64]bool{}, map[ref]*bundle{}
	m.sessions, m.queued = map[wire.SessionID]*session{}, map[ref]*request{}
}

// end books what is still open, for a run that has no more batches.
func (m *meter) end() {
	for key, r := range m.queued {
		delete(m.queued, key)
		m.settle(r)
	}
	m.giveUp(func(wire.SessionID) bool { return true })
}

// giveUp stops waiting for the reports of the sessions that are gone.
func (m *meter) giveUp(gone func(wire.SessionID) bool) {
	for id, s := range m.sessions {
		if gone(id) {
			delete(m.sessions, id)
			m.unreported(s, s.part)
			for _, r := range s.leads {
				m.settle(r)
			}
			m.disbelieve(s)
		}
	}
	m.flush()
}

// upTo takes out the replies in the parts up to this one.
func (s *session) upTo(part uint64) iter.Seq[reply] {
	return func(yield func(reply) bool) {
		for len(s.replies) > 0 && s.replies[0].part <= part {
			r := s.replies[0]
			s.replies[0], s.replies = (reply{}), s.replies[1:]
			if !yield(r) {
				return
			}
		}
	}
}

func (m *meter) unreported(s *session, part uint64) {
	for r := range s.upTo(part) {
		r.unconfirmed = true
		m.settle(r.request)
	}
}

func (m *meter) settle(r *request) {
	r.open--
	if r.open > 0 {
		return
	}
	m.bookCovered(r)
	if r.session.asked[r.op] == r {
		delete(r.session.asked, r.op)
	}
}

func (m *meter) flush() {
	m.book(m.shard, m.over)
	clear(m.over)
	m.over = m.over[:0]
}

func (m *meter) add(step *follow.Step) {
	dates, quorum := step.Stretch.Dates(step.Offset), step.File.Shards[m.shard].Quorum()
	m.batch = &batch{step.Header.Index, step.Header.Rules, step.When, dates, dates.Seen(quorum), -1, step.File}
	if took, ok := dates.Took(quorum); ok {
		m.batch.witnesses = took
	}
	for i := range step.Result.Parts {
		p := &step.Result.Parts[i]
		if m.sessions[p.Session] == nil {
			m.meet(p.Session, follow.AuthorOf(step.Ledger, p.Session), p.Via != nil)
		}
		s := m.sessions[p.Session]
		if s.part = p.Seq; p.Via != nil {
			made := madePart{part: p.Seq, batch: m.batch.index}
			if !p.Astray && p.Carrier != (sig.PublicKey{}) {
				made.owed = m.sessions[*p.Via]
			}
			s.parts = append(s.parts, made)
		}
	}
	m.terms.add(step)
	m.ready.add(step)
	m.frames(step.Result.Frames)
	m.notePadding(step)
	m.noteSeconds()
	if len(step.Result.Frames) > 0 && m.batch.seen > step.Ledger.Time()+staleLog {
		m.blind = m.batch.seen
	}
	m.locks(step.Ledger)
	if now := step.Ledger.Time(); now >= m.sweepAt {
		m.sweepAt = now + int64(time.Minute)
		gone := func(id wire.SessionID) bool { _, known := step.Ledger.Holder(id); return !known }
		m.giveUp(gone)
		m.forgetLinks(gone)
		for _, s := range m.sessions {
			s.forgetPasses()
			s.forgetRounds()
		}
	}
	m.flush()
}

func (m *meter) meet(id wire.SessionID, author follow.Author, carried bool) {
	m.sessions[id] = &session{id: id, author: author, asked: map[uint64]*request{}, leads: map[lead]*request{}}
	m.recallLink(m.sessions[id], carried)
}

// frames reads the bundles first, since the workers' reports in them need their gateways'.
func (m *meter) frames(all []wire.Frame) {
	clear(m.bundles)
	for i := range all {
		if f := &all[i]; f.IsBundle() {
			m.frame(f)
			m.carried(f)
		}
	}
	for i := range all {
		if f := &all[i]; !f.IsBundle() {
			m.frame(f)
		}
	}
}

// frame takes a frame's report, and then starts to wait for the reports on its own requests.
func (m *meter) frame(f *wire.Frame) {
	s, t := m.sessions[f.Session], &m.timing
	m.cover(s, f)
	timed := t.Read(f)
	if !timed {
		*t = wire.Timing{}
	}
	m.noteLink(s, f)
	s.heed(f, t)
	m.called(s, t.Calls)
	for _, a := range t.Arrivals {
		m.arrived(s, a)
	}
	m.joinRounds(s, t.Calls)
	if len(t.Arrivals) < wire.MaxArrivals {
		m.unreported(s, f.Acked)
		s.forgetParts(f.Acked)
	}
	if t.Expired > 0 && m.covers(m.batch.when.Earliest.UnixNano()) {
		m.expiredCovered(s, int64(t.Expired))
	}
	waits, n := t.Waits, uint64(0)
	m.op = wire.Op{}                       // its lists would keep old batches
	_ = m.op.ReadEach(f.Ops, func() bool { // nonsense was never run
		if m.op.Verb == wire.Cite || m.op.Verb == wire.Forget {
			return true
		}
		for len(waits) > 0 && waits[0].Ops == 0 {
			waits = waits[1:]
		}
		var kept time.Duration
		if len(waits) > 0 {
			waits[0].Ops, kept = waits[0].Ops-1, waits[0].Took
		}
		if class, counts := classOf(&m.op, m.batch.rules); counts {
			role := t.Rounds.Of(n)
			if role == wire.Sole && class == releases && m.ungranted(s, m.op.Number, f.Acked) {
				role = wire.Following // as newer clients mark it: it only tidies up after a call that has given up
			}
			m.await(&request{
				batch: m.batch, session: s, class: class, op: m.op.Number, job: m.op.Verb.IsJob(), role: role,
				sent: f.Sent, kept: kept, called: t.Clock - kept, unconfirmed: !timed,
				first: kept, bundle: m.bundles[ref{f.Session, f.Number}],
			})
		}
		n++
		return true
	})
}

// ungranted reports whether a worker that had the parts up to acked was still waiting for a request.
func (m *meter) ungranted(s *session, op, acked uint64) bool {
	r := s.asked[op]
	return r != nil && (r.part > acked || m.queued[ref{s.id, op}] != nil)
}

func classOf(op *wire.Op, rules uint16) (_ class, counts bool) {
	switch {
	case op.Verb.Commits():
		return commits, true
	case op.Verb == wire.Release:
		return releases, true
	case op.Verb == wire.Peek, op.Verb == wire.IsOpen:
		return reads, wire.PeeksTimed.In(rules)
	case op.Verb == wire.Open, slices.ContainsFunc(op.Claims, func(c wire.Claim) bool { return c.Mode == lock.Exclusive }):
		return writes, op.Verb != wire.Look
	}
	return reads, op.Verb != wire.Look && len(op.Claims) > 0
}

func (m *meter) await(r *request) {
	s := r.session
	r.coordinator = m.terms.last()
	r.open, r.lockWait.most, s.replies = 1, -1, append(s.replies, reply{r, s.part, m.batch.index, false})
	if key := (lead{r.op, len(m.op.Claims) == 0 && m.op.Verb != wire.Open}); r.role == wire.Leading && s.leads[key] == nil {
		s.leads[key], r.open = r, r.open+1
	}
	if claims := m.op.Claims; len(claims) > 0 {
		s.asked[r.op], r.part = r, s.part
		if i := slices.IndexFunc(claims, func(c wire.Claim) bool { return !wire.IsOnce(c.Name) }); i >= 0 && m.List != nil {
			r.name = string(claims[i].Name)
		}
	} else if m.op.Verb == wire.Peek && m.List != nil {
		r.name = string(m.op.Name)
	}
}

// called takes a worker's reports on calls of several rounds.
func (m *meter) called(s *session, calls []wire.Call) {
	clear(m.repeated)
	for _, c := range calls {
		key := lead{c.Op, c.Kind == wire.CallEnd}
		if c.Kind == wire.CallRepeated {
			m.repeated[c.Op] = true
		}
		if r := s.leads[key]; r != nil {
			if r.call, r.repeated = &c, c.Kind == wire.CallRepeated; c.Kind == wire.CallWrite {
				r.class = writes // whatever it asked of this shard
			}
			r.lasted = max(r.lasted, s.clock-r.called) // it had ended by then
			delete(s.leads, key)
			m.settle(r)
		}
	}
}

func (m *meter) arrived(s *session, a wire.Arrival) {
	for r := range s.upTo(a.Part) {
		r.repeated = r.repeated || m.repeated[r.op]
		r.lasted = max(r.lasted, a.At-r.called)
		switch since := a.At - r.called; {
		case r.unconfirmed:
		case !r.grant:
			r.round, r.first = max(0, since-r.kept), since
			r.took.raise(since, since)
			r.coordinator = m.terms.at(r.date())
			s.awaited = r.coordinator
			m.charge(r, a)
			s.noteRound(r.request)
		case r.lockWait.most >= 0:
			if since-r.lockWait.most-r.first > r.first { // the grant was held for longer than the receipt
				r.coordinator = r.granter
			}
			r.took.raise(since-r.lockWait.most, since-r.lockWait.least)
			m.charge(r, a)
		default:
			r.took.raise(0, since)
		}
		m.settle(r.request)
	}
}

// locks follows each request that queues, from its receipt to its answer.
func (m *meter) locks(l *ledger.Ledger) {
	var steps []ledger.Step
	if m.counted != nil { // a claim does not say how far writes were overtaken
		steps = l.WaitersSteps()
	} else {
		steps = l.Steps(nil)
	}
	for i := range steps {
		it := &steps[i]
		key := ref{it.Session, it.Op}
		if it.Kind.Draws() {
			if s := m.sessions[it.Session]; s != nil && s.asked[it.Op] != nil && s.asked[it.Op].batch == m.batch {
				m.drawn(s.asked[it.Op], it)
			}
		} else if r := m.queued[key]; r != nil {
			m.moved(r, it.Kind)
		}
	}
}

func (m *meter) drawn(r *request, it *ledger.Step) {
	if it.Kind == lock.Queued {
		r.waiting++
		if !r.queued {
			r.queued, r.open, m.queued[ref{it.Session, it.Op}] = true, r.open+1, r
		}
	}
	switch latest := it.After.LatestSend; {
	case it.Mode != lock.Exclusive || r.latest < 0:
	case latest < r.sent || latest > r.seen+int64(m.batch.file.Tolerance) || r.sent <= m.blind:
		// Send times were left out of the summary, or one in it is from the future.
		r.latest = -1
	default:
		r.latest = max(r.latest, latest)
	}
}

// awaits reports whether a request of the period may still wait for a lock, in this shard or a later one.
// A claim also waits for late reports, so that its count of a call does not depend on where its period ends.
func (m *meter) awaits() bool {
	for r := range m.unsettled {
		if r.long != nil || m.overlaps(r.period()) {
			return true
		}
	}
	for _, s := range m.sessions {
		if m.counted != nil && len(s.uncovered.expired) > 0 {
			return true
		}
	}
	return len(m.coming) > 0
}

// unsettled yields the requests that awaits is about, some more than once.
func (m *meter) unsettled(yield func(*request) bool) {
	waiting := slices.Collect(maps.Values(m.queued))
	for _, s := range m.sessions {
		waiting = slices.AppendSeq(waiting, maps.Values(s.leads))
		if m.counted != nil {
			waiting = append(waiting, s.uncovered.requests...)
			for _, r := range s.replies {
				waiting = append(waiting, r.request)
			}
		}
	}
	slices.Values(waiting)(yield)
}

// moved takes a later step of a request that has queued. A job is answered only once it has run, which may be batches after its grant.
func (m *meter) moved(r *request, kind lock.Kind) {
	waited := r.waiting > 0
	if waited && kind == lock.Granted {
		if r.waiting--; r.waiting > 0 {
			return
		}
	}
	if waited && r.index == m.batch.index {
		r.lockWait = bounds{}
	} else if least, most, ok := m.batch.dates.Since(r.dates, r.rules, m.batch.file.Shards[m.shard].Quorum()); waited && ok && r.file.Set() == m.batch.file.Set() {
		r.lockWait = bounds{least, most}
	}
	if r.job && kind == lock.Granted {
		return
	}
	s := r.session
	if delete(m.queued, ref{s.id, r.op}); r.waiting == 0 && kind != lock.Expired {
		s.replies, r.part, r.granter = append(s.replies, reply{r, s.part, m.batch.index, true}), s.part, m.terms.last()
	} else {
		m.settle(r)
	}
}
