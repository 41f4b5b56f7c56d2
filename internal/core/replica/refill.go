package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// refill is the state of copying a witness's checkpoint, or a live snapshot from one or more.
type refill struct {
	checkpoint uint64
	newer      *stream // of a checkpoint to copy instead
	streams    []*stream
	at         *wire.Position // of a live snapshot's first chunk
	flowed     time.Duration  // when the first chunk came
	taken      int64          // bytes of a checkpoint that have been saved
	unpacked   []byte         // the last chunk of a checkpoint, whose memory serves the next
	loader     *ledger.Loader
	writer     core.CheckpointWriter // none for a live snapshot, which must not wait for a disk
	tip        *wire.Position        // of the state, once all of it has come
	loaded     *ledger.Ledger
	// A node has memory for one ledger. One that must keep its own until the copy
	// is whole has the loader read only the first chunk, and loads from the disk afterwards.
	spools     bool
	begun      bool // the loader has had a chunk
	busy       bool
	installing bool
	forgotten  bool // its sources may have other numbers now
	replaced   bool // by a live snapshot
}

func (f *refill) live() bool { return f.checkpoint == wire.LiveSnapshot }

// Refilling reports whether a peer's checkpoint or live snapshot is on its way in.
func (r *Replica) Refilling() bool { return r.refill != nil }

// Installing reports whether the ledger is about to be replaced, and must not change.
func (r *Replica) Installing() bool { return r.refill != nil && r.refill.installing }

// FetchLiveSnapshot copies the state from witnesses' memory, a share from each, in place of any other
// refill. The copy is not saved, so this is only for an owner that keeps no log.
func (r *Replica) FetchLiveSnapshot(senders ...core.Peer) {
	if f := r.refill; f != nil {
		f.replaced = true
		r.discard(f)
	}
	r.beginRefill(wire.LiveSnapshot, senders...)
}

// Senders reports whether it fetches a live snapshot, and the witnesses that have more to send.
func (r *Replica) Senders() (senders []core.Peer, live bool) {
	f := r.refill
	if f == nil || !f.live() {
		return nil, false
	}
	for _, s := range f.streams {
		if s.running() {
			senders = append(senders, s.source)
		}
	}
	return senders, true
}

func (r *Replica) beginRefill(index uint64, sources ...core.Peer) {
	r.fetch = fetch{}
	r.AbandonCheckpoint()
	r.refill = &refill{checkpoint: index, loader: ledger.NewLoader(r.File, r.Shard), spools: !r.KeepsNoLog && r.Ledger.Tip().Index > 0}
	for n, source := range sources {
		s := &stream{source: source, want: wire.FetchChunk{Checkpoint: index}}
		if len(sources) > 1 {
			s.want.Share = wire.Share{N: uint8(n), Of: uint8(len(sources))}
		}
		r.refill.streams = append(r.refill.streams, s)
		if index == wire.LiveSnapshot {
			r.env.Log().Info("borrowing the state", "witness", source.N, "share", n+1, "of", len(sources))
		} else {
			r.env.Log().Info("refilling from a checkpoint", "witness", source.N, "batch", index)
		}
	}
}

func (r *Replica) stepRefill() {
	f := r.refill
	switch {
	case f.busy || (r.saving != nil || r.supplementing != nil) && !f.live():
	case f.writer == nil && !f.live():
		var writer core.CheckpointWriter
		r.forRefill(func() (err error) {
			writer, err = r.Store.NewCheckpoint(f.checkpoint)
			return err
		}, func() {
			f.writer = writer
			writer.Hurry()
		})
	case slices.ContainsFunc(f.streams, (*stream).failed) || f.checkpoint <= r.Ledger.Fixed() || f.newer != nil || f.forgotten:
		r.abortRefill()
	case f.tip != nil && (r.Ledger.Has(*f.tip) || f.tip.Index <= r.Ledger.Fixed()):
		// It would replace the batches after it, which a witness may have countersigned.
		r.shared = f.tip.Index
		r.abortRefill()
	case slices.ContainsFunc(f.streams, (*stream).waiting):
		r.loadChunks()
	case f.tip != nil && r.owner.MayInstall(*f.tip):
		if f.installing = true; f.spools {
			r.loadSpooled()
		} else {
			r.endRefill(core.CheckpointWriter.Install, func() { r.install(f) })
		}
	}
	for _, s := range f.streams {
		if f.newer == nil {
			r.askChunks(s)
		}
	}
}

func (r *Replica) abortRefill() {
	f := r.refill
	r.refillFailed = slices.ContainsFunc(f.streams, (*stream).failed)
	r.endRefill(func(w core.CheckpointWriter) error { w.Abort(); return nil }, func() {
		if s := f.newer; s != nil {
			r.beginRefill(s.want.Checkpoint, s.source)
		}
	})
}

// forRefill is onDisk for the refill, which may be replaced meanwhile.
func (r *Replica) forRefill(work func() error, done func()) {
	f := r.refill
	r.onDisk(&f.busy, work, func() {
		if done(); f.replaced {
			r.discard(f)
		}
	})
}

// discard lets go of a replaced refill once its work has ended. Its successor does not wait, since the disk may hang.
func (r *Replica) discard(f *refill) {
	if !f.busy && f.writer != nil {
		r.env.Go(f.writer.Abort, func() {})
	}
}

func (r *Replica) endRefill(finish func(core.CheckpointWriter) error, done func()) {
	f := r.refill
	writer := f.writer
	r.forRefill(func() error {
		if writer == nil {
			return nil
		}
		return finish(writer)
	}, func() {
		if !f.replaced {
			r.refill = nil
			done()
		}
	})
}

func (r *Replica) loadChunks() {
	f := r.refill
	if r.KeepsNoLog && r.Ledger.Tip().Index > 0 {
		r.use(ledger.New(r.File, r.Shard))
		r.shared = 0
	}
	var chunks [][]byte
	for _, s := range f.streams {
		for _, chunk := range s.arrived {
			chunks = append(chunks, chunk.Bytes)
		}
		s.arrived = nil
	}
	complete := !slices.ContainsFunc(f.streams, (*stream).running)
	var tooNew bool // the source has had a hand-over that this node has yet to get
	r.forRefill(func() (err error) {
		if err = f.takeAll(chunks); errors.Is(err, verify.ErrUnknownSet) {
			tooNew = true
			return nil
		}
		if err == nil && complete && !f.spools {
			f.loaded, err = f.loader.Ledger()
		}
		return err
	}, func() {
		if tooNew {
			r.Forget()
		} else if complete {
			f.tip = new(f.loader.Tip())
		}
		r.askFresh(f)
	})
}

// takeAll loads the next chunks, and saves those of a checkpoint. It blocks.
func (f *refill) takeAll(chunks [][]byte) (err error) {
	if f.live() {
		return f.loader.AddAll(chunks)
	}
	for i := 0; err == nil && i < len(chunks); i++ {
		err = f.take(chunks[i])
	}
	return err
}

func (f *refill) take(chunk []byte) (err error) {
	if f.unpacked, err = s2.Decode(f.unpacked, chunk); err != nil {
		return err
	}
	if !f.spools || !f.begun {
		f.begun = true
		if err := f.loader.Add(f.unpacked); err != nil {
			return err
		}
	}
	f.taken += int64(len(f.unpacked))
	return f.writer.Write(f.unpacked)
}

// loadSpooled gives up the ledger for the copy on the disk. The owner waits as it does for a long batch.
// The copy replaces the log only once it has loaded, so a node that fails here starts again as it was.
func (r *Replica) loadSpooled() {
	f := r.refill
	f.busy, f.loader = true, ledger.NewLoader(r.File, r.Shard)
	r.Ledger.Shed()
	var err error
	r.Beside(func() {
		if err = f.writer.ReadBack(f.loader.Add); err != nil {
			return
		}
		if f.loaded, err = f.loader.Ledger(); err == nil {
			err = f.writer.Install()
		}
	}, func() {
		if err != nil {
			r.env.Fail(fmt.Errorf("checkpoint: %w", err))
			return
		}
		r.refill = nil
		r.install(f)
	})
}

func (r *Replica) install(f *refill) {
	if r.use(f.loaded); !f.live() {
		r.Ledger.LoadedFrom(f.checkpoint)
	}
	r.backlog, r.fetch.refilled, r.refillFailed = backlog{}, true, false
	r.env.Log().Info("copied the state", "batch", r.Ledger.Tip().Index)
	r.owner.Installed()
}
