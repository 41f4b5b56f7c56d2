package witness

import (
	"cmp"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/diary"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tells package diary what the witness sees of the provider's service, and signs the diary's statements.

type diarist struct {
	*diary.Diary
	// These have yet to be noted.
	missed    uint16 // the peers that have ended a silence
	convicted []*evidence.Verdict
	// The foremost peer had stored this batch at chasedAt.
	chased   wire.Position
	chasedAt time.Duration
}

// noteServed follows each countersignature. An empty batch serves nobody while the leader leaves a client's frame waiting.
func (w *Witness) noteServed(b *pending) {
	w.diary.Countersigned(b.result != nil && len(b.result.Frames) > 0 || !w.rule.Neglected())
}

// noteHeard comes before a peer's status is taken. It finds the silences that were too short for the peer to count as down.
func (w *Witness) noteHeard(n int) {
	if w.now-w.peers[n].heard > diary.Slow {
		w.diary.missed |= 1 << n
	}
}

// noteService runs at the pace of gossip.
func (w *Witness) noteService() {
	d := &w.diary
	w.noteConvictions()
	m, foremost := diary.Moment{Heard: 1 << w.me, Leader: service.NoLeader}, w.disk.tip
	awaits := w.allAwaitAnEpoch()
	for n := range w.peers {
		if p := &w.peers[n]; w.up(p) && (p.Standing == wire.Good || awaits) && d.missed&(1<<n) == 0 {
			if m.Heard |= 1 << n; p.Tip.Rank(foremost) > 0 {
				foremost = p.Tip
			}
		}
	}
	if n := w.File.Coordinator(w.epoch.leader.Key); n >= 0 {
		m.Leader = uint8(n)
	}
	inQuorum := (w.good() || awaits) && bits.OnesCount16(m.Heard) >= w.shard.Quorum()
	early, late, known := w.timeOfDay()
	if inQuorum && known && time.Duration(late-early) <= service.SeenTogether*time.Second { // or else it waits for another clock
		d.Agree(m.Heard, w.shard.Quorum(), time.Unix(0, late))
	}
	m.Fit = w.keepsUpWith(foremost) && inQuorum && !w.slow() && w.wantsService()
	m.Common = early
	d.Note(m)
	d.missed = 0
}

// noteConvictions leaves out those of other shards. This one's witnesses may all hear of them late, and would sign a second date.
func (w *Witness) noteConvictions() {
	d := &w.diary
	note := d.Convict
	if wire.AgreedConvictionDates.In(w.File.MaxRules()) {
		note = d.Sight
	}
	for _, v := range d.convicted {
		if v.Shard == w.Shard {
			note(v.Accusation, cmp.Or(v.Seen, time.Unix(0, w.env.Wall())))
		}
	}
	d.convicted = nil
}

// allAwaitAnEpoch reports whether most witnesses have rebooted, and lack only a coordinator to regain their standing.
func (w *Witness) allAwaitAnEpoch() bool {
	good := w.count(func(p *peer) bool { return w.up(p) && p.Standing == wire.Good })
	if w.good() {
		good++
	}
	return good < w.shard.Quorum() && w.standing.listed && w.couldOpen()
}

// keepsUpWith reports whether the witness has saved all that its peers had a moment ago.
func (w *Witness) keepsUpWith(foremost wire.Position) bool {
	d := &w.diary
	if d.chased.Rank(w.disk.tip) <= 0 || d.chased.Rank(foremost) > 0 { // or the peer that had it has gone
		d.chased, d.chasedAt = foremost, w.now
	}
	return w.now-d.chasedAt < upFor
}

// slow reports whether the shard may be waiting for this witness's disk or checks.
func (w *Witness) slow() bool {
	return w.disk.writing != nil && w.now-w.disk.writing.began > diary.Slow || w.nextWaited() > diary.Slow
}

// wantsService is false while the owner's own orders keep the provider from serving.
func (w *Witness) wantsService() bool {
	return w.Ledger.State() == cluster.Thawed && !w.hasOwnStop() &&
		slices.ContainsFunc(w.File.Coordinators, func(c cluster.Node) bool { return !w.Ledger.Revoked(c.Key) })
}

// Statements returns a function that signs the diary's statements, from the one that was begun then.
// It must be called in the core's turn, and the function at any time.
func (w *Witness) Statements(begun int64) func() []service.Statement {
	statements, key, id := w.diary.Since(begun), w.Member.Key, w.File.ID
	return func() []service.Statement {
		for i := range statements {
			statements[i].Signature = key.Sign(statements[i].Digest(id))
		}
		return statements
	}
}

func (w *Witness) answerService(to core.Peer, q *wire.Query) {
	begun, _ := strconv.ParseInt(string(q.Argument), 10, 64) // anything else asks for all
	sign := w.Statements(begun)
	w.server.Reply(to, q, func() (wire.Message, error) {
		encoded := [][]byte{}
		for _, s := range sign() {
			encoded = append(encoded, codec.Append(nil, &s))
		}
		return listing.Response(encoded), nil
	})
}
