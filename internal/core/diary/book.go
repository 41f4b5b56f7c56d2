package diary

import (
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/service"
)

// This file keeps the time that is settled, as statements that have yet to be signed.

const (
	// A statement has at most so many spans and convictions, since an archive fetches the latest whole every second.
	perStatement = 64
	// So many are kept, and each start begins one.
	keptStatements = 256
	// What is against the provider is saved at once and then every second, and the rest this often.
	saveEvery = time.Minute
)

type book struct {
	store core.ServiceStore
	env   core.Env
	// name is that of the statement which may grow. One from before a restart may not, since an archive can have more of it than the disk.
	name       service.Name
	fine       bool // as in a statement
	statements []service.Statement
	convicted  map[evidence.Accusation]int64 // with the date that was stated

	changed, saving bool
	saveAt, savedAt time.Duration
}

// Code implements codec.Format.
func (b *book) Code(c *codec.Coder) { codec.List(c, &b.statements, (*service.Statement).Code) }

// Load returns what the disk has. It does without a record that it cannot read, since the other witnesses have theirs.
func Load(store core.ServiceStore) *Diary {
	d := &Diary{book: book{store: store, convicted: map[evidence.Accusation]int64{}}, undated: map[evidence.Accusation]*undated{}}
	if codec.Decode(store.Service(), &d.book) != nil {
		d.statements = nil
	}
	for _, s := range d.statements {
		for _, c := range s.Convictions {
			d.convicted[c.Accusation] = c.Seen
		}
	}
	return d
}

// Attach gives the diary its place in a running core, and says as whom it speaks from now on.
func (d *Diary) Attach(env core.Env, shard uint16, set uint32, witness uint8, fine bool) {
	d.env, d.name, d.fine = env, service.Name{Shard: shard, Set: set, Witness: witness}, fine
	d.saveAt = env.Now() + saveEvery
	for _, u := range d.toAsk {
		clear(u.told) // the witnesses' positions may have changed
	}
	d.Note(Moment{})
}

// latest returns the statement to which a millisecond is to be added. It begins a new one if the clock has been set back.
func (b *book) latest(ms int64) *service.Statement {
	b.changed = true
	if n := len(b.statements); n > 0 {
		s := &b.statements[n-1]
		if s.Name == b.name && len(s.Spans)+len(s.Convictions) < perStatement && (len(s.Spans) == 0 || s.Spans[len(s.Spans)-1].To <= ms) {
			return s
		}
	}
	b.name.Begun = max(b.env.Wall(), b.name.Begun+1)
	if len(b.statements) >= keptStatements {
		b.dropOne()
	}
	b.statements = append(b.statements, service.Statement{Name: b.name, Fine: b.fine})
	return &b.statements[len(b.statements)-1]
}

// dropOne forgets the oldest statement. Those with convictions may stay in the older half, since peers ask for their dates.
func (b *book) dropOne() {
	i := max(0, slices.IndexFunc(b.statements[:keptStatements/2], func(s service.Statement) bool { return len(s.Convictions) == 0 }))
	b.statements = slices.Delete(b.statements, i, i+1)
}

func (b *book) write(p service.Span) {
	if p.From < 0 || p.To > service.LastSecond*service.PerSecond {
		return
	}
	if p.Served {
		p.Leader = service.NoLeader
	} else {
		b.saveAt = min(b.saveAt, b.savedAt+time.Second)
	}
	s := b.latest(p.From)
	if n := len(s.Spans); n > 0 {
		if last := &s.Spans[n-1]; last.To == p.From && last.Heard == p.Heard && last.Served == p.Served && last.Leader == p.Leader {
			last.To = p.To
			return
		}
	}
	s.Spans = append(s.Spans, p)
}

// state adds a conviction, unless it has been stated before.
func (b *book) state(c service.Conviction) {
	if _, stated := b.convicted[c.Accusation]; !stated {
		s := b.latest(service.LastSecond * service.PerSecond)
		s.Convictions = append(s.Convictions, c)
		b.convicted[c.Accusation], b.saveAt = c.Seen, 0
	}
}

// Since returns copies of the statements from the one that was begun then, or all if none was.
func (d *Diary) Since(begun int64) []service.Statement {
	from := max(0, slices.IndexFunc(d.statements, func(s service.Statement) bool { return s.Begun == begun }))
	copies := slices.Clone(d.statements[from:])
	if n := len(copies); n > 0 {
		copies[n-1].Spans = slices.Clone(copies[n-1].Spans) // its last span may grow
	}
	return copies
}

func (b *book) saveIfDue(now time.Duration) {
	if !b.changed || b.saving || now < b.saveAt {
		return
	}
	b.changed, b.saving, b.savedAt, b.saveAt = false, true, now, now+saveEvery
	record, store := codec.Append(nil, b), b.store
	var err error
	b.env.Go(func() { err = store.SaveService(record) }, func() {
		if b.saving = false; err != nil {
			b.env.Fail(fmt.Errorf("saving the statements of service: %w", err))
		}
	})
}

// SaveAtExit blocks.
func (d *Diary) SaveAtExit() error {
	if !d.changed {
		return nil
	}
	return d.store.SaveService(codec.Append(nil, &d.book))
}
