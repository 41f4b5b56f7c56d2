package ledger_test

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// reference is the ledger done the slow, plain way. It calls nothing in
// packages ledger and lock: every answer comes from searching a list.
type reference struct {
	file      *cluster.File
	rules     uint16
	time, age int64
	steady    int64 // by which sessions are forgotten
	floor     uint64
	drawn     uint64
	index     uint64 // of the last batch
	dates     []refDate
	unmarked  uint64 // the batch whose certificate gives the next date
	chains    int64
	// deletions has the version that each deletion made, and dated the batches that the log knows to be certified.
	deletions []refDeletion
	dated     []refDate
	undated   uint64
	spent     map[string]refID
	records   map[string]refRecord
	sessions  map[wire.SessionID]refSession
	revoked   map[sig.PublicKey]bool
	evicted   map[wire.Identity]bool
	jobs      map[refJob]wire.Op // that wait
	ready     []refJob
	// items is what the last batch gave each session that it touched.
	items map[wire.SessionID][]wire.Item
	steps []ledger.Step // all its entries
	taken [3]int        // its operations, by pass
}

// refDate is the log's age when it learnt that a batch was certified.
type refDate struct {
	batch uint64
	age   int64
}

type refDeletion struct{ batch, version uint64 }

type refID struct {
	memo  wire.Memo
	batch uint64
}

type refTicket struct {
	ledger.Ticket
	op    uint64
	claim uint16
}

type refRecord struct {
	open                   []refTicket
	value                  []byte
	exists                 bool
	version, next, granted uint64
	floor, written         uint64 // the latter is a batch
	latestSend             int64
	worn                   int64
	last                   wire.Entry
}

type refSession struct {
	stamp    wire.Stamp // without Prev
	last     wire.Frame
	key      sig.PublicKey
	start    wire.Start
	evicted  bool
	lastOp   uint64
	active   int64
	requests map[uint64][]wire.Claim
}

// script is a frame as it was meant: operations, perhaps followed by one that is malformed.
type script struct {
	wire.Frame
	ops    []wire.Op
	broken *wire.Op
}

func newReference(file *cluster.File, rules uint16, now int64) *reference {
	steady := int64(time.Second)
	if rules == 1 || file.Hasty {
		steady = now
	}
	var dated []refDate
	if rules >= 3 {
		dated = []refDate{{batch: 1}}
	}
	return &reference{
		file: file, rules: rules, steady: steady, time: now, index: 2, dates: []refDate{{batch: 1}}, spent: map[string]refID{},
		records: map[string]refRecord{}, sessions: map[wire.SessionID]refSession{}, revoked: map[sig.PublicKey]bool{}, jobs: map[refJob]wire.Op{},
		evicted: map[wire.Identity]bool{}, dated: dated,
	}
}

func (m *reference) clone() *reference {
	c := *m
	c.dates, c.spent, c.jobs, c.ready = slices.Clone(m.dates), maps.Clone(m.spent), maps.Clone(m.jobs), nil
	c.records, c.sessions, c.revoked = maps.Clone(m.records), maps.Clone(m.sessions), maps.Clone(m.revoked)
	c.evicted, c.deletions, c.dated = maps.Clone(m.evicted), slices.Clone(m.deletions), slices.Clone(m.dated)
	for name, r := range c.records {
		r.open = slices.Clone(r.open)
		c.records[name] = r
	}
	for id, s := range c.sessions {
		s.requests = maps.Clone(s.requests)
		c.sessions[id] = s
	}
	return &c
}

// edit changes a session, which gives it a part in the batch.
func (m *reference) edit(id wire.SessionID, change func(*refSession)) {
	s := m.sessions[id]
	if _, has := m.items[id]; !has {
		m.items[id] = nil
		s.stamp.Seq++
		s.active = m.steady
	}
	change(&s)
	m.sessions[id] = s
}

func (m *reference) emit(id wire.SessionID, it wire.Item) {
	m.edit(id, func(*refSession) {})
	m.items[id] = append(m.items[id], it)
}

func (m *reference) answer(id wire.SessionID, op uint64, a wire.Answer) {
	if a != 0 {
		m.emit(id, wire.Item{Entry: wire.Entry{Op: op}, Answer: a})
	}
}

func (m *reference) barred(id wire.SessionID) bool {
	return m.sessions[id].evicted || m.revoked[m.sessions[id].key]
}

func (m *reference) batch(body *wire.Body, scripts []script) {
	m.items, m.steps, m.taken = map[wire.SessionID][]wire.Item{}, nil, [3]int{}
	m.index++
	before, was, keep := m.time, m.steady, int64(m.file.Retention+time.Minute)
	if body.Settles != nil {
		m.time = max(m.time, body.Settles.Certificate.Signers[0].Seen)
		m.age += min(m.time-before, int64(time.Second))
		if m.steady += min(m.time-before, int64(time.Second)); m.rules == 1 || m.file.Hasty {
			m.steady = m.time
		}
		if m.unmarked == 0 && m.age-m.dates[len(m.dates)-1].age >= keep/1024 {
			m.unmarked = m.index - 1
		}
		if m.unmarked != 0 && body.Settles.Position.Index >= m.unmarked {
			m.dates, m.unmarked = append(m.dates, refDate{m.unmarked, m.age}), 0
		}
		m.dateDeletions(body.Settles.Position.Index)
	}
	maps.DeleteFunc(m.spent, func(name string, id refID) bool {
		return (m.rules < 4 || hasDate(m.file, name)) && slices.ContainsFunc(m.dates, func(d refDate) bool { return d.batch >= id.batch && m.age-d.age > keep })
	})
	defer m.lapse()
	var ops []refOp
	for _, f := range scripts {
		if m.usable(&f.Frame) {
			ops = append(ops, m.frame(f)...)
		}
	}
	m.passes(ops)
	m.expire(body.Notices)
	m.runReady()
	if tenth := int64(wire.ForgetAfter / 10); was/tenth != m.steady/tenth {
		for id, s := range m.sessions {
			if len(s.requests) == 0 && m.steady-s.active > int64(wire.ForgetAfter) {
				delete(m.sessions, id)
				m.floor = max(m.floor, s.start.Cited+1)
			}
		}
	}
}

func (m *reference) wear() int64 {
	return m.chains + m.age/int64(max(m.file.Retention, time.Second)>>17)
}

func (m *reference) lapse() {
	forgotten := m.forgottenBatch()
	maps.DeleteFunc(m.records, func(name string, r refRecord) bool {
		return len(r.open) == 0 && (strings.HasPrefix(name, wire.OncePrefix) || r.version == 0 && m.wear()-r.worn > 1<<17 || r.deleted() && r.written <= forgotten)
	})
}

func (m *reference) usable(f *wire.Frame) bool {
	s, known := m.sessions[f.Session]
	if !known {
		return f.Number == 1 && f.Start.Cited >= m.floor && f.Start.Cited < m.index && (m.rules < 3 || f.Cosignature != nil)
	}
	return f.Number == s.last.Number+1 && f.Prev == s.last.Digest() && f.Key == s.start.Signer
}

func (m *reference) frame(f script) (ops []refOp) {
	id := f.Session
	if f.Start != nil {
		evicted := m.evicted[wire.Identity{Key: f.Key, Signer: f.Start.Signer}]
		m.sessions[id] = refSession{stamp: wire.Stamp{Session: id}, key: f.Key, start: *f.Start, evicted: evicted, requests: map[uint64][]wire.Claim{}}
	}
	m.edit(id, func(s *refSession) {
		if s.last, s.stamp.Frame, s.stamp.Digest = f.Frame, f.Number, f.Digest(); !m.barred(id) {
			s.stamp.Renewed = f.Number
		}
	})
	sent := min(f.Sent, m.time+int64(time.Minute))
	for _, op := range f.ops {
		asks := len(op.Claims) > 0 && op.Verb != wire.Look
		ops = append(ops, refOp{op, id, sent, asks && op.Number <= m.sessions[id].lastOp})
		if asks {
			m.edit(id, func(s *refSession) { s.lastOp = max(s.lastOp, op.Number) })
		}
	}
	if f.broken != nil {
		ops = append(ops, refOp{wire.Op{Number: f.broken.Number}, id, sent, true})
	}
	return ops
}

type refOp struct {
	wire.Op
	session  wire.SessionID
	sent     int64
	nonsense bool
}

func (m *reference) passes(ops []refOp) {
	named := map[string]int{}
	for _, op := range ops {
		for _, c := range op.Claims {
			if !op.nonsense && op.Verb != wire.Look {
				named[string(c.Name)]++
			}
		}
	}
	closesAlone := func(op refOp) bool {
		claims, open := m.sessions[op.session].requests[op.Number]
		return (op.Verb == wire.Release || op.Verb.Commits()) && open && m.jobs[refJob{op.session, op.Number}].Verb == 0 &&
			!slices.ContainsFunc(claims, func(c wire.Claim) bool { return wire.IsOnce(c.Name) || len(m.records[string(c.Name)].open) > 1 })
	}
	opensAlone := func(op refOp) bool {
		return len(op.Claims) > 0 && op.Verb != wire.Look && !op.nonsense && !slices.ContainsFunc(op.Claims, func(c wire.Claim) bool {
			r, known := m.lookUp(c.Name)
			return !known || wire.IsOnce(c.Name) || len(r.open) > 0 || len(r.value) >= 4096 || named[string(c.Name)] > 1
		})
	}
	for pass, takes := range []func(refOp) bool{closesAlone, opensAlone, func(refOp) bool { return true }} {
		ops = slices.DeleteFunc(ops, func(op refOp) bool {
			if !takes(op) || m.rules >= 5 && pass < 2 {
				return false
			}
			m.taken[pass]++
			if op.nonsense {
				m.answer(op.session, op.Number, wire.Nonsense)
			} else {
				m.answer(op.session, op.Number, m.do(op.session, op.Op, op.sent))
			}
			m.runReady()
			return true
		})
	}
}

func (m *reference) do(id wire.SessionID, op wire.Op, sent int64) wire.Answer {
	switch op.Verb {
	case wire.Acquire, wire.Try, wire.Get, wire.Apply:
		return m.acquire(id, op, sent)
	case wire.Release, wire.Commit, wire.CommitIf:
		return m.release(id, op)
	case wire.Evict:
		if m.sessions[id].start.Role != cluster.Operator || m.barred(id) {
			return wire.Denied
		}
		if _, known := m.sessions[op.Session]; !known {
			return wire.NotOpen
		}
		m.evict(op.Session)
	case wire.EvictClient:
		return m.evictClient(id, *op.Client)
	case wire.Look:
		return m.look(id, op.Claims, op.Job)
	default:
		return m.revoke(id, *op.Revocation, op.Successors)
	}
	return wire.Done
}

func (m *reference) look(id wire.SessionID, ids []wire.Claim, job wire.Memo) wire.Answer {
	if m.barred(id) || m.sessions[id].start.Role == cluster.Reader {
		return wire.Denied
	}
	for _, c := range ids {
		if c.Name[0] != 0 || m.file.ShardOf(c.Name) != 0 {
			return wire.Nonsense
		}
		if id, spent := m.spent[string(c.Name)]; spent {
			return m.repeat(id.memo, job)
		}
	}
	return wire.Done
}

func (m *reference) evictClient(id wire.SessionID, client wire.Identity) wire.Answer {
	if m.sessions[id].start.Role != cluster.Operator || m.barred(id) {
		return wire.Denied
	}
	for _, other := range slices.SortedFunc(maps.Keys(m.sessions), wire.SessionID.Compare) {
		s := m.sessions[other]
		standsAlone := m.rules >= 4 && s.last.Number == 1 && s.last.Cosignature == nil // its signer has signed nothing
		named := s.start.Signer == client.Signer || standsAlone && client.Signer == sig.PublicKey(sig.Sum(other[:]))
		if s.key == client.Key && named && !m.evicted[client] && !m.revoked[s.key] {
			m.evict(other)
		}
	}
	m.evicted[client] = true
	return wire.Done
}

func (m *reference) revoke(id wire.SessionID, order cluster.Revocation, successors []sig.PublicKey) wire.Answer {
	if m.sessions[id].start.Role != cluster.Operator || m.barred(id) && !m.revoked[order.Key] {
		return wire.Denied
	}
	if !m.revoked[order.Key] && !m.file.Ordered(order) {
		m.evict(id)
		return wire.Denied
	}
	if !m.revoked[order.Key] {
		if m.rules >= 3 && !slices.ContainsFunc(successors, func(k sig.PublicKey) bool { return k != order.Key && !m.revoked[k] }) {
			return wire.Refused
		}
		m.revoked[order.Key] = true
		m.dismiss(func(id wire.SessionID) bool { return m.sessions[id].key == order.Key })
	}
	return wire.Done
}

func (m *reference) evict(id wire.SessionID) {
	was := m.sessions[id].evicted
	m.edit(id, func(s *refSession) { s.evicted = true })
	m.dismiss(func(other wire.SessionID) bool { return other == id && !was })
}

func (m *reference) dismiss(barred func(wire.SessionID) bool) {
	var freed []wire.Claim
	for _, id := range slices.SortedFunc(maps.Keys(m.sessions), wire.SessionID.Compare) {
		for _, op := range slices.Sorted(maps.Keys(m.sessions[id].requests)) {
			if m.rules >= 2 && barred(id) && !m.holds(id, op) {
				m.answer(id, op, wire.Denied)
				freed = append(freed, m.close(id, op, lock.Expired, nil)...)
			}
		}
	}
	m.wake(freed)
}

// compatible reports whether a ticket may be held with all those before it.
func compatible(before []refTicket, mode lock.Mode) bool {
	return !slices.ContainsFunc(before, func(t refTicket) bool { return t.Mode == lock.Exclusive || mode == lock.Exclusive })
}

func (m *reference) acquire(id wire.SessionID, op wire.Op, sent int64) wire.Answer {
	for _, c := range op.Claims {
		switch {
		case m.file.ShardOf(c.Name) != 0:
			return wire.Nonsense
		case m.barred(id), (c.Mode == lock.Exclusive || wire.IsOnce(c.Name)) && m.sessions[id].start.Role == cluster.Reader:
			return wire.Denied
		case op.Verb == wire.Try && !compatible(m.records[string(c.Name)].open, c.Mode):
			return wire.Busy
		}
	}
	if op.Verb == wire.Apply && op.Plan.Cited >= m.index && (m.rules < 3 || op.Plan.Cited != wire.NoWindow) {
		return wire.Nonsense
	}
	if op.Verb == wire.Get || op.Verb == wire.Apply {
		if !slices.ContainsFunc(op.Claims, func(c wire.Claim) bool { return !compatible(m.records[string(c.Name)].open, c.Mode) }) {
			m.pass(id, op, sent)
			return 0
		}
		for _, c := range op.Claims {
			if id, spent := m.spent[string(c.Name)]; spent && m.rules >= 2 && op.Verb == wire.Apply && !op.Plan.Memo.Alone() {
				return m.repeat(id.memo, op.Plan.Memo.OfApply())
			}
		}
		m.jobs[refJob{id, op.Number}] = op
	}
	m.sessions[id].requests[op.Number] = op.Claims
	for i, c := range op.Claims {
		r, t := m.draw(id, op, i, sent)
		kind := lock.Queued
		if t.Held {
			kind, r.granted = lock.Taken, t.Number
		}
		r.open = append(r.open, t)
		m.enter(c.Name, r, kind, t)
	}
	return 0
}

// draw returns the ith claim's ticket, and its record, which does not list that yet.
func (m *reference) draw(id wire.SessionID, op wire.Op, i int, sent int64) (refRecord, refTicket) {
	m.drawn++
	c := op.Claims[i]
	r, known := m.lookUp(c.Name)
	if !known {
		if r.next = m.drawn; !wire.IsOnce(c.Name) {
			m.chains, r.floor = m.chains+1, m.versionFloor()
		}
		r.last.After = lock.Summary{Version: r.version, Floor: r.floor, Next: r.next, Content: r.content(c.Name)}
		m.records[string(c.Name)] = r
	}
	t := refTicket{ledger.Ticket{Number: r.next, Mode: c.Mode, Held: compatible(r.open, c.Mode), Session: id}, op.Number, uint16(i)}
	r.next, r.latestSend = r.next+1, max(r.latestSend, sent)
	return r, t
}

// lookUp gives a record as a new ticket finds it, and whether it has a chain.
func (m *reference) lookUp(name []byte) (refRecord, bool) {
	m.lapse()
	r, known := m.records[string(name)]
	if id, spent := m.spent[string(name)]; spent && !known {
		r = refRecord{version: 1, exists: true, value: id.memo[:]}
	}
	return r, known
}

// write makes the ith claim's write, if it has one.
func (r *refRecord) write(writes []wire.Write, i int) bool {
	at := slices.IndexFunc(writes, func(w wire.Write) bool { return int(w.Claim) == i })
	if at >= 0 {
		r.value, r.exists, r.version, r.floor = writes[at].Value, !writes[at].Delete, max(r.version, r.floor)+1, 0
	}
	return at >= 0
}

func (m *reference) holds(id wire.SessionID, op uint64) bool {
	return !slices.ContainsFunc(m.sessions[id].requests[op], func(c wire.Claim) bool {
		r := m.records[string(c.Name)]
		return !r.open[r.find(id, op)].Held
	})
}

func (r refRecord) find(id wire.SessionID, op uint64) int {
	return slices.IndexFunc(r.open, func(t refTicket) bool { return t.Session == id && t.op == op })
}

func (m *reference) release(id wire.SessionID, op wire.Op) wire.Answer {
	claims, open := m.sessions[id].requests[op.Number]
	if !open {
		return wire.NotOpen
	}
	if op.Verb == wire.CommitIf && (!m.holds(id, op.Number) || op.Hash != m.basis(claims)) {
		return wire.Stale
	}
	if op.Verb != wire.Release {
		if m.barred(id) {
			return wire.Denied
		}
		for _, w := range op.Writes {
			if int(w.Claim) >= len(claims) || claims[w.Claim].Mode == lock.Shared {
				return wire.Nonsense
			}
			if name := string(claims[w.Claim].Name); wire.IsOnce(name) && (w.Delete || m.records[name].version != 0) {
				return wire.Nonsense
			}
		}
		if !m.holds(id, op.Number) {
			return wire.Nonsense
		}
	}
	had := len(m.items[id])
	m.close(id, op.Number, lock.Released, op.Writes)
	if op.Verb == wire.Release {
		m.items[id] = m.items[id][:had]
	}
	m.wake(claims)
	return 0
}

// basis is the hash with which a commit-if matches the records as they are now.
func (m *reference) basis(claims []wire.Claim) sig.Hash {
	var all []byte
	for _, c := range claims {
		r := m.records[string(c.Name)]
		content := (&wire.Content{Name: c.Name, HasValue: r.exists, Value: r.value}).Hash()
		shown := r.version
		if shown == 0 && m.rules >= 4 {
			shown = 1<<62 + r.floor
		}
		all = binary.BigEndian.AppendUint64(append(all, content[:]...), shown)
	}
	return sig.Sum(all)
}

func (m *reference) close(id wire.SessionID, op uint64, how lock.Kind, writes []wire.Write) []wire.Claim {
	claims := m.sessions[id].requests[op]
	delete(m.sessions[id].requests, op)
	for i, c := range claims {
		r, kind := m.records[string(c.Name)], how
		if r.write(writes, i) {
			kind = lock.Written
		}
		at := r.find(id, op)
		t := r.open[at]
		r.open = slices.Delete(r.open, at, at+1)
		m.enter(c.Name, r, kind, t)
	}
	return claims
}

func (m *reference) wake(claims []wire.Claim) {
	for _, c := range claims {
		for i := range m.records[string(c.Name)].open {
			if r := m.records[string(c.Name)]; !r.open[i].Held && compatible(r.open[:i], r.open[i].Mode) {
				r.open[i].Held, r.granted = true, r.open[i].Number
				m.enter(c.Name, r, lock.Granted, r.open[i])
				if j := (refJob{r.open[i].Session, r.open[i].op}); m.jobs[j].Verb != 0 && m.holds(j.session, j.op) {
					m.ready = append(m.ready, j)
				}
			}
		}
	}
}

func (m *reference) expire(notices []wire.Notice) {
	var freed []wire.Claim
	said := map[wire.Silent][]uint8{}
	for _, n := range notices {
		for _, silent := range n.Silent {
			if !slices.Contains(said[silent], n.Witness) {
				said[silent] = append(said[silent], n.Witness)
			}
			s := m.sessions[silent.Session]
			if 2*len(said[silent]) < len(m.file.Shards[0].Witnesses) || s.stamp.Renewed != silent.Renewed || len(s.requests) == 0 {
				continue
			}
			m.edit(silent.Session, func(s *refSession) { s.stamp.Generation++ })
			for _, op := range slices.Sorted(maps.Keys(s.requests)) {
				freed = append(freed, m.close(silent.Session, op, lock.Expired, nil)...)
			}
		}
	}
	m.wake(freed)
}

func (r refRecord) content(name []byte) [32]byte {
	var value [32]byte
	if r.exists {
		value = sha256.Sum256(r.value)
	}
	return sha256.Sum256(append(value[:], name...))
}

// enter stores the changed record and emits the entry for the step.
func (m *reference) enter(name []byte, r refRecord, kind lock.Kind, t refTicket) {
	after := lock.Summary{Version: r.version, Floor: r.floor, Next: r.next, Granted: r.granted, LatestSend: r.latestSend, Content: r.content(name)}
	for _, o := range slices.Backward(r.open) {
		if after.Oldest = o.Number; o.Mode == lock.Exclusive {
			after.OldestExclusive = o.Number
		}
		if o.Held {
			after.Holders++
		}
	}
	it := wire.Item{Entry: wire.Entry{Step: lock.Step{Kind: kind, Mode: t.Mode, Ticket: t.Number}, Op: t.op, Claim: t.claim, Prev: r.last.Hash(), After: after}}
	content := wire.Content{Name: name, HasValue: r.exists, Value: r.value}
	if was := m.records[string(name)]; slices.Contains([]lock.Kind{lock.Taken, lock.Granted, lock.Read, lock.Applied}, kind) {
		it.Predecessor, it.Content = r.last, wire.Content{Name: name, HasValue: was.exists, Value: was.value}
	}
	if wire.IsOnce(name) && r.version > 0 && m.records[string(name)].version == 0 {
		m.spent[string(name)] = refID{wire.ReadMemo(r.value), m.index}
	}
	r.written = max(r.written, m.forgottenBatch()+1) // if tickets have kept it past its time
	if kind == lock.Written || kind == lock.Applied {
		if r.written = m.index; !r.exists {
			m.deletions = append(m.deletions, refDeletion{m.index, r.version})
		}
	}
	r.last, r.worn = it.Entry, m.wear()
	m.records[string(name)] = r
	m.steps = append(m.steps, ledger.Step{Entry: it.Entry, Content: content, Session: t.Session})
	m.emit(t.Session, it)
}

func (m *reference) repeat(memo, job wire.Memo) wire.Answer {
	switch {
	case m.rules >= 5:
		return memo.RepeatOfKind(job)
	case m.rules == 4:
		return memo.Repeat(job)
	case m.rules == 3:
		return memo.RepeatOrQuestion(job)
	}
	return memo.Answer(job)
}
