// Package clearance finds out whether a majority of witnesses would let a frame pass the writes that wait there.
//
// Witnesses bar late requests for writes that they have not yet offered (package hold), and a leader cannot take a batch back.
// A flood can leave too many such writes to list. So a witness gossips only its horizon, the send time up to which it bars
// nothing, and is asked about each later frame. A frame that passes no write thus loses one round trip.
package clearance

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// A question is repeated after a quarter of its age, within these bounds.
	soonest = 10 * time.Millisecond
	latest  = 200 * time.Millisecond
	// It also rests this long for each of its records, which is about a hundred times what one takes to send and to look up.
	perRecord = 20 * time.Microsecond
	// One that nobody has repeated for this long is forgotten.
	forgetAfter = time.Second
	// An Inquiry takes questions up to this size, and one more.
	inquiryBytes = 64 << 10
)

// Gate is one node's view of the witnesses' horizons and answers.
type Gate struct {
	quorum    int
	horizons  []int64
	voters    uint16 // the witnesses that could echo, as bits
	horizon   int64
	questions map[sig.Hash]*question
	due       []wire.Inquired
	swept     time.Duration
}

type question struct {
	wire.Inquired
	first, last time.Duration
	passed      uint16 // the witnesses whose last answer was yes
}

// New returns a gate that lets everything pass, until it is told of a horizon.
func New(witnesses, quorum int) *Gate {
	return &Gate{quorum: quorum, horizons: make([]int64, witnesses), horizon: math.MaxInt64, questions: map[sig.Hash]*question{}}
}

// Update takes each witness's last Status.Horizon, and whether it is up and in good standing.
func (g *Gate) Update(witness func(n int) (horizon int64, votes bool)) {
	g.voters, g.horizon = 0, math.MaxInt64
	for n := range g.horizons {
		horizon, votes := witness(n)
		if horizon == 0 {
			horizon = math.MaxInt64
		}
		if g.horizons[n], g.horizon = horizon, min(g.horizon, horizon); votes {
			g.voters |= 1 << n
		}
	}
	for _, horizon := range g.horizons {
		if horizon > g.horizon && g.enough(horizon, 0) {
			g.horizon = horizon
		}
	}
}

// enough reports whether a majority of voters, or else every witness, has either said yes or needs no asking.
func (g *Gate) enough(sent int64, yes uint16) bool {
	for n, horizon := range g.horizons {
		if sent <= horizon {
			yes |= 1 << n
		}
	}
	return bits.OnesCount16(yes&g.voters) >= g.quorum || bits.OnesCount16(yes) == len(g.horizons)
}

// Horizon is the send time up to which frames pass unasked.
func (g *Gate) Horizon() int64 { return g.horizon }

// Passes reports whether a frame may be stamped, given the witnesses that are known to agree, as bits.
// It asks the others, and goes on asking for as long as it is called, since a yes to a postdated frame can turn into a no.
func (g *Gate) Passes(f *wire.Frame, agreed uint16, now time.Duration) bool {
	sent := Sent(f)
	if sent <= g.horizon || g.enough(sent, agreed) {
		return true
	}
	q := g.questions[f.Digest()]
	if q == nil {
		q = &question{Inquired: wire.Inquired{Digest: f.Digest(), Sends: Sends(f)}, first: now, last: now - latest}
		if len(q.Sends) == 0 {
			return true
		}
		g.questions[q.Digest] = q
	}
	if now-q.last >= min(max((now-q.first)/4, soonest, time.Duration(len(q.Sends))*perRecord), latest) {
		q.last, g.due = now, append(g.due, q.Inquired)
	}
	return g.enough(sent, agreed|q.passed)
}

// Ask sends the questions that are due to the witnesses that have a horizon.
func (g *Gate) Ask(now time.Duration, send func(witness int, m *wire.Inquiry)) {
	for len(g.due) > 0 {
		count := 0
		for size := 0; count < len(g.due) && size < inquiryBytes; count++ {
			size += g.due[count].Size()
		}
		m := &wire.Inquiry{Frames: g.due[:count:count]}
		g.due = g.due[count:]
		for n, horizon := range g.horizons {
			if horizon != math.MaxInt64 {
				send(n, m)
			}
		}
	}
	if g.due = nil; now-g.swept > forgetAfter {
		g.swept = now
		maps.DeleteFunc(g.questions, func(_ sig.Hash, q *question) bool { return now-q.last > forgetAfter })
	}
}

// Hear takes the nth witness's answers, and reports whether any is a new yes.
func (g *Gate) Hear(n int, m *wire.Clearance) (news bool) {
	for _, answer := range m.Frames {
		switch q := g.questions[answer.Digest]; {
		case q == nil:
		case answer.Passes:
			news, q.passed = news || q.passed&(1<<n) == 0, q.passed|1<<n
		default:
			q.passed &^= 1 << n
		}
	}
	return news
}

// Sent is the latest send time of a frame and those in it.
func Sent(f *wire.Frame) int64 {
	sent := f.Sent
	for i := range f.Bundled {
		sent = max(sent, f.Bundled[i].Sent)
	}
	return sent
}

// Sends lists the records that a frame, or any in it, asks for.
func Sends(f *wire.Frame) (sends []wire.LatestSend) {
	add := func(f *wire.Frame) {
		Records(f, true, func(name []byte) { sends = append(sends, wire.LatestSend{Name: name, Sent: f.Sent}) })
	}
	add(f)
	for i := range f.Bundled {
		add(&f.Bundled[i])
	}
	// One request's records are in order already, so the widest frames take one pass.
	slices.SortFunc(sends, func(a, b wire.LatestSend) int {
		return cmp.Or(bytes.Compare(a.Name, b.Name), cmp.Compare(b.Sent, a.Sent))
	})
	return slices.CompactFunc(sends, func(a, b wire.LatestSend) bool { return bytes.Equal(a.Name, b.Name) })
}

// LatestSends gives the send time of the last request or peek for each record, in the frames that are dated no later than until.
func LatestSends(frames []wire.Frame, until int64) map[string]int64 {
	return latestSends(frames, until, true)
}

// LatestClaims is LatestSends without the peeks.
func LatestClaims(frames []wire.Frame) map[string]int64 {
	return latestSends(frames, math.MaxInt64, false)
}

func latestSends(frames []wire.Frame, until int64, peeks bool) map[string]int64 {
	byName := map[string]int64{}
	for i := range frames {
		if f := &frames[i]; f.Sent <= until {
			Records(f, peeks, func(name []byte) { byName[string(name)] = max(byName[string(name)], f.Sent) })
		}
	}
	return byName
}

// Records walks those that a frame's own requests name, and its peeks if those are wanted.
func Records(f *wire.Frame, peeks bool, each func(name []byte)) {
	Ops(f, func(op *wire.Op) {
		for _, c := range op.Claims {
			each(c.Name)
		}
		if peeks && op.Verb == wire.Peek {
			each(op.Name)
		}
	})
}

// Ops walks a frame's own operations.
func Ops(f *wire.Frame, each func(*wire.Op)) {
	var op wire.Op
	_ = op.ReadEach(f.Ops, func() bool { // nonsense asks for nothing
		each(&op)
		return true
	})
}
