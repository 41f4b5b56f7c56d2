package wire

import (
	"bytes"
	"reflect"
	"runtime"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// takenBy returns the bytes that f has allocated, and those that its result keeps.
func takenBy(f func() any) (allocated, kept int) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	result := f()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(result)
	return int(after.TotalAlloc - before.TotalAlloc), int(after.HeapAlloc) - int(before.HeapAlloc)
}

// eachList makes each list within v long in turn, and calls try.
func eachList(v reflect.Value, path string, depth int, try func(path string)) {
	switch {
	case !v.CanSet() || depth == 0:
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			eachList(value, path+"."+field.Name, depth-1, try)
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		for _, n := range []int{20_000, 1} {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
			for _, element := range v.Seq2() {
				if element.Kind() == reflect.Pointer {
					element.Set(reflect.New(element.Type().Elem()))
				} else if f, ok := reflect.TypeAssert[*Frame](element.Addr()); ok {
					f.Number = 2
				}
			}
			try(path)
		}
		eachList(reflect.Indirect(v.Index(0)), path, depth-1, try)
		v.SetZero()
	}
}

func TestNoListSwellsAMessage(t *testing.T) {
	for _, kind := range messages[1:] {
		v := reflect.New(reflect.TypeOf(kind).Elem())
		m, _ := reflect.TypeAssert[Message](v)
		eachList(v.Elem(), v.Elem().Type().Name(), 6, func(path string) {
			encoded := Append(nil, m)
			_, taken := takenBy(func() any {
				m, _ := Decode(encoded)
				return m
			})
			if taken > 3*len(encoded)+64<<10 {
				t.Errorf("%s takes %.1f times its length", path, float64(taken)/float64(len(encoded)))
			}
		})
	}
}

func TestADeliveryOfEmptyPartsStillProvesItsLie(t *testing.T) {
	sent, got := &Delivery{Parts: make([][]byte, 1000)}, new(Delivery)
	sent.Parts[0], sent.Parts[500] = make([]byte, StampSize), []byte("x")
	if err := codec.Decode(codec.Append(nil, sent), got); err != nil || got.leaf() != sent.leaf() || len(got.Parts) != 2 {
		t.Errorf("it has %d parts, or is no longer what was signed (%v)", len(got.Parts), err)
	}
}

func TestNoPartSwells(t *testing.T) {
	entry := codec.Append(nil, &Entry{Step: lock.Step{Kind: lock.Released, Mode: lock.Shared, Ticket: 1}, After: lock.Summary{Next: 2}})
	outcome := codec.Append(nil, &Outcome{Answer: Done})
	for _, items := range [][]byte{entry, outcome, append(outcome, entry...)} {
		encoded := append(codec.Append(nil, new(Stamp)), bytes.Repeat(items, 70_000)...)
		taken, _ := takenBy(func() any {
			p, err := ParsePart(encoded)
			if err != nil {
				t.Fatal(err)
			}
			return p
		})
		if taken > 6*len(encoded) {
			t.Errorf("with garbage, items of %d bytes take %.1f times their length", len(items), float64(taken)/float64(len(encoded)))
		}
	}
}
