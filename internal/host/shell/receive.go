package shell

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file puts messages together from a connection's bytes. Any step may stop
// with errDry, and goes on from there when it is called again, so no goroutine has to wait for the rest.

const (
	// A length prefix alone earns a buffer of this fraction of the sender's
	// limit: 64 KiB for a client. Each time that is filled, it grows by a factor.
	firstFraction = 128
	growth        = 8
)

var errStrayPiece = errors.New("a piece does not fit the message that it continues")

// receiving is how far a connection's messages have come.
type receiving struct {
	prefix        [prefixBytes]byte
	prefixed      int // how much of prefix has come
	control, bulk body
	into          *body // the one that the next bytes belong to, or nil before a prefix
	until         int   // its length at the end of those bytes
}

// body is a message that has begun.
type body struct {
	tag        [1]byte
	bytes      []byte // the message will keep these
	size, have int
	skipped    bool // its bytes are thrown away
	// long, if set, has room for a client's message, and keeps the bytes.
	long *longMessage
}

// midway reports whether part of a message has come.
func (r *receiving) midway() bool { return r.prefixed > 0 || r.into != nil || r.bulk.size > 0 }

// Receive waits for the next message. If ctx ends first, so does the connection.
func (c *Conn) Receive(ctx context.Context) (wire.Message, error) {
	defer context.AfterFunc(ctx, func() { c.Close() })()
	for {
		c.socket.allow(readAheadBytes, true)
		var m wire.Message
		_, err := c.readHead(func() bool { return false })
		if err == nil {
			m, err = c.readBody()
		}
		switch {
		case m != nil:
			return m, nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err != nil && !errors.Is(err, errDry):
			return nil, err
		}
	}
}

// readHead returns the message that readBody will add to. That is skipped if no honest peer would send it: see wire.MaySend.
func (c *Conn) readHead(dismissed func() bool) (*body, error) {
	b, err := c.readPrefix()
	if err != nil || b.have > 0 || b.size == 0 {
		return b, err
	}
	n, err := c.tls.Read(b.tag[:])
	if b.have = n; n > 0 {
		b.bytes, b.skipped = b.tag[:], !wire.MaySend(c.peer, c.self, dismissed(), b.tag[0], b.size)
	}
	return b, err
}

func (c *Conn) readPrefix() (*body, error) {
	r := &c.receiving
	if r.into != nil {
		return r.into, nil
	}
	for r.prefixed < prefixBytes {
		n, err := c.tls.Read(r.prefix[r.prefixed:])
		if r.prefixed += n; err != nil {
			return nil, err
		}
	}
	prefix := binary.BigEndian.Uint32(r.prefix[:])
	size := int(prefix &^ pieceFlag)
	switch r.prefixed = 0; {
	case size > c.maxIn:
		return nil, fmt.Errorf("%w: %d bytes, limit %d", errTooLarge, size, c.maxIn)
	case prefix&pieceFlag == 0:
		r.into, r.until = &r.control, size
	case r.bulk.size != 0 && r.bulk.size != size:
		return nil, errStrayPiece
	default:
		r.into, r.until = &r.bulk, min(r.bulk.have+core.PieceBytes, size)
	}
	r.into.size = size
	return r.into, nil
}

// readBody reads what follows a prefix. It returns no message after a piece that is not the last, or for one that is skipped.
func (c *Conn) readBody() (m wire.Message, err error) {
	r, b := &c.receiving, c.receiving.into
	if err := c.readUntil(b, r.until); err != nil {
		return nil, err
	}
	if r.into = nil; b.have < b.size {
		return nil, nil
	}
	if b.long != nil {
		if b.bytes, b.skipped = b.long.whole(); b.skipped {
			b.long.done()
		}
	}
	if !b.skipped {
		m, err = wire.Decode(b.bytes)
	} else if b.long != nil && !b.long.skippable {
		err = errDisplaced // so that the core gets nothing after the gap
	}
	*b = body{}
	return m, err
}

// readUntil reads until a message has so many bytes.
func (c *Conn) readUntil(b *body, until int) error {
	if b.skipped || b.long != nil {
		return c.readAside(b, until)
	}
	for b.have < until {
		if b.have == cap(b.bytes) {
			b.grow(min(b.size, max(c.maxIn/firstFraction, growth*b.have)))
		}
		n, err := c.tls.Read(b.bytes[b.have:min(cap(b.bytes), until)])
		if b.bytes, b.have = b.bytes[:b.have+n], b.have+n; err != nil {
			return err
		}
	}
	return nil
}

var scratches = sync.Pool{New: func() any { return new([4 << 10]byte) }}

// readAside is readUntil through a small buffer, so that a reader that waits for a sender keeps no dropped message in memory.
func (c *Conn) readAside(b *body, until int) error {
	scratch, _ := scratches.Get().(*[4 << 10]byte)
	defer scratches.Put(scratch)
	if b.long != nil && b.bytes != nil {
		b.long.add(b.bytes) // the tag
		b.bytes = nil
	}
	for b.have < until {
		n, err := io.ReadFull(c.tls, scratch[:min(len(scratch), until-b.have)]) // only a spell's first read can wait
		if b.have += n; b.long != nil {
			b.long.add(scratch[:n])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *body) grow(room int) { b.bytes = append(make([]byte, 0, room), b.bytes...) }
