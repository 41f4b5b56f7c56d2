package ledger

import (
	"maps"
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// sessionWalk is a snapshot's way through the sessions, which like records are saved before they change.
type sessionWalk struct {
	lists [][]*session // yet to be saved, unless they have been
	// unsettled has what quotas were, since each of their sessions repeats that.
	unsettled map[*quota]unsettled
	saved     []savedSession // yet to be written
	queued    int            // bytes of their items
}

// savedSession keeps its commits and parts as they are, since they never change and may be very long.
type savedSession struct {
	item    []byte
	commits []savedCommit
	warned  []uint64
	parts   []wire.Rope
	offset  int // how much of the first part has been written
}

type savedCommit struct {
	op uint64
	remembered
}

func (w *sessionWalk) left() bool { return len(w.lists)+len(w.saved) > 0 }

// preserve must come before any change to a session or its quota.
func (l *Ledger) preserve(s *session) {
	if l.snapshot == nil || l.snapshot.share.N != 0 {
		return
	}
	w := &l.snapshot.sessions
	if _, known := w.unsettled[s.quota]; !known {
		w.unsettled[s.quota] = s.quota.unsettled
	}
	if s.saved == l.saves {
		return
	}
	it := item{l: l, tag: itemSession, session: s, unsettled: w.unsettled[s.quota]}
	// An undo may write over the end of the list of parts.
	saved := savedSession{item: codec.Append(make([]byte, 0, 512), &it), parts: slices.Clone(s.unacked)}
	if it.tag = itemOpener; s.opener != (sig.Hash{}) {
		saved.item = codec.Append(saved.item, &it)
	}
	if it.tag = itemCosigned; s.cosigned {
		saved.item = codec.Append(saved.item, &it)
	}
	if it.tag = itemVia; s.via != nil {
		saved.item = codec.Append(saved.item, &it)
	}
	if it.tag = itemCarriage; s.asked != 0 || len(s.openLatches()) > 0 {
		saved.item = codec.Append(saved.item, &it)
	}
	if it.tag = itemGuest; s.guest {
		saved.item = codec.Append(saved.item, &it)
	}
	if it.tag = itemForfeits; len(s.forfeits) > 0 {
		saved.item = codec.Append(saved.item, &it)
	}
	if it.tag = itemStalls; len(l.stalls[s].order) > 0 {
		saved.item = codec.Append(saved.item, &it)
	}
	saved.item = it.appendWho(it.appendIssued(saved.item))
	saved.item = it.appendFrozenPins(it.appendBars(saved.item))
	for _, op := range slices.Sorted(maps.Keys(s.remembered)) {
		saved.commits = append(saved.commits, savedCommit{op, s.remembered[op]})
	}
	if l.room.changed != 0 {
		for _, req := range s.requests.Sorted() {
			if req.warned() {
				saved.warned = append(saved.warned, req.op)
			}
		}
	}
	s.saved, w.saved, w.queued = l.saves, append(w.saved, saved), w.queued+len(saved.item)
}

// writeSessions takes one step, which adds no more than one item. So every chunk fits a message.
func (s *Snapshot) writeSessions() {
	w, k := &s.sessions, &s.chunks
	if len(w.saved) == 0 {
		if next := w.lists[0][0]; s.l.knows(next) {
			s.l.preserve(next)
		}
		if w.lists[0] = w.lists[0][1:]; len(w.lists[0]) == 0 {
			w.lists = w.lists[1:]
		}
		return
	}
	switch next := &w.saved[0]; {
	case next.item != nil:
		k.grow(append(k.open, next.item...))
		w.queued, next.item = w.queued-len(next.item), nil
	case len(next.commits) > 0:
		k.item.op, k.item.commit = next.commits[0].op, next.commits[0].remembered
		k.add(itemRemembered)
		k.item.commit, next.commits[0], next.commits = remembered{}, savedCommit{}, next.commits[1:]
	case len(next.warned) > 0:
		k.item.op, next.warned = next.warned[0], next.warned[1:]
		k.add(itemWarned)
	case len(next.parts) > 0:
		tag := uint8(itemPart)
		if next.offset > 0 {
			tag = itemMore
		}
		k.item.part = next.parts[0].AppendRange(k.item.part[:0], next.offset, chunkSize)
		k.add(tag)
		if next.offset += chunkSize; next.offset >= next.parts[0].Size() {
			next.parts, next.offset = next.parts[1:], 0
		}
	default:
		*next, w.saved = savedSession{}, w.saved[1:]
	}
}
