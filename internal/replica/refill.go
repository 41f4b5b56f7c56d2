package replica

import (
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/ledger"
	"github.com/lockledger/lockledger/internal/wire"
)

// A refill gives up on its source after this many unanswered requests in a row.
const refillMisses = 8

// refill is the state of copying a witness's checkpoint, or a loan of its state.
type refill struct {
	source     core.Peer
	want       wire.FetchChunk
	out        int // requests, for the chunks from want on
	deadline   time.Duration
	misses     int
	arrived    []*wire.Chunk // wait for the chunks before them to load
	loader     *ledger.Loader
	writer     core.CheckpointWriter // none for a loan, which must not wait for a disk
	loaded     *ledger.Ledger
	busy       bool
	last       bool // the last chunk has arrived
	installing bool
	lender     *core.Peer // if set, this refill gives way to its loan
}

func (f *refill) lent() bool { return f.want.Checkpoint == wire.Loan }

// Refilling reports whether a peer's checkpoint or loan is on its way in.
func (r *Replica) Refilling() bool { return r.refill != nil }

// Installing reports whether the ledger is about to be replaced, and must not change.
func (r *Replica) Installing() bool { return r.refill != nil && r.refill.installing }

// Borrow copies a witness's state from its memory, in place of any other refill. The copy
// is not saved, so this is only for an owner that keeps no log.
func (r *Replica) Borrow(lender core.Peer) {
	if r.refill != nil {
		r.refill.lender = &lender
		return
	}
	r.beginRefill(lender, wire.Loan)
}

// Lender returns the witness that it borrows from, if it does.
func (r *Replica) Lender() (core.Peer, bool) {
	switch f := r.refill; {
	case f == nil:
		return core.Peer{}, false
	case f.lender != nil:
		return *f.lender, true
	default:
		return f.source, f.lent()
	}
}

func (r *Replica) beginRefill(source core.Peer, index uint64) {
	if index == wire.Loan {
		r.env.Log().Info("borrowing the state", "witness", source.N)
	} else {
		r.env.Log().Info("refilling from a checkpoint", "witness", source.N, "batch", index)
	}
	r.fetch = fetch{}
	r.refill = &refill{source: source, want: wire.FetchChunk{Checkpoint: index}, loader: ledger.NewLoader(r.File, r.Shard)}
}

func (r *Replica) refilled(from core.Peer, m *wire.Chunk) {
	f := r.refill
	if f == nil || from != f.source || m.FetchChunk != f.want || f.out == 0 || f.last {
		return
	}
	if len(m.Bytes) == 0 {
		f.misses = refillMisses
		return
	}
	f.arrived, f.want.Offset, f.last = append(f.arrived, m), m.Next, m.Next == 0
	f.out, f.deadline, f.misses = f.out-1, r.env.Now()+fetchTimeout, 0
}

func (r *Replica) stepRefill() {
	f := r.refill
	switch {
	case f.busy || r.saving != nil:
	case f.writer == nil && !f.lent():
		index := f.want.Checkpoint
		var writer core.CheckpointWriter
		r.onDisk(&f.busy, func() (err error) {
			writer, err = r.Store.NewCheckpoint(index)
			return err
		}, func() { f.writer = writer })
	case f.misses >= refillMisses || f.lender != nil || f.want.Checkpoint <= r.Ledger.Fixed():
		r.abortRefill()
	case f.loaded != nil && (r.Ledger.Has(f.loaded.Tip()) || f.loaded.Tip().Index <= r.Ledger.Fixed()):
		// It would replace the batches after it, which a witness may have countersigned.
		r.shared = f.loaded.Tip().Index
		r.abortRefill()
	case len(f.arrived) > 0:
		r.loadChunks()
	case f.last && r.owner.MayInstall(f.loaded.Tip()):
		f.installing = true
		r.endRefill(core.CheckpointWriter.Install, func() {
			r.Ledger, r.logged = f.loaded, 0
			r.owner.Installed()
		})
	}
	r.askChunks(f)
}

func (r *Replica) askChunks(f *refill) {
	now, window := r.env.Now(), 1
	if f.lent() && f.want.Offset != 0 {
		window = loanWindow
	}
	if f.out > 0 && !f.last && now >= f.deadline {
		f.out, f.misses = 0, f.misses+1
	}
	for ; !f.last && f.misses < refillMisses && f.out+len(f.arrived) < window; f.out++ {
		if f.out == 0 {
			f.deadline = now + fetchTimeout*time.Duration(1+f.misses/2)
		}
		r.env.Send(f.source, &wire.FetchChunk{Checkpoint: f.want.Checkpoint, Offset: f.want.Offset + int64(f.out)})
	}
}

func (r *Replica) abortRefill() {
	f := r.refill
	r.endRefill(func(w core.CheckpointWriter) error { w.Abort(); return nil }, func() {
		if f.lender != nil {
			r.Borrow(*f.lender)
		}
	})
}

func (r *Replica) endRefill(finish func(core.CheckpointWriter) error, done func()) {
	f := r.refill
	writer := f.writer
	r.onDisk(&f.busy, func() error {
		if writer == nil {
			return nil
		}
		return finish(writer)
	}, func() {
		r.refill = nil
		done()
	})
}

func (r *Replica) loadChunks() {
	f, chunks := r.refill, r.refill.arrived
	f.arrived = nil
	r.onDisk(&f.busy, func() (err error) {
		for _, chunk := range chunks {
			if err = f.loader.Add(chunk.Bytes); err == nil && chunk.Next == 0 {
				f.loaded, err = f.loader.Ledger()
			}
			if err == nil && f.writer != nil {
				err = f.writer.Write(chunk.Bytes)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}, nil)
}
