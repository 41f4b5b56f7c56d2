// Package history gives one record's entries by replaying its shard's log.
package history

import (
	"cmp"
	"context"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/feed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// History is what the certified log shows of one record.
type History struct {
	Name  string `json:"name"`
	Shard uint16 `json:"shard"`
	// Spans are the parts of the log that were replayed. There are several only
	// if an archive has gaps.
	Spans []Span `json:"spans"`
	// Began is the latest that the first batch can be from.
	Began time.Time `json:"began,omitzero"`
	// Entries are the last of Total, oldest first.
	Entries []Entry `json:"entries"`
	Total   int     `json:"total"`
	// Current is false if later entries may exist: only an archive was read, or the cluster is stalled.
	Current bool `json:"current"`
	// Stalled is set in the second case, unless the whole period was read.
	Stalled bool          `json:"stalled,omitempty"`
	Fault   *follow.Fault `json:"fault,omitempty"`
	// Forged is the first batch with a false signature on a frame. The entries stand.
	Forged *follow.Fault `json:"forged,omitempty"`
}

// Span is the batches From to To. If From is above 1, the record's state before
// it rests on a checkpoint.
type Span struct {
	From    uint64 `json:"from"`
	To      uint64 `json:"to"`
	Version uint64 `json:"version"` // of the record before From
	// UnprovedKeys counts the sessions whose keys rest on that checkpoint alone.
	UnprovedKeys int `json:"unproved_keys,omitempty"`
}

// Entry is one step of the record's lock. Kinds queued and taken are receipts;
// taken and granted are grants. Kinds read and applied are a receipt, a grant and an end in one.
type Entry struct {
	Batch uint64     `json:"batch"`
	Epoch wire.Epoch `json:"epoch"`
	// Time is when the witnesses saw the batch or, for a write that another shard decided, that decision.
	Time time.Time `json:"time"`
	// Latest is set if the time is in doubt. Time is then the earliest that it can be.
	Latest time.Time `json:"latest,omitzero"`
	// OrEarlier is set for a write that was decided before the log that could be read.
	OrEarlier bool   `json:"or_earlier,omitempty"`
	Kind      string `json:"kind"`
	Mode      string `json:"mode"`
	Ticket    uint64 `json:"ticket,string"`
	Session   string `json:"session"`
	follow.Author
	Op      uint64 `json:"op"`
	Version uint64 `json:"version"` // after the step
	Holders uint32 `json:"holders"`
	// Why is set if that is not the whole story of a ticket's end: "gave up", "evicted" or "revoked".
	Why string `json:"why,omitempty"`
	// A write has its value in one of these.
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	Deleted     bool    `json:"deleted,omitempty"`
	// Ending, for a write of a Once id, is how its job ended.
	Ending string `json:"ending,omitempty"`
	// Cut, for a write, is the cut just before its batch or, if another shard decided it, before that decision.
	// It is missing in log of format 1, after a fault, and if another shard's log from then could not be read.
	Cut feed.CutID `json:"cut,omitzero"`
	// Disputed entries are what the rules give from the fault on. The coordinator signed others.
	Disputed bool `json:"disputed,omitempty"`

	// before is the batch that a write's cut ends before, and prev the one before that. Both are zero if it can have no cut.
	before follow.BatchID
	prev   feed.Mark

	pin        *pin // for a write that another shard decided
	borderline bool // it is in the period or not by the time of that
}

func (e *Entry) when() follow.When {
	if e.OrEarlier {
		return follow.When{Latest: cmp.Or(e.Latest, e.Time)}
	} else if e.Latest.IsZero() {
		return follow.When{Earliest: e.Time, Latest: e.Time}
	}
	return follow.When{Earliest: e.Time, Latest: e.Latest}
}

// earliest is the least that Time can become.
func (e *Entry) earliest() time.Time {
	if e.pin != nil {
		return e.pin.earliest()
	}
	return e.Time
}

func (e *Entry) date(when follow.When) {
	if e.Time, e.Latest = when.Earliest, (time.Time{}); when.Latest.After(when.Earliest) {
		e.Latest = when.Latest
	}
}

// Query says whose history is wanted, and from where.
type Query struct {
	Name string
	Last int // entries to keep; zero keeps all
	Period
	// Cuts asks for the cut before each write, for which every shard's log is read.
	Cuts bool
	// OwnTimes dates every entry by its own shard's batch, which is when its lock moved on, and reads no other shard for that.
	OwnTimes bool
	// File and Archive are enough to work offline. Member adds the witnesses' log.
	Member  *cluster.Member
	File    *cluster.File
	Archive follow.Archive
	// Proof, if set, is a worker's checked proof, to be held against the replay.
	Proof *wire.Proof
	// Format1Proof is the same for one from before an upgrade.
	Format1Proof []format1.Shown
}

// why is for the step that comes after before.
func why(l *ledger.Ledger, before *wire.Entry, e *ledger.Step) string {
	holder, _ := l.Holder(e.Session)
	switch {
	case e.Kind != lock.Released && e.Kind != lock.Expired:
	case l.Revoked(holder.Key):
		return "revoked"
	case holder.Barred:
		return "evicted"
	case e.Kind == lock.Released && !before.After.Holds(e.Ticket):
		return "gave up"
	}
	return ""
}

// Read replays the log up to now. It holds the whole shard in memory meanwhile.
// A coordinator's lie is not an error, but the history's Fault.
func Read(ctx context.Context, q Query) (*History, error) {
	if q.Name == "" || len(q.Name) > wire.MaxName {
		return nil, fmt.Errorf("a record's name has 1 to %d bytes", wire.MaxName)
	}
	if q.Member != nil {
		q.File = q.Member.Newest().File
	}
	t := &tracer{Query: q, name: []byte(q.Name), History: &History{Name: q.Name}}
	t.listed = listing[Entry]{Period: q.Period, last: q.Last, entry: func(e *Entry) *Entry { return e }, items: []Entry{}}
	t.Shard = q.File.ShardOf(t.name)
	scope := follow.Scope{File: q.File, Member: q.Member, Archive: q.Archive}
	err := t.expect()
	if err == nil {
		t.listed.cited = citedBy(ctx, scope, q.To, func(home uint16) bool { return home != t.Shard })[t.Shard]
		err = t.format1(ctx)
	}
	if err == nil {
		t.Current, err = scope.Walk(ctx, t.Shard, func(l *ledger.Ledger, source follow.Source, until uint64) error {
			return t.replay(ctx, l, source, until)
		})
	}
	if err != nil && t.Fault == nil {
		return nil, err
	}
	if len(t.unmet) > 0 && t.Fault == nil {
		return nil, fmt.Errorf("the proof is from batch %d, which is outside the log that could be replayed", t.unmet[0].Header.Index)
	}
	t.Stalled = q.Member != nil && !t.Current && !t.ended && t.Fault == nil
	if err = nil; !q.OwnTimes {
		err = dateByDecisions(ctx, scope, t.listed.undated())
	}
	entries, total := t.listed.dated()
	t.Entries, t.Total = newest(entries, q.Last), total
	if err == nil && q.Cuts {
		err = findCuts(ctx, scope, t.Entries, func(e *Entry) *Entry { return e })
	}
	return t.History, err
}

func newEntry(step *follow.Step, e *ledger.Step) Entry {
	entry := Entry{
		Batch: step.Header.Index, Epoch: step.Header.Epoch, Author: follow.AuthorOf(step.Ledger, e.Session),
		Kind: e.Kind.String(), Mode: e.Mode.String(), Ticket: e.Ticket, Session: e.Session.String(), Op: e.Op,
		Version: e.After.Version, Holders: e.After.Holders,
	}
	if entry.date(step.When); !e.Kind.Writes() {
		return entry
	}
	entry.cutBefore(step)
	if wire.IsOnce(e.Name) {
		entry.Ending = wire.ReadMemo(e.Value).Ending().String()
	}
	switch {
	case !e.HasValue:
		entry.Deleted = true
	case utf8.Valid(e.Value):
		entry.Value = new(string(e.Value))
	default:
		entry.ValueBase64 = append([]byte{}, e.Value...)
	}
	return entry
}
