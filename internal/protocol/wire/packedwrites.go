package wire

import "github.com/lockledger/lockledger/internal/base/codec"

// PackedWrites stay encoded until they are applied, since a deletion takes sixteen times its length as a Write.
type PackedWrites struct {
	encoded []byte
	count   uint16
	values  int32
}

// PackWrites copies the writes.
func PackWrites(writes []Write) PackedWrites {
	if len(writes) == 0 {
		return PackedWrites{}
	}
	c := codec.Writer(make([]byte, 0, writesSize(writes)))
	codeWrites(&c, &writes)
	return PackedWrites{c.Rest()[2:], uint16(len(writes)), int32(values(writes))}
}

// Len is how many there are.
func (p *PackedWrites) Len() int { return int(p.count) }

// Unpack returns writes that point into p.
func (p *PackedWrites) Unpack() []Write {
	writes, c, list := make([]Write, p.count), codec.Reader(p.encoded), writeList{}
	for i := range writes {
		list.code(&c, &writes[i])
	}
	return writes
}

func (p *PackedWrites) code(c *codec.Coder) {
	if codec.U16(c, &p.count); !c.Reading() {
		c.Piece(p.encoded)
		return
	}
	c.Require(p.count <= MaxRecords, "too many records")
	start, list := c.Rest(), writeList{}
	for i := uint16(0); i < p.count && c.Err() == nil; i++ {
		list.code(c, new(Write))
		p.encoded, p.values = start[:len(start)-len(c.Rest())], int32(list.values)
	}
}
