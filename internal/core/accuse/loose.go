package accuse

import (
	"cmp"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file holds the headers that are in no log. A cheat can sign any number, so none gives way for being
// the older. What stays is what could have been certified: in recent epochs, and near where the log left each.

const (
	termsEach = 16  // for a coordinator
	maxTerms  = 512 // for all, so that their headers fit one file
	// An epoch's void batches lie no further from its last stored one than the limit on unsettled batches.
	maxPerTerm = 2*wire.MaxUnsettled + 1
)

type loose struct {
	share int
	terms []*termHeaders
	ends  [4 * termsEach]wire.Position // the last stored batch of each recent epoch
}

type termHeaders struct {
	term
	end     uint64        // the index of the epoch's last stored batch or, failing that, of the first header
	headers []*seenHeader // ascending
}

func distance[T ~uint64](a, b T) T { return max(a, b) - min(a, b) }

func (l *loose) end(e wire.Epoch) *wire.Position { return &l.ends[int(e%wire.Epoch(len(l.ends)))] }

func (l *loose) logged(p wire.Position) { *l.end(p.Epoch) = p }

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
		t = &termHeaders{term: termOf(h), end: h.Index}
		l.add(t, present)
	}
	if end := l.end(h.Epoch); end.Epoch == h.Epoch {
		t.end = end.Index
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

// add makes room among the same coordinator's terms, at the cost of the one furthest from the present.
func (l *loose) add(t *termHeaders, present wire.Epoch) {
	l.terms = append(l.terms, t)
	own := slices.DeleteFunc(slices.Clone(l.terms), func(o *termHeaders) bool { return o.leader != t.leader })
	if len(own) > l.share {
		stalest := slices.MaxFunc(own, func(a, b *termHeaders) int {
			return cmp.Compare(distance(a.epoch, present), distance(b.epoch, present))
		})
		l.terms = slices.DeleteFunc(l.terms, func(o *termHeaders) bool { return o == stalest })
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
