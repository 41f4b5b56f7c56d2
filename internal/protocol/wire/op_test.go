package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

func isPlain(op *Op) bool {
	named := (op.Verb == Acquire || op.Verb == Get) && len(op.Claims) <= EarlierMaxRecords && IDs(op.Claims) == 0
	return (named || op.Verb == Release) && !op.Echoes()
}

// Next and Plain each have a way of their own for the usual operations, which must read and refuse the same as Code.
func TestNextAgreesWithCodeWhicheverByteIsChangedOrCut(t *testing.T) {
	compare := func(b []byte) {
		t.Helper()
		var next, code Op
		n, c := codec.Reader(b), codec.Reader(b)
		ok := next.Next(&n)
		code.Code(&c)
		if ok != (c.Err() == nil) || !bytes.Equal(n.Rest(), c.Rest()) || !reflect.DeepEqual(next, code) {
			t.Fatalf("%x: Next gives %+v, %v, and Code %+v, %v", b, next, ok, code, c.Err())
		}
		var plain Plain
		var filled Op
		end, _ := plain.Read(b, 0, 1)
		if end > 0 {
			plain.Fill(&filled, &plain.Ops[0], b)
		}
		if (end > 0) != (ok && isPlain(&code)) || end > 0 && (end != len(b)-len(c.Rest()) || !reflect.DeepEqual(filled, code)) {
			t.Fatalf("%x: a Plain gives %+v in %d bytes, and Code %+v, %v", b, filled, end, code, c.Err())
		}
	}
	for _, op := range []Op{
		{Verb: Release, Number: 1 << 60},
		{Verb: Acquire, Number: 7, Nonce: Nonce{3: 1}, Claims: []Claim{{lock.Exclusive, []byte("a")}}},
		{Verb: Commit, Number: 7, Nonce: Nonce{1, 15: 2}, Writes: []Write{{Claim: 0, Value: []byte("a")}}},
		{Verb: Apply, Number: 9, Nonce: Nonce{1}, Deadline: 5, Claims: []Claim{{lock.Exclusive, []byte("a")}}, Plan: &Plan{Changes: []Change{{Action: Add}}}},
		{Verb: Acquire, Number: 7, Claims: []Claim{{lock.Exclusive, []byte("a")}}},
		{Verb: Acquire, Number: 7, Claims: []Claim{{lock.Shared, []byte("a")}, {lock.Exclusive, []byte("b")}}},
		{Verb: Commit, Number: 7, Writes: []Write{{Claim: 0, Value: []byte("a")}, {Claim: 2, Value: []byte{}}, {Claim: 3, Value: []byte("bc")}}},
		{Verb: Get, Number: 8, Claims: []Claim{{lock.Shared, bytes.Repeat([]byte("b"), MaxName)}}},
		{Verb: Apply, Number: 9, Claims: []Claim{{lock.Exclusive, []byte("a")}}, Plan: &Plan{Cited: 3, Changes: []Change{{Action: Add, Amount: 1 << 63}}}},
		{
			Verb: Apply, Number: 10,
			Claims: []Claim{{lock.Exclusive, []byte(OncePrefix + "id")}, {lock.Exclusive, []byte("a")}, {lock.Exclusive, []byte("b")}},
			Plan: &Plan{Cited: 4, Memo: Memo{1, 11: 2}, Changes: []Change{
				{Action: Spend}, {Action: Subtract, IfExists: true, Amount: 5, Floor: -6}, {Action: Add, Amount: 7, Floor: 8},
			}},
		},
		{
			Verb: Apply, Number: 11, Terms: []Terms{{Issued: 1 << 60}, {Since: Since{5, 6, true}}},
			Claims: []Claim{{lock.Exclusive, []byte(OncePrefix + "a")}, {lock.Exclusive, []byte(OncePrefix + "b")}},
			Plan:   &Plan{Cited: NoWindow, Memo: CallOff, Changes: []Change{{Action: Spend}, {Action: Spend}}},
		},
	} {
		encoded := codec.Append(nil, &op)
		whole := slices.Concat(encoded, make([]byte, 2*MaxName))
		for end := 1; end <= len(whole); end++ {
			compare(whole[:end])
		}
		for at := range max(min(len(encoded), 128), 17) {
			for v := range 256 {
				changed := bytes.Clone(whole)
				changed[at] = byte(v)
				compare(changed)
			}
		}
	}
}

func TestNextAgreesWithCodeAtTheLimits(t *testing.T) {
	ops := func(n, value int) []Op {
		all := []Op{{Verb: Acquire}, {Verb: Get}, {Verb: Commit}}
		for i := range n {
			claim := Claim{lock.Shared, []byte{1, byte(i >> 8), byte(i)}}
			all[0].Claims, all[1].Claims = append(all[0].Claims, claim), append(all[1].Claims, claim)
			all[2].Writes = append(all[2].Writes, Write{Claim: uint16(i), Value: make([]byte, value)})
		}
		return all
	}
	const full = MaxRequest / MaxValue
	for _, op := range slices.Concat(ops(0, 0), ops(EarlierMaxRecords, 0), ops(EarlierMaxRecords+1, 0), ops(MaxRecords, 1), ops(MaxRecords+1, 1), ops(MaxGet, 0), ops(MaxGet+1, 0), ops(1, MaxValue+1), ops(full, MaxValue), ops(full+1, MaxValue)) {
		b := codec.Append(nil, &op)
		if end, _ := new(Plain).Read(b, 0, MaxPlain); (end > 0) != (isPlain(&op) && len(op.Claims) > 0) {
			t.Errorf("verb %d with %d claims: a Plain reads %d bytes", op.Verb, len(op.Claims), end)
		}
		if read, err := new(Op).ReadUnder(Rules, b) > 0, codec.Decode(b, new(Op)); read != (err == nil) {
			t.Errorf("verb %d with %d claims and %d writes: read %v, and Code gives %v", op.Verb, len(op.Claims), len(op.Writes), read, err)
		}
	}
}
