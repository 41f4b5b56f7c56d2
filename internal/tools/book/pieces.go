package book

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file gives the volumes of a shard's log: from the book where it has them, and otherwise by a replay.

// So many reads are under way at once, which an SSD needs to be quick.
const reads = 16

// A replay of so many bytes takes a few seconds at most. So much is replayed for what an answer could do without.
var cheap int64 = 64 << 20

// Reader answers questions from an archive, with or without a book. It serves one question at a time.
type Reader struct {
	Archive *archive.Archive
	// Member, if set, reads the witnesses' log after the archive's.
	Member *cluster.Member
	// OnlyBook replays nothing.
	OnlyBook bool

	unheard map[uint16]bool // see Probe
	// only, if set, is the one record whose writes the question needs, beside ids.
	only string
	// CatchUp sets these. Asked is the time of the question, if only a running archive tells of the present.
	// A shard's book needs no later log once it has its batch in enough.
	horizons map[uint16]horizon
	asked    int64
	enough   map[uint16]uint64

	done, total atomic.Int64 // batches to replay
	mu          sync.Mutex
	scratch     []string
	live        map[uint16]footer // what the last replay into the witnesses' log has covered, up to any gap
}

// Progress may be called at any time. It returns the share of the replays so far that is done.
func (r *Reader) Progress() float64 { return float64(r.done.Load()) / float64(max(r.total.Load(), 1)) }

// Forget removes what the replays have saved in order to resume. Call it once the answer is whole.
func (r *Reader) Forget() {
	for _, dir := range r.scratch {
		_ = os.RemoveAll(dir) // or else it is removed once it is old
	}
	r.scratch = nil
}

// piece is consecutive batches of a shard.
type piece struct {
	shard uint16
	archive.Batches
	// times enclose a volume's. For other log, Earliest is that of an early batch, and zero is unknown.
	times books.When
	// booked is the name of its volume. Without one, cost is the bytes that a replay reads.
	booked *spine
	cost   int64
}

// live reports whether the piece goes on into the witnesses' log.
func (p *piece) live() bool { return p.Last == math.MaxUint64 }

func (p *piece) endsBefore(t int64) bool { return p.times.Latest != 0 && p.times.Latest < t }

// pieces returns all that can be read of a shard, in order.
func (r *Reader) pieces(shard uint16) (all []piece, _ error) {
	volumes, _, err := shelfOf(r.Archive, shard).list()
	if err != nil {
		return nil, err
	}
	for i, v := range volumes {
		all = append(all, piece{shard: shard, Batches: v.Batches, times: v.times(), booked: &volumes[i]})
	}
	if r.OnlyBook {
		return all, nil
	}
	spans, err := r.Archive.Spans(shard)
	if err != nil {
		return nil, err
	}
	all = append(all, unbookedOf(shard, spans, volumes)...)
	slices.SortFunc(all, func(a, b piece) int { return int(int64(a.First - b.First)) })
	if enough, known := r.enough[shard]; known && len(volumes) > 0 && volumes[len(volumes)-1].Last >= enough {
		return slices.DeleteFunc(all, func(p piece) bool { return p.First > volumes[len(volumes)-1].Last }), nil
	}
	if !r.hears(shard) {
		return all, nil
	}
	live := piece{shard: shard, Batches: archive.Batches{First: 1}}
	if n := len(all) - 1; n >= 0 && all[n].booked == nil {
		live, all = all[n], all[:n]
	} else if n >= 0 {
		live.First, live.times.Earliest = all[n].Last+1, all[n].times.Latest-int64(2*time.Second)
	}
	if live.Last, live.times.Latest = math.MaxUint64, 0; len(spans) > 0 {
		live.cost = spans[len(spans)-1].Bytes
	}
	return append(all, live), nil
}

// unbookedOf returns the pieces of some spans that no volume has.
func unbookedOf(shard uint16, spans []archive.Span, volumes []spine) (all []piece) {
	for _, s := range spans {
		for _, rest := range unbooked(s.Batches, volumes) {
			all = append(all, piece{shard: shard, Batches: rest, times: timesOf(s, rest, volumes), cost: s.Bytes})
		}
	}
	return all
}

// unbooked returns the batches of a run that no volume has.
func unbooked(run archive.Batches, volumes []spine) (rest []archive.Batches) {
	i, _ := slices.BinarySearchFunc(volumes, run.First, func(v spine, first uint64) int { return int(int64(v.Last - first)) })
	for ; i < len(volumes) && volumes[i].First <= run.Last; i++ {
		if run.First < volumes[i].First {
			rest = append(rest, archive.Batches{First: run.First, Last: volumes[i].First - 1})
		}
		run.First = volumes[i].Last + 1
	}
	if run.First <= run.Last {
		rest = append(rest, run)
	}
	return rest
}

// timesOf goes by the volume before some of a span's batches, if there is one.
func timesOf(s archive.Span, rest archive.Batches, volumes []spine) (times books.When) {
	period := books.Between(s.From, s.To)
	if i := slices.IndexFunc(volumes, func(v spine) bool { return v.Last+1 == rest.First }); i >= 0 {
		period.From = volumes[i].times().Latest - int64(2*time.Second)
	}
	return books.When{Earliest: period.From, Latest: period.To}
}

// search is what the volumes are wanted for.
type search struct {
	keys map[string]bool
	// until, if set, lets a costly replay end once the log is past that time, and none of the keys is open.
	until int64
}

// volumes gives each those of the pieces in turn, with what look has made of them. It works ahead, and closes a volume once each has had it.
func volumes[T any](ctx context.Context, r *Reader, pieces []piece, s search, look func(*volume) (T, error), each func(*volume, T) error) error {
	type result struct {
		volumes []*volume
		seen    []T
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan chan result, reads)
	defer func() {
		cancel()
		for rest := range results {
			closeAll((<-rest).volumes)
		}
	}()
	replays := make(chan struct{}, r.replays(pieces))
	go func() {
		defer close(results)
		for _, p := range pieces {
			done := make(chan result, 1)
			if p.booked == nil {
				replays <- struct{}{}
			}
			if ctx.Err() != nil {
				return
			}
			results <- done
			go func() {
				var out result
				if out.volumes, out.err = r.open(ctx, p, s); p.booked == nil {
					<-replays
				}
				for i := 0; out.err == nil && i < len(out.volumes); i++ {
					out.volumes[i].only = r.only
					out.seen = append(out.seen, *new(T))
					out.seen[i], out.err = look(out.volumes[i])
				}
				done <- out
			}()
		}
	}()
	for done := range results {
		out := <-done
		for i := 0; out.err == nil && i < len(out.volumes); i++ {
			out.err = each(out.volumes[i], out.seen[i])
		}
		if closeAll(out.volumes); out.err != nil {
			return out.err
		}
	}
	return context.Cause(ctx)
}

func closeAll(all []*volume) {
	for _, v := range all {
		v.close()
	}
}

// replays counts the batches that the pieces will replay, and returns how many may do so at once.
func (r *Reader) replays(pieces []piece) int {
	shards := map[uint16]bool{}
	for _, p := range pieces {
		if p.booked == nil {
			if shards[p.shard] = true; !p.live() {
				r.total.Add(int64(p.Last - p.First + 1))
			}
		}
	}
	least := reads
	for shard := range shards {
		least = min(least, r.Archive.Replays(shard))
	}
	return least
}

// open gives several volumes only if log has been dropped meanwhile.
func (r *Reader) open(ctx context.Context, p piece, s search) ([]*volume, error) {
	if p.booked == nil {
		return r.replay(ctx, p, s)
	}
	shelf := shelfOf(r.Archive, p.shard)
	v, err := shelf.open(r.Archive, p.shard, *p.booked)
	for errors.Is(err, fs.ErrNotExist) { // it has been merged or has expired
		now, _, failure := shelf.list()
		i := slices.IndexFunc(now, func(v spine) bool { return v.First <= p.First && p.Last <= v.Last })
		if failure != nil || i < 0 {
			return nil, failure
		} else if now[i] == *p.booked {
			return nil, err
		}
		p.booked = &now[i]
		v, err = shelf.open(r.Archive, p.shard, now[i])
	}
	if err != nil {
		return nil, err
	}
	v.asked, v.booked = p.Batches, true
	return []*volume{v}, nil
}

func (r *Reader) replay(ctx context.Context, p piece, s search) (made []*volume, _ error) {
	saved := r.savedAs(p, s)
	if v, err := openVolume(saved); err == nil && v.Batches == p.Batches {
		r.done.Add(int64(p.Last - p.First + 1))
		return []*volume{v}, nil
	}
	writer, whole := &scribe{wanted: s.keys, from: p.First}, []byte(nil)
	take := func() error {
		f, err := writer.take()
		if f == nil {
			return err
		}
		content := f.content()
		v, err := readVolume("a replay", bytes.NewReader(content), int64(len(content)))
		if made = append(made, v); f.Batches == p.Batches {
			whole = content
		}
		return err
	}
	scope := follow.Scope{File: r.Archive.File(), Archive: r.Archive.After(p.First - 1), Begin: writer.attach}
	if p.live() {
		scope.Member = r.Member
	}
	_, err := scope.Steps(ctx, p.shard, func(step *follow.Step) (err error) {
		index := step.Header.Index
		if index != writer.footer.Last+1 {
			err = take()
		}
		if err != nil || index > p.Last {
			return errors.Join(err, follow.ErrEnough)
		} else if err := writer.add(step); err != nil {
			return err
		} else if index >= p.First && !p.live() {
			r.done.Add(1)
		}
		if index == p.Last {
			writer.noteLocked(step.Ledger)
			return follow.ErrEnough
		} else if s.until != 0 && p.cost > cheap && index >= p.First && len(writer.open) == 0 && step.Past(time.Unix(0, s.until)) {
			return follow.ErrEnough
		}
		return nil
	})
	if err == nil {
		err = take()
	}
	if err != nil {
		return nil, err
	}
	if p.live() && len(made) > 0 {
		r.noteLive(made[0].footer)
	}
	if whole != nil && saved != "" {
		_ = os.WriteFile(saved, whole, 0o600) // it only saves a later try some time, and is checked then
	}
	return made, nil
}

func (r *Reader) noteLive(f footer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.live == nil {
		r.live = map[uint16]footer{}
	}
	r.live[f.shard] = f
}

// savedAs returns the file in which a costly replay keeps its result, or nothing.
func (r *Reader) savedAs(p piece, s search) string {
	if p.cost <= cheap || p.live() {
		return ""
	}
	dir, err := r.Archive.Scratch(strings.Join(slices.Sorted(maps.Keys(s.keys)), wire.OncePrefix))
	if err != nil {
		return ""
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.scratch = append(r.scratch, dir)
	return filepath.Join(dir, fmt.Sprintf("%d-%d-%d", p.shard, p.First, p.Last))
}

// commits yields, in order, those in some pages that have a key.
func (v *volume) commits(pages []int64, key string) iter.Seq2[*commit, error] {
	return func(yield func(*commit, error) bool) {
		for some := range slices.Chunk(pages, 16*reads) {
			found, errs := make([][]*commit, len(some)), make([]error, len(some))
			var readers sync.WaitGroup
			var next atomic.Int64
			for range min(reads, len(some)) {
				readers.Go(func() {
					for i := next.Add(1) - 1; i < int64(len(some)); i = next.Add(1) - 1 {
						found[i], _, errs[i] = v.commitsAt(some[i], key)
					}
				})
			}
			readers.Wait()
			for i := range some {
				if errs[i] != nil {
					yield(nil, errs[i])
					return
				}
				for _, m := range found[i] {
					if index := m.seal.Batch().Index; v.asked.First <= index && index <= v.asked.Last && m.has(key) && !yield(m, nil) {
						return
					}
				}
			}
		}
	}
}

// from leaves out the pages that are before a batch.
func (v *volume) from(batch uint64, pages []int64) (_ []int64, failure error) {
	if batch <= v.First {
		return pages, nil
	}
	first := sort.Search(len(pages), func(i int) bool {
		commits, _, err := v.commitsAt(pages[i], "")
		failure = errors.Join(failure, err)
		return len(commits) == 0 || commits[0].seal.Batch().Index >= batch
	})
	return pages[first:], failure
}

// all is commits for a key that has few.
func (v *volume) all(key string) (found []*commit, _ error) {
	pages, err := v.pagesOf(key)
	for m, err := range v.commits(pages, key) {
		if err != nil {
			return nil, err
		}
		found = append(found, m)
	}
	return found, err
}
