package wire

import (
	"iter"

	"github.com/lockledger/lockledger/internal/base/codec"
)

// A bundle is a frame of a gateway's session that carries workers' frames in place of operations.
// Each of those begins with its own layout, so later rules can add kinds that only a bundle may hold.

// MaxBundle bounds the operations of a bundle that carries more than one frame.
const MaxBundle = 64 << 10

// carry begins a bundle's operations. No Op has this verb, so no reader takes a carried frame for a request.
const carry = 0x7f

// BundleRoom is the sum of the frames' sizes up to which a bundle is neither too long nor Large.
func BundleRoom(witnesses int) int {
	return min(MaxBundle, OfferBytes/witnesses-OfferOverhead-MaxTiming-new(Frame).Size()) - 1
}

// FitsBundle reports whether a bundle with f alone in it would decode.
func (f *Frame) FitsBundle() bool { return !f.bundle && f.Size() < MaxOps }

// Carry makes f a bundle of some frames, each of which must fit one. It keeps the list.
func (f *Frame) Carry(frames []Frame) {
	size := 1
	for i := range frames {
		size += frames[i].Size()
	}
	c := codec.Writer(make([]byte, 0, size))
	c.Tag(carry)
	for i := range frames {
		frames[i].Code(&c)
	}
	f.bundle, f.Bundled, f.Ops = true, frames, c.Rest()
}

// IsBundle is true of a bundle's Excerpt too, which has no Bundled frames.
func (f *Frame) IsBundle() bool { return f.bundle }

// unbundle parses a bundle's operations, and reports whether they are well formed.
func (f *Frame) unbundle() bool {
	const usualFrame = 192
	c := codec.Reader(f.Ops)
	c.Tag(carry)
	f.Bundled = make([]Frame, 0, min(len(f.Ops), MaxBundle)/usualFrame+1)
	for len(c.Rest()) > 0 {
		if c.Rest()[0] == bundleLayout || len(f.Bundled) > 0 && len(f.Ops) > MaxBundle {
			return false
		}
		f.Bundled = append(f.Bundled, Frame{})
		f.Bundled[len(f.Bundled)-1].Code(&c)
	}
	return c.Err() == nil && len(f.Bundled) > 0
}

// WithBundled yields each frame, and after a bundle the frames in it.
func WithBundled(frames []Frame) iter.Seq2[int, *Frame] { return withBundled(frames, true) }

// WithSigned is WithBundled without the unsigned frames in bundles. Each of the rest needs a true signature, and their MACs are in this order.
func WithSigned(frames []Frame) iter.Seq2[int, *Frame] { return withBundled(frames, false) }

func withBundled(frames []Frame, unsigned bool) iter.Seq2[int, *Frame] {
	return func(yield func(int, *Frame) bool) {
		n := 0
		for i := range frames {
			if !yield(n, &frames[i]) {
				return
			}
			n++
			for j := range frames[i].Bundled {
				if !unsigned && frames[i].Bundled[j].Unsigned() {
					continue
				}
				if !yield(n, &frames[i].Bundled[j]) {
					return
				}
				n++
			}
		}
	}
}

// CountWithBundled is how many frames WithBundled yields.
func CountWithBundled(frames []Frame) int {
	n := len(frames)
	for i := range frames {
		n += len(frames[i].Bundled)
	}
	return n
}

// CountSigned is how many frames WithSigned yields.
func CountSigned(frames []Frame) (n int) {
	for i := range frames {
		n += frames[i].Signatures()
	}
	return n
}

// Signatures counts the frame's own, and those of the frames in it.
func (f *Frame) Signatures() int {
	n := 1
	for i := range f.Bundled {
		if !f.Bundled[i].Unsigned() {
			n++
		}
	}
	return n
}

// A skipped frame's position in its bundle takes this many bits of its outcome's operation.
const positionBits = 16

// SkippedOp is the operation under which a gateway's part says why the ith frame of a bundle was skipped.
func SkippedOp(bundle uint64, i int) uint64 { return bundle<<positionBits | uint64(i) }

// SkippedFrame is the inverse of SkippedOp.
func SkippedFrame(op uint64) (bundle uint64, i int) {
	return op >> positionBits, int(op % (1 << positionBits))
}
