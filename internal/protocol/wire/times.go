package wire

import (
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// MaxTimes is how many batches one Times covers at most.
const MaxTimes = 1 << 14

// Under rules 2, the last four digits of a time at which a witness saw a batch say how its time of day is set against
// its monotonic clock. So a reader can tell a clock that was stepped from one that ran on through a stall. Zero says nothing.
const (
	settingDigits = 10_000
	settings      = settingDigits - 1
	settingGrain  = ClocksAgree / 2
)

// WithSetting returns the time that a witness gives for these readings of its clocks. It is under 10 µs before wall.
func WithSetting(wall int64, monotonic time.Duration) int64 {
	setting := 1 + int64(uint64(wall-int64(monotonic))/uint64(settingGrain)%settings)
	return wall - (wall-setting)%settingDigits
}

// Stepped reports whether a witness's clock was set between two of its times, if they say.
// A reboot counts as a step. One by a multiple of 499.95 s does not show.
func Stepped(a, b int64) (stepped, known bool) {
	a, b = a%settingDigits, b%settingDigits
	apart := (a - b + settings) % settings
	known = a != 0 && b != 0
	return known && 1 < apart && apart < settings-1, known // a setting may waver between two grains
}

// SteppedBy is Stepped for a step of one size, give or take slack. A reboot seldom looks like that.
func SteppedBy(a, b int64, size, slack time.Duration) bool {
	const period = settings * settingGrain
	stepped, _ := Stepped(a, b)
	off := ((time.Duration(b%settingDigits-a%settingDigits)*settingGrain - size) % period).Abs()
	return stepped && min(off, period-off) <= slack
}

// FetchTimes asks a witness when it handled the batches From to To.
type FetchTimes struct{ From, To uint64 }

// Code implements codec.Format.
func (f *FetchTimes) Code(c *codec.Coder) {
	codec.U64(c, &f.From)
	codec.U64(c, &f.To)
}

// Times is a witness's word on when it handled consecutive batches, of which
// Last is the last. It is empty and unsigned if the witness has none of those
// that were asked for.
type Times struct {
	Shard     uint16
	Witness   uint8
	Last      Position
	Batches   []Handled
	Ready     []Ready // for each of Batches, or none from an earlier release
	Signature sig.Signature
}

// Handled holds Unix nanoseconds by one witness's clock. Zero means unknown.
type Handled struct {
	Seen   int64 // the header arrived, of a batch that the leader had proposed to it
	Signed int64 // its countersignature left
}

// withReady is added to the witness's number if Ready follows Batches.
const withReady = 128

func (t *Times) signed(c *codec.Coder) {
	codec.U16(c, &t.Shard)
	witness := t.Witness
	if len(t.Ready) > 0 {
		witness |= withReady
	}
	if codec.U8(c, &witness); c.Reading() {
		t.Witness = witness &^ withReady
	}
	t.Last.Code(c)
	codec.List(c, &t.Batches, func(h *Handled, c *codec.Coder) {
		codec.U64(c, &h.Seen)
		codec.U64(c, &h.Signed)
	})
	c.Require(len(t.Batches) <= MaxTimes, "too many times")
	if witness&withReady != 0 {
		codec.List(c, &t.Ready, (*Ready).Code)
		c.Require(len(t.Ready) > 0 && len(t.Ready) == len(t.Batches), "not a readiness for each batch")
	}
}

// Code implements codec.Format.
func (t *Times) Code(c *codec.Coder) {
	t.signed(c)
	c.Fixed(t.Signature[:])
}

// Digest is what the witness signs.
func (t *Times) Digest(cluster sig.Hash) sig.Hash {
	return digest("lockledger/2/times", cluster, t.signed)
}
