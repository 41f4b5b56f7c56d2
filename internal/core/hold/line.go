package hold

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/core/clearance"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lists, by record, the writes that a leader cannot be expected to have: those that wait for
// their turn, and those that take long to reach it. They bar late requests all the same, so it asks (package clearance).

const (
	surveyEvery = 50 * time.Millisecond
	// A write is listed once it has waited this long, which hardly any does.
	listAfter = Patience / 4
	// However late it is listed, the leader has this long to hear of it.
	notice = Patience / 2
	// A survey lists so many of a key's records, and one frame's more, so that no key can keep the witness busy.
	recordsPerSurvey = 16 << 10
	// Each counts as this many bytes of its key's relays, and its name.
	listingBytes = 96
)

type line struct {
	byRecord map[string][]*listing // ascending by limit. The first has not ended
	listings []*listing            // ascending by number
	made     int                   // listings so far
	horizon  int64                 // as in wire.Status
	surveyed time.Duration
}

type listing struct {
	*relay  // nil once it has ended
	number  int
	records []string
	bytes   int
	limit   int64         // a request that was sent later must not pass
	seen    time.Duration // by a survey
}

// Horizon is for the witness's Status.
func (r *Rule) Horizon() int64 { return r.line.horizon }

// arrived is when the relay came.
func (o *relay) arrived() time.Duration { return o.came - o.age }

// survey brings the line up to date, if that is due.
func (r *Rule) survey(now time.Duration) (done bool) {
	l := &r.line
	if now-l.surveyed < surveyEvery {
		return false
	}
	l.surveyed = now
	listed := map[*key]int{}
	for _, o := range r.open {
		r.walk(o.session, listed)
	}
	for _, s := range slices.Concat(r.bulky, r.behind.sessions) {
		r.walk(s, listed)
	}
	for _, k := range r.rotation {
		for _, s := range k.waiting {
			r.walk(s, listed)
		}
	}
	r.makeRoom()
	l.horizon = 0
	l.listings = slices.DeleteFunc(l.listings, func(e *listing) bool {
		if e.relay != nil && e.seen != now && e.session.placed {
			r.unlist(e.relay) // an undo has left it behind a gap
		}
		if e.relay != nil {
			l.horizon = min(cmp.Or(l.horizon, e.limit), e.limit)
		}
		return e.relay == nil
	})
	return true
}

// walk surveys the relays that follow the log without a gap. No leader could ever stamp the others.
func (r *Rule) walk(s *session, listed map[*key]int) {
	now := r.line.surveyed
	if s.walked == now || !s.placed || !s.mayWrite || r.citesAhead(s) || s.stamped == 0 && s.crowded {
		return
	}
	s.walked = now
	var sent int64 // the latest so far, or a write could bar a frame that it must follow
	for i, o := range s.frames[s.find(s.stamped+1):] {
		if o.Number != s.stamped+1+uint64(i) {
			return
		}
		sent = max(sent, clearance.Sent(&o.Frame))
		if o.listing == nil && !o.writesNothing && now-o.arrived() >= listAfter && !r.leaderHas(o) && listed[s.key] < recordsPerSurvey {
			listed[s.key] += r.list(o, sent)
		}
		if o.listing != nil {
			o.listing.seen = now
		}
	}
}

// leaderHas reports whether a relay was offered as it came, and has needed no time to travel.
func (r *Rule) leaderHas(o *relay) bool {
	return o.open && o.first-o.arrived() <= r.file.Tolerance && len(o.Ops) < core.LongFrame && !r.large(o) && o.travelled == 0
}

// list returns how many records it has read.
func (r *Rule) list(o *relay, sent int64) int {
	l, e, names := &r.line, &listing{relay: o}, writesOf(&o.Frame).records
	for _, name := range names {
		if o.session.client.Rights.Writes(name) {
			e.records, e.bytes = append(e.records, string(name)), e.bytes+listingBytes+len(name)
		}
	}
	if o.writesNothing = len(e.records) == 0; o.writesNothing {
		return len(names)
	}
	o.lined = cmp.Or(o.lined, max(o.arrived(), l.surveyed-(Patience-notice)))
	e.limit = r.limit(sent, o.lined)
	alone := []*listing{e} // which is full, so an insertion copies it
	for _, name := range e.records {
		if others := l.byRecord[name]; len(others) == 0 {
			l.byRecord[name] = alone
		} else {
			l.byRecord[name] = slices.Insert(others, sort.Search(len(others), func(i int) bool { return others[i].limit > e.limit }), e)
		}
	}
	l.made++
	o.listing, l.listings, e.number = e, append(l.listings, e), l.made
	r.charge(o.session.key, e.bytes)
	return len(names)
}

func (r *Rule) unlist(o *relay) {
	e := o.listing
	if e == nil {
		return
	}
	o.listing, e.relay, r.behind.changed = nil, nil, true
	for _, name := range e.records {
		others := r.line.byRecord[name]
		if i := slices.IndexFunc(others, func(e *listing) bool { return e.relay != nil }); i < 0 {
			delete(r.line.byRecord, name)
		} else {
			r.line.byRecord[name] = others[i:]
		}
	}
	e.records = nil
	r.charge(o.session.key, -e.bytes)
}

// blocker returns a listed write that some requests are too late to pass, or nil.
func (l *line) blocker(sends []wire.LatestSend) *listing {
	for _, s := range sends {
		if writes := l.byRecord[string(s.Name)]; len(writes) > 0 && s.Sent > writes[0].limit {
			return writes[0]
		}
	}
	return nil
}

// mayBlockAnew reports whether a relay's records must be looked up. A wide frame's would take much of the witness's time if every
// survey did that, and the writes that have been listed since the last look are nearly always too recent to matter.
func (l *line) mayBlockAnew(o *relay) bool {
	if l.made-o.cleared > len(o.Ops) { // so looking them up is quicker
		return true
	}
	sent := clearance.Sent(&o.Frame)
	for _, e := range slices.Backward(l.listings) {
		if e.number <= o.cleared {
			break
		} else if e.relay != nil && sent > e.limit {
			return true
		}
	}
	return false
}

// Answer tells the leader or a peer which of some frames may pass.
func (r *Rule) Answer(m *wire.Inquiry) *wire.Clearance {
	answer := &wire.Clearance{Frames: make([]wire.Cleared, len(m.Frames))}
	for i, f := range m.Frames {
		answer.Frames[i] = wire.Cleared{Digest: f.Digest, Passes: r.line.blocker(f.Sends) == nil}
	}
	return answer
}
