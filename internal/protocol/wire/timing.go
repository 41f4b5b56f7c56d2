package wire

import (
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// Limits on a Timing. The first four keep its encoding within the last, since no frame has both Waits and Passed.
// The rest takes what they leave.
const (
	MaxWaits    = 128
	MaxArrivals = 32
	MaxLaps     = 4
	MaxPassed   = 64
	MaxStays    = 16
	MaxRounds   = 2048
	MaxTiming   = 2048
)

// ClocksAgree is how close the witnesses' times for a batch must be to count as one. It is above the time between two certificates of an idle shard.
const ClocksAgree = 100 * time.Millisecond

// BehindPeek is how many nanoseconds a write's receipt adds to its own send time, to say that a peek which was sent no later is ahead of it.
const BehindPeek = 1

// Overtaken reads from a receipt's latest send time how much later than its request the latest one ahead was sent. That
// cannot be before the request, or after the round that brought the receipt. If it seems so, a clock is wrong, and the result is negative.
func Overtaken(latest, sent int64, round time.Duration) time.Duration {
	if lead := time.Duration(latest - sent); lead == BehindPeek {
		return 0
	} else if lead >= 0 && lead <= round {
		return lead
	}
	return -1
}

// Timing is a worker's word on how long its replies take. Every time in it is by the
// worker's own monotonic clock, so no wrong wall clock and no other party can bend it.
// A frame's head carries it as bytes that the rules never read.
type Timing struct {
	Clock   time.Duration // when the frame was signed, since the session's first
	LastOp  uint64        // the number of the session's latest request, in this frame or before
	Expired uint64        // calls that gave up before they were in any frame, and are not counted yet
	// Waits covers the frame's operations in order, but for those that get no answer.
	Waits []Wait
	// Arrivals are those that no earlier frame has reported, oldest first.
	Arrivals []Arrival
	Rounds   Rounds
	// Calls have ended, and no earlier frame has reported them.
	Calls []Call
	// Laps are those that no earlier frame has reported, oldest first. So is Passed, which only a gateway has.
	Laps   []Lap
	Passed []Pass
	Stays  []Stay // likewise
	// Pauses stand in place of Laps in the log of 0.4.0. They are read, and never written.
	Pauses []Pause
}

// Pause bounds a time in which the process should have run, and did not. Both ends are like Timing.Clock.
type Pause struct{ From, To time.Duration }

// Pass says when a gateway got replies, its own or its workers', under one batch's certificate.
type Pass struct {
	Batch uint64
	At    time.Duration // like Timing.Clock
}

// Stay is a gateway's word on a worker that has left it. Its times are like Timing.Clock.
type Stay struct {
	Session  uint64 // see SessionID.Tag
	From, To time.Duration
	Part     uint64 // the last that had come for it by then
}

// Tag tells a session from others in a Stay. Unlike the short id, no client can choose it.
func (s SessionID) Tag() uint64 { return be.Uint64(s[8:]) }

// Round says what an operation is to its call.
type Round uint8

// A call across shards takes several rounds, which no one shard's log shows. So its worker reports it as a Call.
const (
	Sole    Round = iota
	Leading       // a Call will name this operation
	Following
)

// Rounds has one for each of the operations that Waits covers.
type Rounds struct {
	from, n uint64 // the first that is not Sole, and the count so far
	bits    []byte
}

// Add appends the next operation's.
func (s *Rounds) Add(role Round) {
	if len(s.bits) == 0 {
		s.from = s.n
	}
	if i := s.n - s.from; role != Sole {
		s.bits = append(s.bits, make([]byte, int(i/4)+1-len(s.bits))...)
		s.bits[i/4] |= byte(role) << (i % 4 * 2)
	}
	s.n++
}

// Full reports whether the frame may take no more operations.
func (s *Rounds) Full() bool { return len(s.bits) > 0 && s.n-s.from >= MaxRounds }

// Of returns the nth operation's.
func (s *Rounds) Of(n uint64) Round {
	if i := n - s.from; i/4 < uint64(len(s.bits)) {
		return Round(s.bits[i/4] >> (i % 4 * 2) & 3)
	}
	return Sole
}

// Call is a worker's word on a call that took more than one round.
type Call struct {
	Op   uint64 // the request that led it
	Kind CallKind
	// Took is all its rounds, less each time from a receipt to its grant.
	Took time.Duration
	// Doubt is the part of that which may be the worker's own, and Rounds counts those that came one after another. Earlier releases report neither.
	Doubt  time.Duration
	Rounds uint64
}

// BesideLead marks a round that overlapped its call's leading one. A carried call is also reported for its other rounds, each in its own
// session, since only the gateways' timings show who delayed those. Such a Call has the same Took and Doubt, and LeadOf in place of Rounds.
const BesideLead = 1

// LeadOf tells a client's calls apart, among those that took equally long.
func LeadOf(shard uint16, op uint64) uint64 { return uint64(uint32(op)<<9 | uint32(uint8(shard))<<1) }

// CallKind says what a call asked for.
type CallKind uint8

// The kinds.
const (
	CallRepeated CallKind = iota // the request has been sent again under another number, which counts in its place
	CallRead
	CallWrite
	CallEnd // the request's commit or release
)

// These are added to the count of Waits, to say what follows them.
const (
	withCalls  = 256  // Rounds and Calls
	withPauses = 512  // in the log of 0.4.0: Pauses and Passed
	withLaps   = 1024 // Laps and Passed, and the rest of each Call
	withStays  = 2048
)

const maxPauses = 8

// Wait is how long consecutive operations were kept in their client before this frame.
type Wait struct {
	Ops  uint64
	Took time.Duration
	// Opens is set for new requests, and not for releases or commits. Those have consecutive numbers, so a head alone can place one.
	Opens bool
}

// Kept returns how long a request was kept in its client, if this is the Timing of the frame that opens it.
func (t *Timing) Kept(op uint64) (time.Duration, bool) {
	back := t.LastOp - op
	for _, w := range slices.Backward(t.Waits) {
		if w.Opens && back < w.Ops {
			return w.Took, true
		} else if w.Opens {
			back -= w.Ops
		}
	}
	return 0, false
}

// Arrival is a certified delivery that was checked and accepted.
type Arrival struct {
	At time.Duration // like Timing.Clock
	// It answered the last Frames frames up to Frame, and brought the last Parts parts up to Part.
	Frame, Frames, Part, Parts uint64
}

// Brought reports whether the part with this number was among them.
func (a Arrival) Brought(part uint64) bool { return a.Part-part < a.Parts }

// Append encodes t for the head of f. Numbers are varints, and count back from the head's where they can.
func (t *Timing) Append(b []byte, f *Frame) []byte {
	put := func(numbers ...uint64) {
		for _, n := range numbers {
			b = binary.AppendUvarint(b, n)
		}
	}
	micros := func(d time.Duration) uint64 { return uint64(max(d, 0).Microseconds()) }
	count, extends := uint64(len(t.Waits)), len(t.Rounds.bits)+len(t.Calls) > 0
	if extends {
		count += withCalls
	}
	if len(t.Laps)+len(t.Passed) > 0 {
		count += withLaps
	}
	if len(t.Stays) > 0 {
		count += withStays
	}
	put(micros(t.Clock), t.LastOp, t.Expired, count)
	for _, w := range t.Waits {
		ops := w.Ops << 1
		if w.Opens {
			ops++
		}
		put(ops, micros(w.Took))
	}
	if extends {
		put(t.Rounds.from, uint64(len(t.Rounds.bits)))
		b = append(b, t.Rounds.bits...)
		put(uint64(len(t.Calls)))
		for _, c := range t.Calls {
			put((t.LastOp-c.Op)<<2|uint64(c.Kind), micros(c.Took))
		}
	}
	if count&withLaps != 0 {
		for _, c := range t.Calls {
			put(micros(c.Doubt), c.Rounds)
		}
		put(uint64(len(t.Laps)))
		for _, m := range t.Laps {
			put(micros(t.Clock-m.At), micros(m.Away), micros(m.Blind))
		}
		put(uint64(len(t.Passed)))
		for _, p := range t.Passed {
			put(p.Batch, micros(t.Clock-p.At))
		}
	}
	if count&withStays != 0 {
		put(uint64(len(t.Stays)))
		for _, s := range t.Stays {
			put(s.Session, micros(t.Clock-s.From), micros(t.Clock-s.To), s.Part)
		}
	}
	for _, a := range t.Arrivals {
		put(micros(t.Clock-a.At), f.Number-a.Frame, a.Frames, f.Acked-a.Part, a.Parts)
	}
	return b
}

// Fit is Append, after dropping from t what a frame has no room for: its last Calls and Stays and, if that is not enough, its Rounds.
func (t *Timing) Fit(b []byte, f *Frame) []byte {
	for {
		encoded := t.Append(b, f)
		if len(encoded)-len(b) <= MaxTiming || len(t.Calls)+len(t.Stays)+len(t.Rounds.bits) == 0 {
			return encoded
		} else if len(t.Calls) == 0 {
			t.Rounds = Rounds{}
		}
		t.Calls, t.Stays = t.Calls[:len(t.Calls)/2], t.Stays[:len(t.Stays)/2]
	}
}

// Clock returns that of f's Timing, or zero if it has none.
func (f *Frame) Clock() time.Duration {
	n, _ := binary.Uvarint(f.Timing)
	return time.Duration(min(n, maxMicros)) * time.Microsecond
}

// The bound keeps sums from overflowing.
const maxMicros = 1 << 50

// Read decodes f's Timing into t, whose lists it reuses. It reports whether f has a well-formed one.
func (t *Timing) Read(f *Frame) bool {
	b, ok := f.Timing, true
	get := func(most uint64) uint64 {
		n, size := binary.Uvarint(b)
		if size <= 0 || n > most {
			b, ok = nil, false
			return 0
		}
		b = b[size:]
		return n
	}
	micros := func() time.Duration { return time.Duration(get(maxMicros)) * time.Microsecond }
	*t = Timing{
		Clock: micros(), LastOp: get(1 << 62), Expired: get(1 << 32),
		Waits: t.Waits[:0], Arrivals: t.Arrivals[:0], Calls: t.Calls[:0], Laps: t.Laps[:0], Passed: t.Passed[:0], Stays: t.Stays[:0],
	}
	count := get(withStays + withLaps + withCalls + MaxWaits)
	if count%withCalls > MaxWaits {
		return false
	}
	for range count % withCalls {
		ops := get(MaxOps)
		t.Waits = append(t.Waits, Wait{ops >> 1, micros(), ops&1 == 1})
	}
	if count&withCalls != 0 {
		t.Rounds.from = get(MaxOps)
		size := get(MaxRounds / 4)
		if size > uint64(len(b)) {
			return false
		}
		t.Rounds.bits, b = b[:size:size], b[size:]
		for range get(MaxTiming / 2) {
			n := get(1 << 62)
			t.Calls = append(t.Calls, Call{Op: t.LastOp - n>>2, Kind: CallKind(n & 3), Took: micros()})
		}
	}
	if count&withPauses != 0 {
		for range get(maxPauses) {
			to := t.Clock - micros()
			t.Pauses = append(t.Pauses, Pause{to - micros(), to})
		}
	}
	if count&withLaps != 0 {
		for i := range t.Calls {
			t.Calls[i].Doubt, t.Calls[i].Rounds = micros(), get(1<<32)
		}
		for range get(MaxLaps) {
			t.Laps = append(t.Laps, Lap{t.Clock - micros(), Doubt{micros(), micros()}})
		}
	}
	if count&(withPauses|withLaps) != 0 {
		for range get(MaxPassed) {
			t.Passed = append(t.Passed, Pass{get(1 << 62), t.Clock - micros()})
		}
	}
	if count&withStays != 0 {
		for range get(MaxStays) {
			t.Stays = append(t.Stays, Stay{get(math.MaxUint64), t.Clock - micros(), t.Clock - micros(), get(math.MaxUint64)})
		}
	}
	for len(b) > 0 {
		a := Arrival{At: t.Clock - micros(), Frame: f.Number - get(f.Number)}
		a.Frames, a.Part = get(a.Frame), f.Acked-get(f.Acked)
		a.Parts = get(a.Part)
		t.Arrivals = append(t.Arrivals, a)
	}
	return ok
}
