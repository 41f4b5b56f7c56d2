package book

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// A book may end this long before its log, which a keeper that runs or was killed has yet to book. The alert allows as much.
const usualLag = 5 * time.Minute

// Checked is what a sound book has.
type Checked struct {
	Commits int64
	// Lacks has the archive's log from before the book's start, which may have expired, and from just after its end.
	Lacks []Lack
}

// Lack is log that is not in the book.
type Lack struct {
	Shard uint16
	archive.Batches
}

func (l Lack) String() string {
	return fmt.Sprintf("batches %d to %d of shard %d", l.First, l.Last, l.Shard)
}

// Check checks each proof in an archive's book, and that its tables list every commit. Where the archive has the log, the book must have
// just the commits of that. It returns nil if there is no book.
func Check(ctx context.Context, a *archive.Archive) (*Checked, error) {
	checkers := make([]checker, len(a.File().Shards))
	group, ctx := errgroup.WithContext(ctx)
	for n := range checkers {
		c := &checkers[n]
		c.Reader, c.shard = &Reader{Archive: a, OnlyBook: true}, uint16(n)
		group.Go(func() error { return c.run(ctx) })
	}
	if err := group.Wait(); err != nil || !slices.ContainsFunc(checkers, func(c checker) bool { return len(c.all) > 0 }) {
		return nil, err
	}
	checked := new(Checked)
	for _, c := range checkers {
		lacks, err := checkBacklog(a, c.shard)
		if err != nil {
			return nil, err
		}
		checked.Commits, checked.Lacks = checked.Commits+c.commits, append(checked.Lacks, lacks...)
	}
	return checked, nil
}

// checkBacklog fails for a hole in a shard's book, and for one that ends long before the log.
func checkBacklog(a *archive.Archive, shard uint16) (lacks []Lack, _ error) {
	pieces, volumes, err := backlog(a, shard)
	for i := 0; err == nil && i < len(pieces); i++ {
		lack, from := Lack{shard, pieces[i].Batches}, pieces[i].times.Earliest
		for ; i+1 < len(pieces) && pieces[i+1].First == lack.Last+1; i++ {
			lack.Last = pieces[i+1].Last
		}
		lacks = append(lacks, lack)
		atStart := len(volumes) > 0 && lack.Last < volumes[0].First
		atEnd := len(volumes) == 0 || lack.First > volumes[len(volumes)-1].Last
		if !atStart && (!atEnd || from != 0 && pieces[len(pieces)-1].times.Latest-from > int64(usualLag)) {
			err = fmt.Errorf("its book lacks %v, which it has the log of; `lockledger archive --book` writes them", lack)
		}
	}
	return lacks, err
}

// checker reads one shard's book beside a replay.
type checker struct {
	*Reader
	shard   uint16
	all     []piece
	commits int64

	next func() (*commit, error, bool)
	head *commit // the book's next, or nil at its end
}

func (c *checker) run(ctx context.Context) (err error) {
	if c.all, err = c.pieces(c.shard); err != nil || len(c.all) == 0 {
		return err
	}
	var stop func()
	c.next, stop = iter.Pull2(c.read(ctx))
	defer stop()
	if err := c.advance(); err != nil {
		return err
	}
	writer, rest := &scribe{}, c.all
	writer.instead = func(made *commit) { writer.err = errors.Join(writer.err, c.compare(writer.step, made)) }
	scope := follow.Scope{File: c.Archive.File(), Archive: c.Archive.After(rest[0].First - 1), Begin: writer.attach}
	_, err = scope.Steps(ctx, c.shard, func(step *follow.Step) error {
		index := step.Header.Index
		for len(rest) > 0 && rest[0].Last < index {
			rest = rest[1:]
		}
		if len(rest) == 0 {
			return follow.ErrEnough
		} else if err := cmp.Or(c.skipTo(index), c.checkEnd(ctx, rest[0], step)); err != nil {
			return err
		}
		writer.from = rest[0].First
		if err := writer.add(step); err != nil || c.head == nil || c.head.seal.Batch().Index != index {
			return err
		}
		return c.differs(index, "a commit that the log lacks")
	})
	if err != nil {
		return err
	}
	return c.skipTo(math.MaxUint64)
}

// checkEnd holds a volume's end to its last batch, since a reader that has passed a period's end reads no further.
func (c *checker) checkEnd(ctx context.Context, p piece, step *follow.Step) error {
	if p.Last != step.Header.Index {
		return nil
	}
	opened, err := c.open(ctx, p, search{})
	defer closeAll(opened)
	if len(opened) > 0 && opened[0].Last == p.Last && opened[0].end > step.Nanos().Latest+int64(wire.ClocksAgree) {
		return c.differs(p.Last, "a later end than the log")
	}
	return err
}

func (c *checker) differs(batch uint64, what string) error {
	return fmt.Errorf("for batch %d of shard %d, the book has %s", batch, c.shard, what)
}

func (c *checker) advance() (err error) {
	if c.head, err, _ = c.next(); c.head != nil {
		c.commits++
	}
	return err
}

// skipTo passes the commits whose log is gone.
func (c *checker) skipTo(batch uint64) (err error) {
	for err == nil && c.head != nil && c.head.seal.Batch().Index < batch {
		err = c.advance()
	}
	return err
}

// compare allows for a wider range than its own, since a replay that began later knows less of a batch's forerunners.
func (c *checker) compare(step *follow.Step, made *commit) error {
	index := step.Header.Index
	if c.head == nil || c.head.seal.Batch().Index != index {
		return c.differs(index, "too few commits")
	}
	if made.since = c.head.since; !bytes.Equal(codec.Append(nil, made), codec.Append(nil, c.head)) {
		return c.differs(index, "another commit than the log")
	} else if distance(byItsEnd(c.head.when), byItsEnd(step.Nanos())) > 0 {
		return c.differs(index, "another time than the log")
	}
	return c.advance()
}

// byItsEnd leaves out the start of a narrow range, which in a book of 0.6.0 depends on where its replay began.
func byItsEnd(w books.When) books.When {
	if settled := w.Settled(); settled.Earliest == settled.Latest {
		w.Earliest = w.Latest
	}
	return w
}

// read yields all the book's commits, once their proofs are checked.
func (c *checker) read(ctx context.Context) iter.Seq2[*commit, error] {
	return func(yield func(*commit, error) bool) {
		for _, p := range c.all {
			opened, err := c.open(ctx, p, search{})
			for _, v := range opened {
				err = c.readVolume(ctx, v, func(m *commit) bool { return yield(m, nil) })
				v.close()
			}
			if err != nil {
				if !errors.Is(err, errFound) {
					yield(nil, err)
				}
				return
			}
		}
	}
}

func (c *checker) readVolume(ctx context.Context, v *volume, yield func(*commit) bool) error {
	var sum uint64 // of the entries that the pages need, less those that the table has
	mix := func(e entry) uint64 { return hashOf(string(e.append(nil))) }
	for at := int64(0); at < v.pageBytes; {
		commits, next, err := v.commitsAt(at, "")
		if err != nil {
			return err
		} else if err := errors.Join(c.checkPage(v, commits), context.Cause(ctx)); err != nil {
			return v.failed(err)
		}
		hashes := map[uint64]bool{}
		for _, m := range commits {
			for key := range m.keys {
				hashes[hashOf(key)] = true
			}
			if index := m.seal.Batch().Index; v.asked.First <= index && index <= v.asked.Last && !yield(m) {
				return errFound
			}
		}
		for hash := range hashes {
			sum += mix(entry{hash, at})
		}
		at = next
	}
	t, last := &table{volume: v}, entry{}
	for ; t.next(); last = t.head {
		if sum -= mix(t.head); t.head.compare(last) < 0 || t.head.hash>>(64-v.bucketBits()) != t.bucket-1 {
			return v.failed(errors.New("its table is out of order"))
		}
	}
	if t.err == nil && sum != 0 {
		return v.failed(errors.New("its table does not list its pages"))
	}
	_, err := v.openPins()
	return errors.Join(t.err, err)
}

func (c *checker) checkPage(v *volume, commits []*commit) error {
	if len(commits) == 0 {
		return errDamaged
	}
	h := commits[0].heading
	if batch := h.seal.Batch(); batch.Index < v.First || batch.Index > v.Last || h.when.Earliest < v.times.Earliest || h.when.Latest > v.times.Latest {
		return fmt.Errorf("it has batch %d, which is outside its batches or its times", batch.Index)
	}
	for _, m := range commits {
		for i := range m.writes {
			if err := (&books.Line{Write: m.writes[i], Place: m.place, Seal: h.seal}).Under(c.Archive.File()); err != nil {
				return fmt.Errorf("the write to %q in batch %d: %w", m.writes[i].Name, h.seal.Batch().Index, err)
			}
		}
	}
	return h.seal.Check(c.Archive.File())
}
