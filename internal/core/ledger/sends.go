package ledger

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gives records their send times, by which a write's receipt shows what got ahead of it.

const (
	// A record keeps no send time further than this beyond the log's, or a wrong clock would mark it for good.
	maxSendLead = int64(time.Minute)
	// The last peeks of at least so many names are told apart.
	peekedNames = 2048
)

// capSent bounds a frame's send time. A leader can keep log time stale, and so would hide true times behind that bound.
// So where it matters, the bound follows the batch's date, and the witnesses check that it lies well ahead of their clocks.
func (l *Ledger) capSent(sent int64) int64 {
	if sent <= l.time+maxSendLead || !l.has(wire.DatedSends) {
		return min(sent, l.time+maxSendLead)
	}
	logged := max(l.time, l.clock.today())
	now := max(logged, l.work.date)
	if sent > now+maxSendLead {
		sent = now + maxSendLead
		l.work.dating.add(Dating{Serves: now + maxSendLead/2})
	}
	if sent > logged+maxSendLead {
		l.work.dating.add(Dating{Ends: sent - maxSendLead})
	}
	return sent
}

// peeks has the latest send times of peeks, which leave no entry on their records. A name may be given a time that is too late, but never too early.
type peeks struct {
	recent, older map[uint32]int64 // by peekKey. When recent is full, it takes the place of older
	forgotten     int64            // the latest in all earlier maps, which stands for every name
	latest        int64            // of all
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// peekKey is the same on every node, unlike Ledger.hash.
func peekKey(name []byte) uint32 { return crc32.Checksum(name, castagnoli) }

func (l *Ledger) notePeek(name []byte) {
	p, key, sent := &l.peeks, peekKey(name), l.frame.sent
	if !l.has(wire.PeeksInReceipts) || sent <= p.recent[key] {
		return
	}
	was := *p
	before, known := p.recent[key]
	if p.recent == nil || !known && len(p.recent) >= peekedNames {
		for _, at := range p.older {
			p.forgotten = max(p.forgotten, at)
		}
		p.recent, p.older = map[uint32]int64{}, p.recent
	}
	p.recent[key], p.latest = sent, max(p.latest, sent)
	l.onUndo(func() {
		if *p = was; known {
			p.recent[key] = before
		} else {
			delete(p.recent, key)
		}
	})
}

// sentOn is the send time with which the running frame draws a ticket, on a record whose chain has begun.
func (l *Ledger) sentOn(r *record, mode lock.Mode) int64 {
	if l.peeks.latest == 0 || mode != lock.Exclusive {
		return l.frame.sent
	}
	return l.sentBehindPeeks(r)
}

// sentBehindPeeks enters a write with the time of a later peek. For an earlier one that the record does not yet cover, it adds wire.BehindPeek.
func (l *Ledger) sentBehindPeeks(r *record) int64 {
	p, sent := &l.peeks, l.frame.sent
	covered := max(r.last.LatestSend(), sent-maxSendLead)
	if p.latest <= covered {
		return sent
	}
	key := peekKey(l.table.name(r))
	if peeked := max(p.recent[key], p.older[key], p.forgotten); peeked > covered {
		return max(peeked, sent+wire.BehindPeek)
	}
	return sent
}

func (p *peeks) code(c *codec.Coder) {
	codec.U64(c, &p.forgotten)
	codec.U64(c, &p.latest)
	for _, sends := range []*map[uint32]int64{&p.recent, &p.older} {
		keys := slices.Sorted(maps.Keys(*sends))
		if c.Reading() {
			*sends = map[uint32]int64{}
		}
		codec.List(c, &keys, func(key *uint32, c *codec.Coder) {
			sent := (*sends)[*key]
			codec.U32(c, key)
			if codec.U64(c, &sent); c.Reading() {
				(*sends)[*key] = sent
			}
		})
	}
}
