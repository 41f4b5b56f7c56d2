// Package codec lets one function describe a format for both writing and
// reading, so that the two cannot drift apart. Integers are big-endian and of
// fixed width, so a value has exactly one encoding.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"
)

// ErrMalformed means that bytes are not the encoding of any value.
var ErrMalformed = errors.New("malformed")

// Coder visits the fields of a value. After an error, reads leave zeros.
type Coder struct {
	buf     []byte // what has been written, or is left to read
	reading bool
	err     error
	sink    func([]byte) // see Stream
}

// Format is a value that can describe itself to a Coder.
type Format interface{ Code(c *Coder) }

// Func makes a Format of a function.
type Func func(*Coder)

// Code implements Format.
func (f Func) Code(c *Coder) { f(c) }

// Writer returns a Coder that appends to b. Unlike Append, it need not allocate.
func Writer(b []byte) Coder { return Coder{buf: b} }

// Reader returns a Coder that reads b.
func Reader(b []byte) Coder { return Coder{buf: b, reading: true} }

// Append appends v's encoding to b.
func Append(b []byte, v Format) []byte {
	c := Writer(b)
	v.Code(&c)
	return c.buf
}

// Stream gives sink v's encoding in pieces, each valid for that call only. It copies none that v passes
// to Piece. It gathers the others in scratch, and returns that for the next use.
func Stream(scratch []byte, v Format, sink func([]byte)) []byte {
	c := Coder{buf: scratch[:0], sink: sink}
	v.Code(&c)
	sink(c.buf)
	return c.buf
}

// Piece writes bytes that may be many, with no length. It is not for reading.
func (c *Coder) Piece(b []byte) {
	if c.sink == nil {
		c.buf = append(c.buf, b...)
		return
	}
	c.sink(c.buf)
	c.sink(b)
	c.buf = c.buf[:0]
}

// Decode reads all of b into v, which keeps references into b.
func Decode(b []byte, v Format) error {
	rest, err := DecodeFirst(b, v)
	if err == nil && len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes too long", ErrMalformed, len(rest))
	}
	return err
}

// DecodeFirst reads v from the start of b and returns the rest.
func DecodeFirst(b []byte, v Format) ([]byte, error) {
	c := Reader(b)
	v.Code(&c)
	return c.buf, c.err
}

// Reading reports whether the fields are being filled in.
func (c *Coder) Reading() bool { return c.reading }

// Require makes a read fail unless ok.
func (c *Coder) Require(ok bool, problem string) {
	if !ok && c.reading && c.err == nil {
		c.buf, c.err = nil, fmt.Errorf("%w: %s", ErrMalformed, problem)
	}
}

// Take reads n bytes without a copy, or returns nil.
func (c *Coder) Take(n int) []byte {
	if n > len(c.buf) {
		c.Require(false, "cut short")
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

// Fixed codes bytes of a known length.
func (c *Coder) Fixed(b []byte) {
	if c.reading {
		copy(b, c.Take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

// Bytes codes a 32-bit length and that many bytes.
func (c *Coder) Bytes(b *[]byte) {
	n := uint32(len(*b))
	U32(c, &n)
	if c.reading {
		*b = c.Take(int(n))
	} else {
		c.buf = append(c.buf, *b...)
	}
}

// String codes text like Bytes.
func (c *Coder) String(s *string) {
	b := []byte(*s)
	c.Bytes(&b)
	if c.reading {
		*s = string(b)
	}
}

// Bool codes one byte, 0 or 1.
func (c *Coder) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	U8(c, &b)
	if c.reading {
		c.Require(b <= 1, "a flag is neither 0 nor 1")
		*v = b == 1
	}
}

// Tag codes a byte that can have only one value.
func (c *Coder) Tag(tag uint8) {
	got := tag
	U8(c, &got)
	c.Require(got == tag, "unexpected tag")
}

// U8 codes one byte.
func U8[T ~uint8](c *Coder, v *T) {
	if !c.reading {
		c.buf = append(c.buf, uint8(*v))
	} else if b := c.Take(1); b != nil {
		*v = T(b[0])
	}
}

// U16 codes two bytes.
func U16[T ~uint16](c *Coder, v *T) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint16(c.buf, uint16(*v))
	} else if b := c.Take(2); b != nil {
		*v = T(binary.BigEndian.Uint16(b))
	}
}

// U32 codes four bytes; a signed value is in two's complement.
func U32[T ~uint32 | ~int32](c *Coder, v *T) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint32(c.buf, uint32(*v))
	} else if b := c.Take(4); b != nil {
		*v = T(binary.BigEndian.Uint32(b))
	}
}

// U64 codes eight bytes; a signed value is in two's complement.
func U64[T ~uint64 | ~int64](c *Coder, v *T) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint64(c.buf, uint64(*v))
	} else if b := c.Take(8); b != nil {
		*v = T(binary.BigEndian.Uint64(b))
	}
}

// List codes a 32-bit count and each element. At first it takes no more than twice the room of
// the input, and then grows as elements really arrive, so a false count allocates little.
func List[S ~[]T, T any](c *Coder, list *S, each func(*T, *Coder)) {
	n := uint32(len(*list))
	U32(c, &n)
	if c.reading {
		*list = slices.Grow(S(nil), min(int(n), 2*len(c.buf)/int(unsafe.Sizeof((*list)[0]))))
	}
	for i := uint32(0); i < n && c.err == nil; i++ {
		if c.reading {
			if i >= 256 && int(i) == cap(*list) {
				*list = slices.Grow(*list, int(min(i, n-i))) // append would copy a long list five times over
			}
			var zero T
			*list = append(*list, zero)
		}
		each(&(*list)[i], c)
	}
}

// Optional codes a flag and, if it is set, the value.
func Optional[T any](c *Coder, v **T, code func(*T, *Coder)) {
	present := *v != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.reading {
		*v = new(T)
	}
	code(*v, c)
}

// ByteLists codes a List of byte strings. It makes room at once for as many as
// can follow: grown by steps, a list of empty ones would cost 30 times its input.
func (c *Coder) ByteLists(list *[][]byte) {
	n := uint32(len(*list))
	U32(c, &n)
	if c.reading {
		c.Require(uint64(n) <= uint64(len(c.buf)/4), "cut short")
		*list = nil
		if n > 0 && c.err == nil {
			*list = make([][]byte, n)
		}
	}
	for i := range *list {
		c.Bytes(&(*list)[i])
	}
}

// U64s codes a list of 64-bit integers.
func U64s[T ~uint64 | ~int64](c *Coder, list *[]T) {
	List(c, list, func(v *T, c *Coder) { U64(c, v) })
}

// Nested codes a value after its length, so that a reader can skip it.
func (c *Coder) Nested(code Func) {
	var b []byte
	if !c.reading {
		b = Append(nil, code)
	}
	if c.Bytes(&b); c.reading && c.err == nil {
		c.err = Decode(b, code)
	}
}

// Rest returns what is left to read, which is nothing after an error, or all
// that has been written.
func (c *Coder) Rest() []byte { return c.buf }

// Err returns the first error in reading.
func (c *Coder) Err() error { return c.err }
