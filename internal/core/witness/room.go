package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/hold"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// LiftBelow is the share of its limit under which a witness of a full shard has room
// again. Without a gap, each delete would let one write in and cost two changes.
const LiftBelow = 0.9

// room times the notices that this witness gives the leader.
type room struct {
	fill  core.Fill
	asked roomRequest   // zero while the log says what the witness would
	after uint64        // its tip when it first asked
	since time.Duration // by leases.Silence
}

type roomRequest struct {
	epoch     wire.Epoch
	full      bool
	allowance uint64
}

// lastRoom is a peer's newest word on its room. One witness's shortage fills the shard, so an overtaken status must not bring it back.
type lastRoom struct {
	wire.Room
	sent  int64
	heard time.Duration
}

// update takes an older status only if no newer one has come for a while, since the peer's clock has then been set back.
func (l *lastRoom) update(s *wire.Status, now time.Duration) wire.Room {
	if s.Wall >= l.sent || now-l.heard >= upFor {
		*l = lastRoom{s.Room, s.Wall, now}
	}
	return l.Room
}

// judgeRoom gives notice if the log is wrong about the shard's room, and returns what to tell the peers.
//
// A shard should be full when the witnesses that have room, of those that are up, are too few to carry it.
// Counting those that are short would not do: with f down, the loss of one more stops the shard.
// It should also be full when any is short of memory, since that one would be killed, and again at each start.
func (w *Witness) judgeRoom() (own wire.Room) {
	r, full, quorum := &w.room, w.Ledger.Full(), w.shard.Quorum()
	if w.Gauge != nil {
		r.fill = w.Gauge(w.Ledger.Footprint())
		short := func(f core.Fill) bool { return f.Share() >= 1 || full && f.Share() >= LiftBelow }
		own.Short, own.OfMemory = short(r.fill), r.fill.ByMemory > 0 && short(core.Fill{Data: r.fill.Data, Limit: r.fill.ByMemory})
	}
	up, roomy := 1+w.count(w.up), w.count(func(p *peer) bool { return w.up(p) && p.Standing == wire.Good && !p.Room.Short })
	short := own.Short || w.count(func(p *peer) bool { return w.up(p) && p.Room.Short }) > 0
	if !own.Short {
		roomy++
	}
	want := short && roomy < quorum || own.OfMemory || w.count(func(p *peer) bool { return w.up(p) && p.Room.OfMemory }) > 0
	notice := &wire.RoomNotice{Shard: w.Shard, Witness: uint8(w.me), Full: want, Batch: w.Ledger.Tip().Index}
	// This goes first, since it needs no other witness's notice. A leader under rules 1 could not read it.
	if allowance := min(uint64(r.fill.Allowance), wire.MaxAllowance); allowance != 0 && wire.Allowances.In(w.Ledger.Rules()) && allowance != w.Ledger.Allowance(w.me) {
		notice.Full, notice.Allowance = false, allowance
	}
	if want == full && notice.Allowance == 0 || up < quorum || !w.good() || !w.epoch.opened {
		r.asked = roomRequest{}
		return own
	}
	notice.Signature = w.Member.Key.Sign(notice.Digest(w.File.SetID()))
	w.toLeader(notice)

	// The leader owes the change only once it has f+1 notices, so a witness that has waited in vain asks its peers.
	// A later batch's certificate shows that the leader hears. From then on each batch counts, or it could gain by logging few.
	clock := w.leases.Silence()
	if asked := (roomRequest{w.promise(), notice.Full, notice.Allowance}); r.asked != asked {
		r.asked, r.after = asked, notice.Batch
	}
	if w.Ledger.Settled().Index <= r.after {
		r.since = clock
	}
	own.Unheeded = clock-r.since >= hold.Patience
	if own.Unheeded && 1+w.count(func(p *peer) bool { return w.up(p) && p.Promise == w.promise() && p.Room.Unheeded }) >= quorum {
		w.rule.Ignored(evidence.WithheldRoom, evidence.Particulars{Delay: clock - r.since})
	}
	return own
}

// batchRoom is the bytes of batches that may wait for their replay. As many may wait for the check of their signatures.
func (w *Witness) batchRoom() int { return int(w.Budget.Batches / 2) }
