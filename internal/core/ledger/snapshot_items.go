package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A snapshot is chunks of whole items. An item is a tag and its fields.
const (
	itemHead = iota + 1
	itemSession
	itemPart // an unacknowledged part of the session before it
	itemRecord
	itemEnd
	itemRemembered // a commit of the session before it
	itemMore       // of the part before it, which may be longer than a message or a chunk on disk
	itemReady      // a job that waits only for the next batch
	itemRoom       // only if the shard has ever been full
	itemWarned     // a pin of the session before it
	itemIDs        // spent Once ids
	itemOpener     // of the session before it, if that began under rules 2 or later
	itemGuest      // the session before it is one
	itemFloors     // only if any key has one
	itemTimes      // the horizon and the marks' times, if there are any
	itemDates      // of spent Once ids
	itemIssued     // the date of a ticket of the session before it
	itemTraces     // the next row of them
	itemCosigned   // the session before it is
	itemEvicted    // a client
	itemStop       // only if the set has stopped
	itemVia        // the gateway that the session before it has named
	itemBadge      // of the session before it
	itemMade       // when each request of the session before it was made
	itemFreeze     // only if the shard has ever taken such an order
	itemCarriage   // of the session before it, if that has named a gateway or has latches
	itemDeletions  // see deleted.go
	itemBars       // of the session before it
	itemBarredPin  // of a request of the session before it
	itemRetentions // only if the retention has ever changed
	itemNewest     // the rights of a key that has been narrowed
	itemForfeits   // of the session before it
	itemGrowth     // see fillers.go
	itemIntake     // of one key
	itemStalls     // of the session before it
	itemPlaces     // only if there are any
	itemGaps       // likewise
	itemBelow      // see freeze.go
	itemFrozenPin  // of the session before it
	itemTurns      // only if there are any
	itemPeeks      // likewise
)

// itemTrial has no fields: see wire.TrialCheckpoint.
const itemTrial = 0xef

// Only a supplement has these.
const (
	itemFollows = iota + 0xf0
	itemEntry   // of a record that keeps its value
	itemRemoved // a record's name
)

// item codes one item, straight from or into the ledger.
type item struct {
	l         *Ledger
	tag       uint8
	session   *session
	unsettled unsettled // of its quota
	part      []byte
	op        uint64
	commit    remembered
	ready     wire.Ref
	ticket    claim
	row       traceRow
	client    wire.Identity
	record    *record
	ids       idWalk
	idsRead   uint64
	arrivals  arrivals
	follows   follows // zero outside a supplement

	supplements bool // may be read
	whole       bool // the item before was a snapshot's last
}

func (it *item) Code(c *codec.Coder) {
	it.whole = it.tag == itemEnd
	codec.U8(c, &it.tag)
	switch it.tag {
	case itemHead:
		it.head(c)
	case itemSession:
		it.codeSession(c)
	case itemOpener:
		it.codeOpener(c)
	case itemGuest:
		it.codeGuest(c)
	case itemCosigned:
		it.codeCosigned(c)
	case itemVia:
		it.codeVia(c)
	case itemCarriage:
		it.codeCarriage(c)
	case itemBadge:
		it.codeBadge(c)
	case itemMade:
		it.codeMade(c)
	case itemEvicted:
		it.codeEvicted(c)
	case itemFloors:
		it.codeFloors(c)
	case itemPart, itemMore:
		it.codePart(c)
	case itemRemembered:
		it.codeRemembered(c)
	case itemReady:
		if it.ready.Code(c); c.Reading() {
			it.l.ready = append(it.l.ready, it.ready)
		}
	case itemFreeze:
		it.l.freeze.code(c)
	case itemBelow:
		it.l.below.code(c)
	case itemFrozenPin:
		it.codeFrozenPin(c)
	case itemDeletions:
		it.l.deletions.code(c)
	case itemRetentions:
		codec.List(c, &it.l.pastRetentions, (*pastRetention).code)
	case itemStop:
		codec.U64(c, &it.l.stop)
	case itemRoom:
		it.l.room.code(c)
	case itemNewest:
		it.codeNewest(c)
	case itemForfeits:
		it.codeForfeits(c)
	case itemGrowth:
		it.l.growth.code(c)
	case itemIntake:
		it.codeIntake(c)
	case itemStalls:
		it.codeStalls(c)
	case itemPlaces:
		codec.List(c, &it.l.places, (*linePlace).code)
	case itemTurns:
		it.l.lines.code(c)
	case itemPeeks:
		it.l.peeks.code(c)
	case itemGaps:
		codec.List(c, &it.l.gaps, (*gap).code)
	case itemBars:
		it.codeBars(c)
	case itemBarredPin:
		it.codeBarredPin(c)
	case itemWarned:
		it.codeWarned(c)
	case itemRecord, itemEntry:
		it.codeRecord(c)
	case itemFollows:
		it.codeFollows(c)
	case itemRemoved:
		it.codeRemoved(c)
	case itemIDs:
		it.codeIDs(c)
	case itemTimes:
		it.l.codeTimes(c)
	case itemDates:
		it.codeDates(c)
	case itemIssued:
		it.codeIssued(c)
	case itemTraces:
		it.codeTraceRow(c)
	default:
		c.Require(it.tag == itemEnd || it.tag == itemTrial && wire.TrialCheckpoint.In(it.l.rules), "unknown item")
	}
}

func (it *item) head(c *codec.Coder) {
	l := it.l
	id := l.file.ID
	c.Fixed(id[:])
	shard := l.shard
	codec.U16(c, &shard)
	c.Require(id == l.file.ID && shard == l.shard, "snapshot of another cluster or shard")
	codec.U16(c, &l.rules)
	c.Require(l.rules >= wire.FirstRules && l.rules <= wire.Rules, "snapshot under rules that need a newer release of this program")
	codec.U64(c, &l.time)
	codec.U64(c, &l.age)
	codec.U64(c, &l.floor)
	codec.U64(c, &l.tickets)
	codec.U64(c, &l.uptime.total)
	codec.U64(c, &l.uptime.last)
	codec.U64(c, &l.chains)
	l.codeRetention(c)
	l.window.code(c)
	codec.List(c, &l.chain, (*wire.Position).Code)
	c.Require(len(l.chain) > 0, "no tip")
	if c.Reading() && c.Err() == nil {
		file := l.File()
		c.Require(file != nil, "snapshot that needs a later cluster file")
		l.file = cmp.Or(file, l.file)
	}
	it.codeCites(c, &l.carried)
	revoked := slices.SortedFunc(maps.Keys(l.revoked), compareKeys)
	codec.List(c, &revoked, func(key *sig.PublicKey, c *codec.Coder) {
		c.Fixed(key[:])
		l.revoked[*key] = true
	})
	if l.has(wire.Allowances) {
		l.clock.code(c)
		l.allowance.code(c)
		l.codeTraces(c)
		codec.U64(c, &l.room.tickets)
	} else if c.Reading() {
		l.clock = clockAt(l.time)
	}
}

func compareKeys(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }

func (it *item) codeSession(c *codec.Coder) {
	if c.Reading() {
		it.session = &session{unproved: true}
	}
	s := it.session
	s.stamp.Code(c)
	c.Fixed(s.hash[:])
	c.Fixed(s.key[:])
	s.start.Code(c)
	c.Bool(&s.evicted)
	c.Bool(&s.dropped)
	codec.U64(c, &s.heard)
	codec.U64(c, &s.lastOp)
	codec.U64(c, &s.active)
	backlog := int64(s.backlog)
	codec.U64(c, &backlog)
	if c.Reading() {
		c.Require(it.l.sessions[s.stamp.Session] == nil, "session repeated")
		s.backlog, s.rights = int(backlog), s.start.Rights.Within(it.l.newest[s.key])
		it.l.addSession(s)
		it.l.roster.add(s)
	}
	if it.unsettled.code(c); c.Reading() {
		s.quota.unsettled = it.unsettled
	}
	it.codeCites(c, &s.cites)
	codec.U64(c, &s.citedAt)
	requests := s.requests.Sorted()
	codec.List(c, &requests, func(req **request, c *codec.Coder) {
		if c.Reading() {
			*req = &request{session: s}
		}
		it.codeRequest(c, *req)
		if c.Reading() {
			c.Require(s.requests.Get((*req).op) == nil, "request repeated")
			s.requests.firm.Put((*req).op, *req)
			if s.countTickets((*req).weight(), 1); (*req).isBare() {
				s.opens++
			}
		}
	})
}

// codeOpener proves a session's key to whoever loads a snapshot, which nobody need have signed.
func (it *item) codeOpener(c *codec.Coder) {
	s := it.session
	if c.Require(s != nil, "opener without a session"); s == nil {
		return
	}
	if c.Fixed(s.opener[:]); c.Reading() {
		opener := wire.Opener{Short: s.start.Short, Key: s.key, Frame: s.opener}
		c.Require(opener.Session() == s.stamp.Session, "a session with another's key")
		s.unproved = false
	}
}

func (it *item) codePart(c *codec.Coder) {
	s := it.session
	if c.Bytes(&it.part); !c.Reading() {
		return
	}
	if c.Require(s != nil && (it.tag == itemPart || len(s.unacked) > 0), "part out of place"); c.Err() != nil {
		return
	}
	if it.tag == itemPart {
		s.unacked = append(s.unacked, wire.Rope{})
	}
	last := &s.unacked[len(s.unacked)-1]
	*last = wire.RopeOf(append(last.Bytes(), it.part...))
}

func (it *item) codeRequest(c *codec.Coder, req *request) {
	codec.U64(c, &req.op)
	it.codeCrossing(c, req)
	codec.List(c, &req.claims, func(cl *claim, c *codec.Coder) {
		codec.U8(c, &cl.Mode)
		c.Require(cl.Mode.Valid(), "unknown mode")
		codec.U64(c, &cl.Ticket)
		codec.U32(c, &cl.Weight)
		if c.Reading() {
			cl.Owner.request, cl.Position = req, uint16(len(req.claims)-1)
			cl.Owner.slot = it.readName(c)
		} else {
			name := it.l.table.name(it.l.record(cl))
			c.Bytes(&name)
		}
	})
	it.codeJob(c, req)
}

func (it *item) readName(c *codec.Coder) slot {
	var name []byte
	c.Bytes(&name)
	if c.Require(len(name) >= 1 && len(name) <= wire.MaxName, "bad name"); c.Err() != nil {
		return 0
	}
	return it.l.table.ensure(name, it.l.hash(name))
}

// codeRecord codes an itemRecord or an itemEntry. The second is of a record whose value the
// disk has. The hash of its content is then the same too, so zeros stand for that, which compress.
func (it *item) codeRecord(c *codec.Coder) {
	onlyEntry := it.tag == itemEntry
	if c.Reading() {
		it.readRecord(c, extend(&it.arrivals.list), onlyEntry)
		return
	}
	t, r := &it.l.table, it.record
	name, value := t.name(r), t.value(r)
	c.Bytes(&name)
	if c.Fixed(r.last[:]); onlyEntry || it.impliesContent(value) {
		written := c.Rest()
		clear((*wire.Packed)(written[len(written)-len(r.last):]).Content()[:])
	}
	if codec.U64(c, &r.touched); !onlyEntry {
		c.Bytes(&value)
	}
}

// readRecord copies nothing, since another thread may make the record.
func (it *item) readRecord(c *codec.Coder, in *arrival, onlyEntry bool) {
	c.Bytes(&in.name)
	in.last, in.value, in.onlyEntry = wire.ReadPacked(c), nil, onlyEntry
	if codec.U64(c, &in.touched); !onlyEntry {
		c.Bytes(&in.value)
	}
	in.implied = it.impliesContent(in.value)
	c.Require(len(in.name) >= 1 && len(in.name) <= wire.MaxName, "bad name")
	c.Require(len(in.value) <= wire.MaxValue, "value too large")
	c.Require(!onlyEntry || it.follows.index != 0, "an entry outside a supplement")
}

// impliesContent reports whether a record comes without its content's hash, which is a sixth of a supplement of short values.
func (it *item) impliesContent(value []byte) bool {
	return it.follows.index != 0 && len(value) > 0 && len(value) < wire.LongValue
}
