package audit

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/base/histogram"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// This file counts requests into a report.

type class uint8

const (
	reads class = iota
	writes
	commits
	releases
	classes
)

func (c class) String() string { return [classes]string{"read", "write", "commit", "release"}[c] }

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

const longest = 24 * time.Hour

// delays takes constant memory, however long the audit runs.
type delays struct {
	counts []int64
	max    time.Duration
}

const threeDigits histogram.Scale = 10

func newDelays() *delays { return &delays{counts: make([]int64, threeDigits.Bucket(longest)+1)} }

func (d *delays) add(delay time.Duration, n int64) {
	if n > 0 {
		delay = min(delay, longest).Truncate(time.Microsecond)
		d.counts[threeDigits.Bucket(delay)] += n
		d.max = max(d.max, delay)
	}
}

func (d *delays) count() int64 { return histogram.Count(d.counts) }

func (d *delays) spread() Spread {
	at := func(q float64) float64 {
		return float64(min(threeDigits.Quantile(d.counts, q), d.max).Microseconds()) / 1000
	}
	return Spread{at(0.5), at(0.99), at(1)}
}

// tally adds up all shards.
type tally struct {
	Terms
	mu           sync.Mutex
	runs         []*Run
	first, last  int64
	lines        [classes]line
	orders       []Order
	unsent       int64
	maybeOutside int64
	unlisted     int64
	overtaken    *delays
	unknown      int64                  // whether overtaken
	leftOut      map[sig.PublicKey]bool // whether Without names a key
	finished     int                    // shards whose log has gone on well past the period
	// lastBefore, if set, has each shard's last batch that may be from before To, as an earlier replay of all the log has found.
	lastBefore []uint64
	// links and guessed, if set, are those of a part. Links may begin with some from before the replay.
	links, guessed links
	// long has the calls that were handed to the replay, or that it has handed on.
	long longCalls
	// counted, if set, is given each call that is in a line.
	counted func(shard uint16, r *request, late, known bool)
	// abandoned, if set, is given the calls that gave up unsent.
	abandoned func(coordinator sig.PublicKey, at int64, calls uint64)
	// chargedRound, if set, is given the provider's share of a round that did not lead its call.
	chargedRound func(id callID, besideLead bool, charged time.Duration)
	// lapsed, if set, is given what a shard's witnesses may have added to replies from one second to another.
	lapsed func(shard uint16, first, last int64, h hindrance)
}

type line struct {
	late, unconfirmed, inDoubt, queued int64
	provider, witnesses, lock          *delays
}

func newTally(terms Terms) *tally {
	t := &tally{Terms: terms, overtaken: newDelays(), leftOut: map[sig.PublicKey]bool{}}
	for i := range t.lines {
		l := &t.lines[i]
		l.provider, l.witnesses, l.lock = newDelays(), newDelays(), newDelays()
	}
	return t
}

func (t *tally) covers(at int64) bool { return t.overlaps(at, at) }

func (t *tally) overlaps(first, last int64) bool {
	return (t.From.IsZero() || !time.Unix(0, last).Before(t.From)) && (t.To.IsZero() || time.Unix(0, first).Before(t.To))
}

func (t *tally) book(shard uint16, requests []*request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range requests {
		// As history does, it keeps all that may be of the period.
		called := r.date()
		first, last := r.period()
		if !r.repeated && (r.long != nil || t.overlaps(first, last)) && !t.leavesOut(r.session.author) {
			if !t.covers(first) || !t.covers(last) {
				t.maybeOutside++
			}
			t.bookLocks(r)
			t.bookCall(shard, r, called)
		}
	}
}

func (t *tally) leavesOut(author follow.Author) bool {
	if len(t.Without) == 0 {
		return false
	}
	left, known := t.leftOut[author.Key]
	if !known {
		left = slices.ContainsFunc(t.Without, author.Is)
		t.leftOut[author.Key] = left
	}
	return left
}

func (t *tally) bookLocks(r *request) {
	l := &t.lines[r.class]
	if r.queued {
		l.queued++
	}
	if r.lockWait.most >= 0 {
		l.lock.add(r.lockWait.most, 1)
	}
	if by := r.overtaken(); by > 0 {
		t.overtaken.add(by, 1)
	} else if by < 0 {
		t.unknown++
	}
}

func (t *tally) bookCall(shard uint16, r *request, called int64) {
	l := &t.lines[r.class]
	took, confirmed := r.timed()
	late := took.least > t.ReplyTime
	if r.role == wire.Following && !late {
		return // its call is counted at its home
	}
	confirmed = confirmed || late // a late receipt needs no more
	inDoubt := confirmed && !late && took.most > t.ReplyTime
	if inDoubt {
		t.reach(called)
		l.inDoubt++
	} else {
		t.count(l, 1, called, took.least, confirmed)
	}
	if t.counted != nil {
		t.counted(shard, r, late, confirmed && !inDoubt)
	}
	if r.witnesses >= 0 {
		l.witnesses.add(r.witnesses, 1)
	}
	if t.List == nil || confirmed && !late && !inDoubt {
		return
	}
	listed := &Request{
		Called: instant(called), Shard: shard, Batch: r.index, Class: r.class.String(),
		Author: r.session.author, Session: r.session.id.String(), Op: r.op, Record: r.name, Late: late, InDoubt: inDoubt,
	}
	if first, last := r.period(); first != last {
		listed.Called, listed.Latest = instant(first), instant(last)
	}
	if late {
		listed.ProviderMS, listed.UnsentMS, listed.ChargedMS = milliseconds(took.least), milliseconds(r.kept), milliseconds(r.due())
	}
	t.List(listed)
}

func (t *tally) reach(called int64) {
	t.first, t.last = min(cmp.Or(t.first, called), called), max(t.last, called)
}

// count needs the lock.
func (t *tally) count(l *line, n, called int64, took time.Duration, confirmed bool) {
	t.reach(called)
	if !confirmed {
		l.unconfirmed += n
		return
	}
	l.provider.add(took, n)
	if took > t.ReplyTime {
		l.late += n
	}
}

func (t *tally) expired(s *session, coordinator sig.PublicKey, at, calls int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.unsent += calls; t.abandoned != nil && !t.leavesOut(s.author) {
		t.abandoned(coordinator, at, uint64(calls))
	}
}

func (t *tally) report() *Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := &Report{Runs: []Run{}, ReplyTimeMS: milliseconds(t.ReplyTime), From: instant(t.first), To: instant(t.last)}
	r.MaybeOutside, r.Unlisted = t.maybeOutside, t.unlisted
	r.ExpiredUnsent, r.Overtaken = t.unsent, Overtaken{t.overtaken.count(), t.overtaken.spread(), t.unknown}
	r.Orders = append([]Order{}, t.orders...)
	slices.SortStableFunc(r.Orders, func(a, b Order) int { return a.Time.Compare(b.Time) })
	for key, left := range t.leftOut {
		if left {
			r.Without = append(r.Without, key)
		}
	}
	slices.SortFunc(r.Without, func(a, b sig.PublicKey) int { return slices.Compare(a[:], b[:]) })
	for _, run := range t.runs {
		r.Runs = append(r.Runs, *run)
	}
	slices.SortStableFunc(r.Runs, func(a, b Run) int { return cmp.Compare(a.Shard, b.Shard) })
	for class, line := range []*Line{reads: &r.Reads, writes: &r.Writes, commits: &r.Commits, releases: &r.Releases} {
		l := &t.lines[class]
		*line = Line{
			Requests: l.provider.count() + l.unconfirmed + l.inDoubt, Late: l.late, Unconfirmed: l.unconfirmed, InDoubt: l.inDoubt,
			Provider: l.provider.spread(), Witnesses: l.witnesses.spread(), Queued: l.queued, Lock: l.lock.spread(),
		}
	}
	return r
}

func instant(unixNano int64) time.Time {
	if unixNano == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNano).UTC()
}
