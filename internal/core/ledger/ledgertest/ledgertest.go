// Package ledgertest builds honest, fully signed logs for tests, without a
// coordinator or a witness.
package ledgertest

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Log is one shard of a cluster in epoch 1, led by its first coordinator.
type Log struct {
	*cluster.Fixture
	Shard  uint16
	Ledger *ledger.Ledger
	// Epoch is that of the next batch.
	Epoch wire.Epoch
	// Rules are those of the next batch. Zero is wire.Rules.
	Rules uint16
	// Now dates frames and certificates, in Unix nanoseconds.
	Now int64
	// Batches is the log so far: Batches[i] has index i+1.
	Batches []*Batch
	tb      testing.TB
}

// Batch is a batch with its result.
type Batch struct {
	Header wire.Header
	Body   wire.Body
	Result *ledger.Result
	log    *Log
}

// New opens the epoch and starts log time, so that sessions can begin.
func New(tb testing.TB, x *cluster.Fixture) *Log { return NewShard(tb, x, 0) }

// NewShard is New for any shard.
func NewShard(tb testing.TB, x *cluster.Fixture, shard uint16) *Log {
	return NewUnder(tb, x, shard, wire.Rules)
}

// NewUnder is NewShard for a log that begins under any rules.
func NewUnder(tb testing.TB, x *cluster.Fixture, shard, rules uint16) *Log {
	l := &Log{Fixture: x, Shard: shard, Rules: rules, Ledger: ledger.New(x.File, shard), Now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(), tb: tb}
	l.Ledger.General = 0x0840_2103_0010_8a01 // so that every test mixes both kinds of step
	l.NewView(1, nil)
	l.Stamp()
	return l
}

// ViewChange is the nth witness's view change for the Epoch, after any edit.
func (l *Log) ViewChange(n int, edit func(*wire.ViewChange)) wire.ViewChange {
	s := wire.ViewChange{
		Shard: l.Shard, Epoch: l.Epoch, Witness: uint8(n), Leader: wire.Leader{Key: l.File.Coordinators[0].Key, Boot: 1},
		Good: true, Roll: make([]wire.Run, len(l.File.Shards[0].Witnesses)),
	}
	if edit != nil {
		edit(&s)
	}
	s.Signature = l.witnessKey(n).Sign(s.Digest(l.File.ID))
	return s
}

// Try is Append for a body that the ledger may refuse.
func (l *Log) Try(body wire.Body) (*Batch, error) {
	tip := l.Ledger.Tip()
	b := &Batch{Body: body, log: l}
	rules := cmp.Or(l.Rules, wire.Rules)
	result, err := l.Ledger.ExtendUnder(rules, &b.Body, func(r *ledger.Result) (wire.Position, error) {
		b.Body.Grants = slices.Clone(r.Grants)
		b.Header = wire.Header{
			FileVersion: l.File.Version, Rules: rules, Shard: l.Shard, Epoch: l.Epoch, Index: tip.Index + 1, Leader: l.File.Coordinators[0].Key,
			Prev: tip.Hash, Body: b.Body.Hash(), Root: r.Tree.Root(),
		}
		b.Header.Signature = l.Server(l.File.Coordinators[0]).Key.Sign(b.Header.Digest(l.File.ID))
		return b.Position(), nil
	})
	if err != nil {
		return nil, err
	}
	b.Result, l.Batches = result, append(l.Batches, b)
	return b, nil
}

// Append makes body the next batch.
func (l *Log) Append(body wire.Body) *Batch {
	l.tb.Helper()
	b, err := l.Try(body)
	if err != nil {
		l.tb.Fatalf("batch %d: %v", len(l.Batches)+1, err)
	}
	return b
}

// Stamp appends a batch of frames, which also settles the tip at Now.
func (l *Log) Stamp(frames ...wire.Frame) *Batch {
	l.tb.Helper()
	slices.SortFunc(frames, wire.CompareFrames)
	return l.Append(wire.Body{Settles: l.Settle(l.Ledger.Tip()), Frames: frames})
}

// Age lets d pass in steps that are short enough to count towards the retention.
func (l *Log) Age(d time.Duration) {
	for ; d > 0; d -= time.Second {
		l.Wait(min(d, time.Second))
	}
}

// Wait moves log time on, in one step.
func (l *Log) Wait(d time.Duration) {
	l.Now += int64(d)
	l.Stamp()
}

// Undo takes back the last batch.
func (l *Log) Undo() {
	l.Ledger.Undo()
	l.Batches = l.Batches[:len(l.Batches)-1]
}

// Settle certifies a batch at Now.
func (l *Log) Settle(p wire.Position) *wire.Settlement {
	c := wire.Certificate{Epoch: l.Epoch}
	for n := range l.File.Shards[0].Quorum() {
		c.Add(l.Countersign(n, l.Epoch, p.Hash))
	}
	return &wire.Settlement{Position: p, Certificate: c}
}

// Countersign is the nth witness's countersignature of a header's digest.
func (l *Log) Countersign(n int, epoch wire.Epoch, header sig.Hash) wire.Countersignature {
	s := wire.Countersignature{Witness: uint8(n), Seen: l.Now}
	s.Signature = l.witnessKey(n).Sign(s.Digest(l.File.ID, epoch, header))
	return s
}

// Notice is the nth witness's silence notice.
func (l *Log) Notice(n int, silent ...wire.Silent) wire.Notice {
	notice := wire.Notice{Shard: l.Shard, Witness: uint8(n), Silent: silent}
	notice.Signature = l.witnessKey(n).Sign(notice.Digest(l.File.SetID()))
	return notice
}

// RoomNotices are those of a quorum of witnesses that have the tip.
func (l *Log) RoomNotices(full bool) (notices []wire.RoomNotice) {
	for n := range l.File.Shards[0].Quorum() {
		notice := wire.RoomNotice{Shard: l.Shard, Witness: uint8(n), Full: full, Batch: l.Ledger.Tip().Index}
		notice.Signature = l.witnessKey(n).Sign(notice.Digest(l.File.SetID()))
		notices = append(notices, notice)
	}
	return notices
}

// Position names the batch.
func (b *Batch) Position() wire.Position { return b.Header.Position(b.log.File.ID) }

// Carried returns the batch's parcels, each with a certificate.
func (b *Batch) Carried() (all []*wire.Carried) {
	for i := range b.Result.Parcels {
		all = append(all, b.Result.Carry(i, []wire.Header{b.Header}, b.log.Settle(b.Position()).Certificate))
	}
	return all
}

func (b *Batch) part(id wire.ShortID) int {
	return slices.IndexFunc(b.Result.Parts, func(p ledger.Part) bool { return p.Session.Short() == id })
}

// Deliver is the certified, signed delivery of a session's unacknowledged parts after seq.
func (b *Batch) Deliver(id wire.ShortID, after uint64) *wire.Delivery {
	d := b.Result.Deliver(b.part(id), after, &b.Header, b.log.Settle(b.Position()).Certificate)
	wire.SignDeliveries(b.log.File.ID, b.log.Coordinator(0).Key, []*wire.Delivery{d})
	return d
}

// Part checks and returns what the batch has for a session, which may be nothing.
func (b *Batch) Part(id wire.ShortID) *wire.Part {
	b.log.tb.Helper()
	i := b.part(id)
	if i < 0 {
		return &wire.Part{}
	}
	parts, err := verify.Delivery(b.Result.Deliver(i, b.Result.Parts[i].Seq-1, &b.Header, wire.Certificate{}))
	if err != nil {
		b.log.tb.Fatalf("batch %d, session %v: %v", b.Header.Index, id, err)
	}
	return parts[0]
}

// For returns the same log, reporting to tb, as a fuzz target must.
func (l *Log) For(tb testing.TB) *Log {
	c := *l
	c.tb = tb
	return &c
}

// Allow appends a batch with the nth witness's allowance.
func (l *Log) Allow(n int, bytes uint64) *Batch {
	l.tb.Helper()
	notice := wire.RoomNotice{Shard: l.Shard, Witness: uint8(n), Allowance: bytes, Batch: l.Ledger.Tip().Index}
	notice.Signature = l.witnessKey(n).Sign(notice.Digest(l.File.SetID()))
	return l.Append(wire.Body{Room: []wire.RoomNotice{notice}})
}
