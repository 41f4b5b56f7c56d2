// Package changelog keeps what a witness's certified batches have changed, and serves that to readers of the change feed.
//
// The last few MiB are always in memory. Once a reader has asked, they also go to the disk, until no cursor that
// was given out can still be of use. A reader has no state here between two
// questions, so one that stops reading holds nothing back. See journal/change-feed.md.
package changelog

import (
	"errors"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/feed"
)

const (
	// All of a witness's shards together keep about this much in memory. It covers the time that word of a first reader takes to reach each witness.
	inMemory = 8 << 20
	// One of many shards has less than a page of that. So each may use all of it for the pages that a first reader can still be linking for.
	linking = 2 * time.Second
	// A batch that would fill more than so many pages is kept in sections of that size.
	pagesPerSection = 4
)

// page is a feed.Page of the batches after one, up to last. Only the newest still grows, and none of its bytes change.
type page struct {
	after, last uint64
	head        int // bytes of the open transfers
	bytes       feed.Page
	// A section of a long batch follows bytes, and is encoded only when it is needed. Its steps are as in wire.Changes.
	section  *feed.Draft
	from, to uint32
	weight   int
	needed   time.Duration // until then, see linking
}

func (p *page) end() core.PageEnd { return core.PageEnd{Batch: p.last, Step: p.to} }

func (p *page) encoded() feed.Page {
	if p.section == nil {
		return p.bytes
	}
	whole := slices.Grow(slices.Clip(p.bytes), p.weight+p.weight/64)
	whole.Add(p.section.Fill(new(feed.Batch)))
	return whole
}

// goesOnFrom reports whether the page has what follows a batch, and a step of the next.
func (p *page) goesOnFrom(after uint64, step uint32) bool {
	return p.after <= after && p.from <= step && p.end().Compare(core.PageEnd{Batch: after + 1, Step: step + 1}) >= 0
}

// Log is a ledger.Recorder. It runs in its witness's turn, and writes beside it.
type Log struct {
	store             core.ChangeStore
	env               core.Env // nil while the witness loads, when the Log may block
	perPage, inMemory int
	maxUnsaved        int // see Congested

	certified feed.Mark
	open      feed.Open
	pages     []page     // oldest first; there may be gaps between them
	spare     feed.Page  // memory for the next
	batch     feed.Batch // likewise
	// Pages are in use beside the core while readers are being served, and a checkpoint may have those up to a batch.
	working bool
	lentTo  uint64

	// wanted is how many more bytes are to be saved. After that the disk has no place that a reader has been told of.
	wanted  int
	unsaved []page
	marked  bool // the disk has a synced page, by which a start knows that there is a reader
	saving  bool
	failing bool

	watchers watchers
}

// New returns the Log of one of so many shards. PerPage is the usual size of a page. It blocks.
func New(store core.ChangeStore, shards, perPage, maxUnsaved int) *Log {
	g := &Log{store: store, perPage: perPage, maxUnsaved: maxUnsaved, inMemory: inMemory / core.ChangesPerPage * perPage / shards}
	g.watchers = watchers{lists: map[listID]*list{}, byName: map[string][]*list{}, byKey: map[sig.PublicKey]int{}, room: maxUnsaved}
	if store.ChangesSaved() > 0 {
		g.marked, g.wanted = true, core.ChangesKept
	}
	return g
}

// Begin implements ledger.Recorder.
func (g *Log) Begin(b *feed.Batch) {
	g.certified, g.open = b.Mark, feed.Open{}
	g.open.FollowBatch(b)
	g.watchers.dropAll() // batches may have been skipped
	g.turnPage()
}

// Add implements ledger.Recorder.
func (g *Log) Add(d *feed.Draft) {
	g.watchers.note(d)
	long := d.Size() > pagesPerSection*g.perPage
	if long {
		g.addSections(d)
	} else {
		g.newest().bytes.Add(d.Fill(&g.batch))
		g.newest().last = d.Batch
		clear(g.batch.Steps)
	}
	g.certified = d.Mark
	for i := range d.Steps {
		g.open.Follow(&d.Steps[i].Step)
	}
	p := g.newest()
	askedEarly := g.wanted > 0 && p.after == 0 // before there was a page to save
	if long || askedEarly || len(p.bytes) >= max(g.perPage, 4*p.head) {
		g.turnPage()
	}
	g.trim(1)
}

// addSections gives each its own page. Only the first needs the open transfers, since no reader starts inside a batch.
func (g *Log) addSections(d *feed.Draft) {
	if p := g.newest(); p.after < p.last {
		g.turnPage()
	}
	if g.wanted > core.ChangesKept/2 { // a reader has asked lately, and cannot ask again before all of them are queued
		g.wanted = max(g.wanted, d.Size()+core.ChangesKept/4)
	}
	for section := range d.Sections(pagesPerSection * g.perPage) {
		if before := g.newest(); before.section != nil {
			before.to = section.Steps[0].Number - 1
			next := page{after: before.after, from: before.to}
			next.bytes.Add(&feed.Batch{Mark: g.certified})
			g.endPage()
			g.pages = append(g.pages, next)
		}
		p := g.newest()
		p.last, p.section, p.weight = d.Batch, section, section.Size()
	}
}

func (g *Log) newest() *page { return &g.pages[len(g.pages)-1] }

func (g *Log) endPage() {
	if len(g.pages) > 0 && g.wanted > 0 {
		g.queue(*g.newest())
	} else if len(g.pages) > 0 && g.env != nil {
		g.newest().needed = g.env.Now() + linking
	}
	g.trim(0)
}

// trim drops the oldest pages. So many of the newest still grow, and do not count.
func (g *Log) trim(growing int) {
	for len(g.pages) > growing {
		oldest, room := g.pages[0], g.inMemory
		if oldest.needed != 0 && g.env.Now() < oldest.needed {
			room = inMemory / core.ChangesPerPage * g.perPage
		}
		if size(g.pages[:len(g.pages)-growing]) <= room {
			return
		}
		if !g.inUse(oldest) && oldest.section == nil && cap(oldest.bytes) <= 2*g.perPage {
			g.spare = oldest.bytes[:0]
		}
		g.pages = slices.Delete(g.pages, 0, 1)
	}
}

// turnPage ends the newest page, and begins another.
func (g *Log) turnPage() {
	g.endPage()
	p := page{after: g.certified.Batch, last: g.certified.Batch, bytes: g.spare}
	if g.spare = nil; p.bytes == nil && len(g.pages) > 0 && len(g.newest().bytes) >= g.perPage {
		p.bytes = make(feed.Page, 0, g.perPage+g.perPage/4) // growing by degrees would copy it four times
	}
	p.bytes.Add(g.open.After(g.certified))
	p.head = len(p.bytes)
	g.pages = append(g.pages, p)
}

// inUse reports whether work beside the core may read a page.
func (g *Log) inUse(p page) bool {
	return g.working || p.last <= g.lentTo || len(g.unsaved) > 0 && g.unsaved[0].last <= p.last
}

func size(pages []page) (bytes int) {
	for i := range pages {
		bytes += cap(pages[i].bytes) + pages[i].weight
	}
	return bytes
}

// find returns the page in memory that goes on from a batch and a step, or an empty one.
func (g *Log) find(after uint64, step uint32) page {
	for i, p := range g.pages {
		if p.goesOnFrom(after, step) || p.after <= after && i == len(g.pages)-1 {
			return p
		}
	}
	for _, p := range g.unsaved { // which the disk may not have yet
		if p.goesOnFrom(after, step) {
			return p
		}
	}
	return page{}
}

// Congested reports whether further batches must wait for the disk. A delete is short in the log and
// long here, so every witness would otherwise have to drop the same pages.
func (g *Log) Congested() bool { return size(g.unsaved) >= g.maxUnsaved }

// Wanted reports whether the shard has a reader.
func (g *Log) Wanted() bool { return g.wanted > 0 }

// Certified is the last batch whose changes it has been given.
func (g *Log) Certified() uint64 { return g.certified.Batch }

// want notes that the shard has a reader.
func (g *Log) want() {
	first := g.wanted <= 0
	if g.wanted = core.ChangesKept; first {
		for _, p := range g.pages[:len(g.pages)-1] {
			g.queue(p)
		}
		g.turnPage() // see marked
	}
}

func (g *Log) queue(p page) {
	if p.last > 0 {
		g.unsaved, g.wanted = append(g.unsaved, p), g.wanted-len(p.bytes)-p.weight
		g.save()
	}
}

// save writes the pages that wait, or drops all that are on the disk if they are no longer wanted.
func (g *Log) save() {
	if g.saving || len(g.unsaved) == 0 {
		return
	}
	pages, wanted, marked := slices.Clone(g.unsaved), g.wanted > 0, g.marked
	var err error
	work := func() {
		if !wanted {
			err = g.store.DropChanges()
		} else if err = g.write(pages); err == nil && !marked {
			err = g.store.SyncChanges()
		}
	}
	if g.env == nil {
		work() // an error that lasts is logged at the next page
		g.unsaved = nil
		return
	}
	g.saving = true
	g.env.Go(work, func() {
		if err != nil && !g.failing {
			g.env.Log().Warn("cannot save changes, so readers of the change feed must get them from another witness", "err", err)
		}
		g.marked = wanted && err == nil
		g.saving, g.failing, g.unsaved = false, err != nil, slices.Delete(g.unsaved, 0, len(pages))
		g.save()
	})
}

func (g *Log) write(pages []page) error {
	for _, p := range pages {
		if err := g.store.SaveChanges(p.end(), p.encoded()); err != nil {
			return err
		}
	}
	return nil
}

// Before returns work that makes the changes up to a batch durable, and then commits that batch's checkpoint.
// A restart makes only the later ones again. The checkpoint matters more, so it is committed in any case.
func (g *Log) Before(commit func() error, index uint64) func() error {
	if commit == nil || g.wanted <= 0 {
		return commit
	}
	if p := g.newest(); p.after < index && index <= p.last {
		g.turnPage()
	}
	g.lentTo = g.certified.Batch
	pages, log := slices.Clone(g.unsaved), g.env.Log()
	return func() error {
		if err := errors.Join(g.write(pages), g.store.SyncChanges()); err != nil {
			log.Warn("cannot save the changes before a checkpoint", "err", err)
		}
		return commit()
	}
}
