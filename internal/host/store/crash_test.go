package store

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"testing"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

var seeds = flag.Uint64("seeds", 100, "how many seeds the fault tests run")

func TestCrashAtEveryStep(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range *seeds / 20 {
		for steps, faulted := 0, true; faulted; steps++ {
			w := newWorld(t, seed)
			w.disk.DownAfter(steps)
			err := w.open()
			w.mustBeInjected(err)
			faulted = err != nil || w.run(30)
			w.disk.Crash()
			w.reopen()
			w.run(5)
			w.disk.Crash()
			w.reopen()
		}
	}
}

func (w *world) plantFault() {
	switch w.rng.IntN(4) {
	case 0:
		w.disk.FailSyncAfter(w.rng.IntN(1 << w.rng.IntN(6)))
	case 1:
		files, err := w.disk.Mount().List()
		w.must(err)
		capacity := w.rng.Int64N(20000)
		for _, f := range files {
			capacity += f.Size
		}
		w.disk.SetCapacity(capacity)
	default:
		w.disk.DownAfter(w.rng.IntN(1 << w.rng.IntN(7)))
	}
}

// stop kills the process or cuts the power.
func (w *world) stop() {
	w.disk.SetCapacity(math.MaxInt64)
	if w.disk.Kill(); w.rng.IntN(2) == 0 {
		w.disk.Crash()
	}
}

func TestFaultAfterFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range *seeds {
		w := newWorld(t, seed)
		w.reopen()
		for range 20 {
			w.plantFault()
			w.run(30)
			w.stop()
			for w.rng.IntN(3) == 0 { // recovery fails too
				w.plantFault()
				w.mustBeInjected(w.open())
				w.stop()
			}
			w.reopen()
			if w.rng.IntN(3) == 0 { // all that Open showed must be durable
				w.disk.Crash()
				w.reopen()
			}
		}
	}
}

// A flipped bit is either reported or harmless, even in the last Write.
func TestFlippedBit(t *testing.T) {
	t.Parallel()
	var reported, harmless int
	for seed := range *seeds / 4 {
		w := newWorld(t, seed)
		w.reopen()
		w.run(1 + w.rng.IntN(40))
		intact := w.disk
		files, err := intact.Mount().List()
		w.must(err)
		for range 60 {
			f := files[w.rng.IntN(len(files))]
			if f.Size == 0 {
				continue
			}
			bit := w.rng.Int64N(min(f.Size*8, 256<<w.rng.IntN(16)))
			w.disk = intact.Clone()
			w.disk.Flip(f.Name, bit)
			err := w.open()
			if err == nil {
				// A start leaves the log from before the checkpoint to its readers, and one that finds damage gives that log up.
				first, _ := w.store.Bounds()
				if _, err := w.store.Read(first, 1<<30); !errors.Is(err, core.ErrGone) {
					w.must(err)
				}
			}
			switch {
			case err == nil:
				harmless++
				w.must(w.model.differs(w.store))
			case errors.Is(err, core.ErrDamaged):
				reported++
			default:
				w.must(fmt.Errorf("bit %d of %s: %w", bit, f.Name, err))
			}
		}
	}
	if reported == 0 || harmless == 0 {
		t.Fatalf("%d flips reported and %d harmless, want some of each", reported, harmless)
	}
}

// Records that fill one sector each let the remains of a torn Write line up
// with those of the next.
func TestTornWriteStaysDropped(t *testing.T) {
	t.Parallel()
	const sector = 512
	for seed := range *seeds {
		w := newWorld(t, seed)
		w.opts.SegmentBytes = 1 << 20
		w.reopen()
		w.must(w.writeBatches(1, int(sector-w.store.current().end)))
		w.model, w.maybe = w.maybe[0], nil
		for range 4 {
			w.disk.DownAfter(1) // between the write and its sync
			w.mustBeInjected(w.writeBatches(1+w.rng.IntN(30), sector))
			w.disk.Crash()
			w.reopen()
		}
	}
}

func (w *world) writeBatches(count, recordBytes int) error {
	var changes []core.Change
	m := w.model
	for range count {
		c := core.Change{Batch: make([]byte, recordBytes-recordHeaderSize), Index: m.last + 1}
		le.PutUint64(c.Batch, w.rng.Uint64())
		m = m.with(c)
		changes, w.maybe = append(changes, c), append(w.maybe, m)
	}
	return w.store.Write(changes)
}
