package session

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// clock keeps send times on the witnesses' clocks, whatever the local one says.
// Send times order a batch and show lateness; no lease depends on them.
type clock struct {
	offset int64
}

// correct uses a frame that was sent before the witnesses saw its batch and
// certified after. The offset stands as long as it agrees with that.
func (c *clock) correct(sent, received int64, certificate *wire.Certificate) {
	median := certificate.Median()
	switch least, most := median-received, median-sent; {
	case least <= c.offset && c.offset <= most:
		// A slow round agrees with any clock. Forgetting the offset then would hide as much of a delay.
	case least <= 0 && 0 <= most && (c.offset > 0 || least > c.offset/2):
		// The clock has been put right. If instead the bound is near the offset, it only sharpens that.
		c.offset = 0
	default:
		// A coordinator can only lower this bound, which makes it look later, not sooner.
		c.offset = least
	}
}

// behind reports whether the clock has been set well back since the last frame
// in flight. Send times cannot fall while one is, so the next should wait. But not for
// renewals alone, which go on meanwhile and may always keep one in flight.
func (c *clock) behind(s *Session) bool {
	n := len(s.frames)
	return n > 0 && s.frames[n-1].Sent-(s.env.Wall()+c.offset) > int64(10*time.Millisecond) &&
		slices.ContainsFunc(s.frames, func(f sentFrame) bool { return len(f.Ops) > 0 })
}
