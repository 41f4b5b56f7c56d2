package accuse

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file holds the headers that are in no log. A cheat can sign any number, so none gives way for being
// the older. What stays is what could have been certified: in recent epochs, and near where the log left each.
// The terms that the log shows have a room of their own, since no cheat can make those up.

const (
	termsEach = 16  // in each of a coordinator's two rooms
	maxTerms  = 512 // for all, so that their headers fit one file
	// An epoch's void batches lie no further from its last stored one than the limit on unsettled batches.
	maxPerTerm = 2*wire.MaxUnsettled + 1
	// A worker can be a few failovers ahead of the witness.
	maxLead = 4
)

type loose struct {
	share int
	terms []*termHeaders
	ends  [4 * termsEach]termEnd // of each recent epoch
}

// termEnd is a term's last stored batch.
type termEnd struct {
	term
	index uint64
}

type termHeaders struct {
	term
	led     bool          // the log has had a batch of it
	end     uint64        // the index of the epoch's last stored batch or, failing that, of the first header
	headers []*seenHeader // ascending
}

func distance[T ~uint64](a, b T) T { return max(a, b) - min(a, b) }

func (l *loose) end(e wire.Epoch) *termEnd { return &l.ends[int(e%wire.Epoch(len(l.ends)))] }

// logged reports whether a term that has headers has only now proved to be led.
func (l *loose) logged(h *wire.Header) (news bool) {
	*l.end(h.Epoch) = termEnd{termOf(h), h.Index}
	if t := l.of(h); t != nil {
		news, t.led = !t.led, true
	}
	return news
}

// restore takes what void returned before a restart.
func (l *loose) restore(cluster sig.Hash, headers []wire.Header, led int, present wire.Epoch) {
	for i, h := range headers {
		if l.of(&h) == nil {
			l.terms = append(l.terms, &termHeaders{term: termOf(&h), led: i < led, end: h.Index})
		}
		l.record(&h, h.Position(cluster), present)
	}
}

// void lists the headers of the epochs that have ended. The first so many are of terms that were led.
func (l *loose) void(present wire.Epoch) (headers []wire.Header, led int) {
	var rest []wire.Header
	for _, t := range l.terms {
		switch {
		case t.epoch >= present:
		case t.led:
			headers = t.appendTo(headers)
		default:
			rest = t.appendTo(rest)
		}
	}
	return append(headers, rest...), len(headers)
}

func (l *loose) of(h *wire.Header) *termHeaders {
	for _, t := range l.terms {
		if t.epoch == h.Epoch && t.leader == h.Leader {
			return t
		}
	}
	return nil
}

func (t *termHeaders) search(index uint64) (int, bool) {
	return slices.BinarySearchFunc(t.headers, index, func(h *seenHeader, index uint64) int { return cmp.Compare(h.Index, index) })
}

func (l *loose) at(like *wire.Header, index uint64) *seenHeader {
	if t := l.of(like); t != nil {
		if i, found := t.search(index); found {
			return t.headers[i]
		}
	}
	return nil
}

func (l *loose) record(h *wire.Header, p wire.Position, present wire.Epoch) {
	t := l.of(h)
	if t == nil {
		t = &termHeaders{term: termOf(h), led: l.end(h.Epoch).term == termOf(h), end: h.Index}
		l.add(t, present)
	}
	if end := l.end(h.Epoch); end.epoch == h.Epoch {
		t.end = end.index
	}
	i, found := t.search(h.Index)
	if !found {
		t.headers = slices.Insert(t.headers, i, nil)
	}
	t.headers[i] = &seenHeader{*h, p.Hash}
	if last := len(t.headers) - 1; last == maxPerTerm {
		if distance(t.headers[0].Index, t.end) > distance(t.headers[last].Index, t.end) {
			last = 0
		}
		t.headers = slices.Delete(t.headers, last, last+1)
	}
}

// add makes room among the same coordinator's terms, at the cost of those far ahead, and then of the furthest from the present.
func (l *loose) add(t *termHeaders, present wire.Epoch) {
	l.terms = append(l.terms, t)
	staleness := func(o *termHeaders) wire.Epoch {
		if o.epoch > present+maxLead {
			return o.epoch // more than any distance to the past
		}
		return distance(o.epoch, present)
	}
	for _, led := range []bool{false, true} { // a term changes rooms when the log shows it
		room := slices.DeleteFunc(slices.Clone(l.terms), func(o *termHeaders) bool { return o.leader != t.leader || o.led != led })
		slices.SortStableFunc(room, func(a, b *termHeaders) int { return cmp.Compare(staleness(b), staleness(a)) })
		stalest := room[:max(len(room)-l.share, 0)]
		l.terms = slices.DeleteFunc(l.terms, func(o *termHeaders) bool { return slices.Contains(stalest, o) })
	}
}

// appendTo begins with the header nearest the end, which stands for it after a restart.
func (t *termHeaders) appendTo(list []wire.Header) []wire.Header {
	first, _ := t.search(t.end)
	first = min(first, len(t.headers)-1)
	if first > 0 && distance(t.headers[first-1].Index, t.end) < distance(t.headers[first].Index, t.end) {
		first--
	}
	for _, h := range slices.Concat(t.headers[first:], t.headers[:first]) {
		list = append(list, h.Header)
	}
	return list
}
