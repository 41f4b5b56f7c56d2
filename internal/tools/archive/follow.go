package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/host/store/vfs"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

const (
	// A checkpoint is copied at this many bytes a second, to leave the witness its disk and its network.
	stateRate = 64 << 20
	// On being stopped, it goes on this long for what has been certified so far.
	lastWithin = time.Second
	// While the witnesses give nothing, it looks this often for something to save, drop or try again.
	lookEvery = time.Second
)

// Follow copies the witnesses' log until ctx ends. It checks certificates but replays
// nothing, so it needs little of a core and no memory for records.
func (k *Keeper) Follow(ctx context.Context, member *cluster.Member, limits Limits, log *slog.Logger) error {
	group, ctx := errgroup.WithContext(ctx)
	for shard := range uint16(len(k.file.Shards)) {
		group.Go(func() error {
			w, err := k.writer(shard)
			if err != nil {
				return err
			}
			c := &copier{Writer: w, witnesses: follow.Connect(member, shard), limits: limits, log: log.With("shard", shard)}
			defer c.witnesses.Close()
			if err = c.follow(ctx); ctx.Err() != nil {
				c.finish(ctx)
				err = nil
			}
			return cmp.Or(err, w.Flush())
		})
	}
	group.Go(func() error { return k.FollowService(ctx, member) })
	group.Go(func() error {
		watchRoom(ctx, log, func() (vfs.Room, error) { return vfs.RoomAt(k.dir) })
		return nil
	})
	return group.Wait()
}

// watchRoom warns before the disk fills, until ctx ends.
func watchRoom(ctx context.Context, log *slog.Logger, measure func() (vfs.Room, error)) {
	var warner vfs.RoomWarner
	for look := time.Tick(lookEvery); ; {
		if room, err := measure(); err == nil {
			warner.Note(log, room)
		}
		select {
		case <-ctx.Done():
			return
		case <-look:
		}
	}
}

type copier struct {
	*Writer
	witnesses *follow.Witnesses
	limits    Limits
	log       *slog.Logger
	// coming is a state that has been saved before the log has reached it, or zero.
	coming struct {
		wire.Position
		size int64
	}
	// tended is where the saved log ended at the last tend. It starts at zero, so that a process
	// which never lives to fill a file tends those of the one before.
	tended       uint64
	warned       bool // that the size is too small
	warnedOfBook bool
}

// room returns the limits for what the index lists, which leave room for the open file, a coming state and so many more bytes.
func (c *copier) room(more int64) Limits {
	limits, shards := c.limits, len(c.a.file.Shards)
	if limits.Size > 0 {
		beside := limits.fileBytes(shards) + more
		if c.coming.Index != 0 {
			beside += c.coming.size
		}
		limits.Size = max(limits.Size-beside*int64(shards), 1)
	}
	return limits
}

// start applies the limits before anything is written, since the disk may be full.
func (c *copier) start() error {
	// Only an audit keeps that state, and it can do without.
	if err := os.Remove(c.a.path(c.shard, resumeName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := cmp.Or(c.adoptStates(), c.removeUnlisted()); err != nil {
		return err
	}
	return c.rotate(c.room(0))
}

func (c *copier) follow(ctx context.Context) error {
	if err := c.start(); err != nil {
		return err
	}
	for {
		if c.begun() {
			if err := c.copyLog(ctx, math.MaxUint64); !errors.Is(err, follow.ErrGone) {
				return err
			}
			c.log.Error("the witnesses have dropped log that the archive lacks, so it has a gap", "after", c.tip.Index)
		}
		if err := c.beginPatiently(ctx); err != nil {
			return err
		}
	}
}

// adoptStates deals with states that an earlier process copied, and stopped before it had listed.
// Those that the log has reached begin spans. Any other would lie on the disk uncounted.
func (c *copier) adoptStates() error {
	if !c.begun() {
		return nil
	}
	states, err := c.a.list(c.shard, filesState)
	for _, base := range states {
		switch path := c.a.path(c.shard, stateName(base)); {
		case err != nil || base <= c.span().Base:
		case base > c.run().Last:
			err = os.Remove(path)
		default:
			var info fs.FileInfo
			if info, err = os.Stat(path); err == nil {
				err = c.splitSpan(base, info.Size())
			}
		}
	}
	return err
}

// beginPatiently waits out the witnesses' failures, but not the disk's.
func (c *copier) beginPatiently(ctx context.Context) error {
	for tries := 0; ; tries++ {
		err := c.begin(ctx)
		if err != nil && c.witnesses.CatchUp(ctx) {
			continue
		}
		_, file := errors.AsType[*fs.PathError](err)
		_, name := errors.AsType[*os.LinkError](err)
		_, refused := errors.AsType[ask.Refusal](err)
		if err == nil || file || name || refused || c.failed != nil || errors.Is(err, cluster.ErrForeign) || ctx.Err() != nil {
			return err
		}
		if tries == 0 {
			c.log.Warn("the witnesses give no state to start from, and will be asked again", "error", err)
		}
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
		}
	}
}

// finish does what it can. The rest is fetched at the next start.
func (c *copier) finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWithin)
	defer cancel()
	if horizon, _, err := c.witnesses.Horizon(ctx); err == nil && c.begun() {
		_ = c.copyLog(ctx, horizon+1) // a batch from after now shows a restore that this shard had no other write until then
	}
}

func (c *copier) begin(ctx context.Context) error {
	oldest, err := c.witnesses.Oldest(ctx)
	if err != nil {
		return err
	}
	if c.begun() && oldest.Index <= c.tip.Index {
		return nil // a witness that has the log is back
	}
	var base wire.Position
	var size int64
	if oldest.Index > 0 {
		if base, size, err = c.copyState(ctx, oldest); err != nil {
			return err
		}
	}
	c.coming.Index = 0
	return c.beginRun(base, size)
}

func (c *copier) copyLog(ctx context.Context, until uint64) error {
	var log *follow.Log
	for read := uint64(0); c.tip.Index < until; {
		if log == nil || read != c.tip.Index { // as when tend has skipped ahead
			log = c.witnesses.After(c.tip)
			log.Timed = true
		}
		s, err := c.next(ctx, log)
		if err == nil {
			read, err = s.Settlement.Position.Index, s.Authentic(c.a.file, c.shard)
		}
		if err == nil {
			err = c.add(s)
		}
		if err == nil && c.wantsFlush() {
			err = c.Flush()
		}
		if err == nil && c.run().Last != c.tended {
			err = c.tend(ctx)
			c.tended = c.run().Last
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// wantsFlush also holds while a run has no saved batch, since an archive without one does not verify.
func (c *copier) wantsFlush() bool {
	return c.open != nil && (c.run().Last == c.run().Base || c.open.Size >= c.limits.fileBytes(len(c.a.file.Shards)))
}

// next waits for a stretch. In an outage it saves the log that has come, and drops what has grown old.
func (c *copier) next(ctx context.Context, log *follow.Log) (s *follow.Stretch, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		s, err = log.Next(ctx)
	}()
	for look := time.Tick(lookEvery); ; {
		select {
		case <-done:
			return s, err
		case <-look:
		}
		if failed := cmp.Or(c.flushIfDue(), c.rotate(c.room(0))); failed != nil {
			cancel()
			<-done
			return nil, failed
		}
	}
}

// tend follows each file of log.
func (c *copier) tend(ctx context.Context) error {
	// Witnesses offer only their latest, which an archive that is behind has never passed.
	if c.coming.Index == 0 && c.wantsState(c.limits) {
		newest, err := c.witnesses.Newest(ctx, c.span().Base)
		var base wire.Position
		if err == nil {
			base, c.coming.size, err = c.copyState(ctx, newest)
		}
		if err == nil {
			c.coming.Position = base
		} else if !errors.Is(err, follow.ErrNoCheckpoint) && ctx.Err() == nil {
			c.log.Warn("copying a checkpoint failed, and will be tried again", "error", err)
		}
	}
	if err := cmp.Or(c.thin(time.Now()), c.rotate(c.room(0))); err != nil {
		return err
	}
	switch coming := c.coming; {
	case coming.Index == 0:
	case coming.Index <= c.run().Last:
		c.coming.Index = 0
		if err := c.splitSpan(coming.Index, coming.size); err != nil {
			return err
		}
	case coming.Index > c.tip.Index && c.oversized(c.room(0)) && c.limits.Needs == nil:
		// The log up to that state would be dropped as soon as it had been copied, and there is no book to read it first.
		c.coming.Index = 0
		if err := c.beginRun(coming.Position, coming.size); err != nil {
			return err
		}
	}
	err := c.rotate(c.room(0))
	if c.held && !c.warnedOfBook {
		c.log.Warn("the archive keeps log beyond its limits until the book has read it")
	}
	c.warnedOfBook = c.held
	return err
}

func (c *copier) copyState(ctx context.Context, from follow.Checkpoint) (base wire.Position, size int64, err error) {
	size, err = c.write(stateName(from.Index), kindState, func(add func([]byte) error) (err error) {
		due, copied := time.Now(), int64(0)
		base, err = c.witnesses.Copy(ctx, from, func(chunk []byte) error {
			due = due.Add(time.Duration(len(chunk)) * time.Second / stateRate)
			time.Sleep(time.Until(due))
			copied += int64(len(chunk))
			if err := c.makeRoom(copied); err != nil {
				return err
			}
			return add(chunk)
		})
		return err
	})
	return base, size, err
}

// makeRoom drops old log as a state is copied, since nothing tells that state's size beforehand.
func (c *copier) makeRoom(state int64) error {
	limits := c.room(state)
	err := c.rotate(limits)
	if err == nil && !c.warned && !c.held && c.oversized(limits) {
		c.warned = true
		c.log.Warn("the archive needs more than its size for two states and the log between them, and keeps no older log")
	}
	return err
}
