package pack

import (
	"bytes"
	"encoding/binary"
	"testing"
)

// zeros is a frame with so many blocks of 128 KiB. It states its size only if one is given.
func zeros(blocks int, stated uint64) []byte {
	frame := []byte{0x28, 0xb5, 0x2f, 0xfd, 0, 0x38}
	if stated != 0 {
		frame = binary.LittleEndian.AppendUint64(frame, stated)
		frame[4] = 0xc0
	}
	for range blocks {
		frame = append(frame, 2, 0, 0x10, 0)
	}
	frame[len(frame)-4] |= 1
	return frame
}

func TestAFrameExpandsOnlyToTheSizeThatItStates(t *testing.T) {
	if got, err := Expand(nil, zeros(8, 1<<20)); err != nil || len(got) != 1<<20 {
		t.Fatalf("a sound frame gives %d bytes, %v", len(got), err)
	}
	for name, frame := range map[string][]byte{
		"no size":        zeros(8, 0),
		"a false size":   zeros(8, 1<<17),
		"a second frame": append(zeros(1, 1<<17), zeros(8, 1<<20)...),
		"a huge size":    zeros(1<<14, 2<<30),
	} {
		if got, err := Expand(nil, frame); err == nil {
			t.Errorf("a frame with %s gives %d bytes", name, len(got))
		}
	}
}

func TestEveryRecordThatIsWrittenExpands(t *testing.T) {
	var room []byte
	for _, size := range []int{0, 1, 255, 256, 257, 1023, 1024, 1025, 65791, 65792, 128 << 10, 9 << 20, 300} {
		record := bytes.Repeat([]byte("ledger "), size)[:size]
		var err error
		if room, err = Expand(room, newPacker().EncodeAll(record, nil)); err != nil || !bytes.Equal(room, record) {
			t.Errorf("%d bytes become %d (%v)", size, len(room), err)
		}
	}
}
