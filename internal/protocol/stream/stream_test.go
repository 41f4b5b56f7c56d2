package stream

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

func unhex(s string) []byte {
	b, err := hex.DecodeString(strings.ReplaceAll(s, " ", ""))
	if err != nil {
		panic(err)
	}
	return b
}

// The bytes are written from docs/stream.md, and begin with the kind.
var calls = map[string]Call{
	"01 00000001 0001 0001 74":                    {Kind: Hello, Number: 1, Version: 1, Text: "t"},
	"02 00000002 0000 0002 01 0001 61 02 0001 62": {Kind: Acquire, Number: 2, Locks: []Lock{{lock.Shared, "a"}, {lock.Exclusive, "b"}}},
	"02 00000003 00fd 00000009 0001 0001 6a 0000000000000005 00000064 000003e8 0000000000000007 0001 6c 0000": {
		Kind: Acquire, Number: 3, Options: Options{Flags: 0xfd, TimeoutMs: 9, IDs: []ID{{"j", 5}}, HoldMs: 100, LeaseMs: 1000, MaxAgeMs: 7, Label: "l"},
	},
	"04 00000004 0000 00000002 0002 0001 61 00000000 0001 62 ffffffff": {
		Kind: Commit, Number: 4, Grant: 2, Changes: []Change{{Action: Put, Name: "a", Value: []byte{}}, {Action: Put, Name: "b"}},
	},
	"09 00000005 0000 0001 01 07 0001 61 ffffffffffffffff 0000000000000000 0000000000000003": {
		Kind: Apply, Number: 5, Changes: []Change{{Action: Add, Conditions: AtLeast | IfVersion | IfExists, Name: "a", Amount: -1, Version: 3}},
	},
	"0c 00000006 0000 0004 4c697374 7b7d": {Kind: Other, Number: 6, Text: "List", JSON: []byte("{}")},
	"0d 00000006":                         {Kind: Cancel, Number: 6},
}

func TestCallsAreAsTheManualSays(t *testing.T) {
	for text, want := range calls {
		var got Call
		if err := got.Parse(unhex(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s reads as %+v, %v", text, got, err)
		}
		if b := want.Append(nil); !bytes.Equal(b[lengthSize:], unhex(text)) {
			t.Errorf("%s is written as %x", text, b)
		}
	}
}

func TestAnswersAreAsTheManualSays(t *testing.T) {
	for text, want := range map[string]Answer{
		"80 00000002 00001388 0000000000000001 0000000000000002 00000001 78 ee": {ValidMs: 5000, Records: []Record{{1, 2, []byte("x")}}, Proof: []byte{0xee}},
		"81 00000002 09 00 0001 72 0001 6d 0001 0001 61 0000000000000001 0000000000000000 ffffffff": {
			Failure: &Failure{Code: 9, Reason: "r", Message: "m", Unmet: []Unmet{{"a", Record{Version: 1}}}}, Proof: []byte{},
		},
	} {
		var got Answer
		if err := got.Parse(unhex(text), Acquire, 1); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s reads as %+v, %v", text, got, err)
		}
		if b := want.Append(nil, Acquire, 2); !bytes.Equal(b[lengthSize:], unhex(text)) {
			t.Errorf("%s is written as %x", text, b)
		}
	}
}

func TestTheReaderSplitsAnyPiecesAndShrinks(t *testing.T) {
	var sent []byte
	sizes := []int{0, 600, 1 << 20, 3, 70_000, 0, 0}
	for _, size := range sizes {
		sent = (&Call{Kind: Other, JSON: make([]byte, size)}).Append(sent)
	}
	for _, from := range []io.Reader{bytes.NewReader(sent), iotest.OneByteReader(bytes.NewReader(sent)), iotest.DataErrReader(bytes.NewReader(sent))} {
		in, got := Reader{From: from, Max: MaxCall}, []int{}
		for err := error(nil); err == nil; err = in.Fill() {
			for m, _ := in.Next(); m != nil; m, _ = in.Next() {
				var call Call
				if err := call.Parse(m); err != nil {
					t.Fatal(err)
				}
				got = append(got, len(call.JSON))
			}
		}
		if !reflect.DeepEqual(got, sizes) || cap(in.buf) > 2*busyBuffer {
			t.Errorf("read %v, and kept %d bytes", got, cap(in.buf))
		}
	}
}

func TestALengthOutOfRangeIsRefusedAtOnce(t *testing.T) {
	for _, length := range []string{"00000004", "00800001", "ffffffff"} {
		in := Reader{From: bytes.NewReader(unhex(length)), Max: MaxCall}
		_ = in.Fill()
		if _, err := in.Next(); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("the length %s gave %v", length, err)
		}
	}
}

func FuzzCall(f *testing.F) {
	for text := range calls {
		f.Add(unhex(text))
	}
	f.Fuzz(func(t *testing.T, m []byte) {
		var call Call
		if len(m) < headSize || call.Parse(m) != nil {
			return
		}
		_ = call.CheckOptions()
		if again := call.Append(nil)[lengthSize:]; !bytes.Equal(again, m) {
			t.Errorf("%x is written as %x", m, again)
		}
	})
}
