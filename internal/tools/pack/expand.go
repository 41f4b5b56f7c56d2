package pack

import (
	"fmt"

	"github.com/klauspost/compress/zstd"
)

const (
	// The largest record is a stretch of log whose leader has left all it can unsettled, which is under 1.2 GiB.
	maxExpanded = 3 << 29
	// The encoder states the size of every frame from this one up.
	leastStated = 256
)

// It cannot fail with these options.
var unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))

// Expand decompresses a zstd frame, into room if that is large enough. It takes only the memory that the frame states, within a limit.
func Expand(room, frame []byte) ([]byte, error) {
	var h zstd.Header
	if err := h.Decode(frame); err != nil {
		return nil, fmt.Errorf("the file is damaged: %w", err)
	} else if h.FrameContentSize > maxExpanded {
		return nil, fmt.Errorf("the file is damaged: it has a record of %d bytes", h.FrameContentSize)
	}
	size := int(h.FrameContentSize) + leastStated
	if cap(room) < size {
		room = make([]byte, 0, size)
	}
	expanded, err := unpacker.DecodeAll(frame, room[:0:size])
	if err != nil {
		return nil, fmt.Errorf("the file is damaged: %w", err)
	}
	return room[:len(expanded)], nil
}
