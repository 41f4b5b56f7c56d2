package books

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has what a client and a book's keeper say to each other. A TLS link carries one Request, and Replies up to one that is Last.

// Question asks for a record's writes in a period.
type Question struct {
	Name string
	Period
	// Around also asks for the writes just outside the period, which prove its ends.
	Around bool
	// After, if set, is a line of the period that the asker has, with all before it.
	After Cursor
	// UpToGap ends the answer at the first gap.
	UpToGap bool
}

// Cursor names one of a record's writes.
type Cursor struct{ Batch, Version uint64 }

// Code implements codec.Format.
func (k *Cursor) Code(c *codec.Coder) {
	codec.U64(c, &k.Batch)
	codec.U64(c, &k.Version)
}

// Cursor names the line.
func (l *Line) Cursor() Cursor { return Cursor{l.Seal.Batch().Index, l.Version()} }

// CheckName refuses what is no record's name.
func CheckName(name string) error {
	if name == "" || len(name) > wire.MaxName || wire.IsOnce(name) {
		return fmt.Errorf("a record's name has 1 to %d bytes, and the first is not zero", wire.MaxName)
	}
	return nil
}

// CheckID refuses what is no Once id.
func CheckID(id string) error {
	if id == "" || len(id) >= wire.MaxName {
		return fmt.Errorf("a Once id has 1 to %d bytes", wire.MaxName-1)
	}
	return nil
}

// Request is a Question or, if its name is an id's record, asks for that job. Around then asks for the writes before the job's.
type Request struct{ Question }

const requestVersion = 1

// Code implements codec.Format.
func (r *Request) Code(c *codec.Coder) {
	c.Tag(requestVersion)
	c.String(&r.Name)
	r.Period.Code(c)
	c.Bool(&r.Around)
	r.After.Code(c)
}

// Refusal is why a keeper gives no answer, or no more of one.
type Refusal uint8

// The refusals.
const (
	Invalid Refusal = iota + 1
	Denied
	Unavailable
)

// Reply has one of its fields set. One with none says that the keeper is still at work.
type Reply struct {
	Line  *Line
	Job   *Job
	Reach *Reach
	// Refusal comes with the Reason.
	Refusal Refusal
	Reason  string
}

// Last reports whether the reply ends its answer.
func (r *Reply) Last() bool { return r.Reach != nil || r.Refusal != 0 }

// Code implements codec.Format.
func (r *Reply) Code(c *codec.Coder) {
	codec.Optional(c, &r.Line, (*Line).Code)
	codec.Optional(c, &r.Job, (*Job).Code)
	codec.Optional(c, &r.Reach, (*Reach).Code)
	codec.U8(c, &r.Refusal)
	c.String(&r.Reason)
}

// The most bytes in each kind of message. A job has at most a request's records, each with up to three values and two proofs.
const (
	MaxRequest = 1 << 12
	MaxReply   = 1 << 28
)

// Send writes a message after its length.
func Send(out io.Writer, m codec.Format) error {
	b := codec.Append(make([]byte, 4, 1<<12), m)
	binary.BigEndian.PutUint32(b, uint32(len(b)-4))
	_, err := out.Write(b)
	return err
}

// Receive reads one. It takes memory only as bytes arrive.
func Receive(in io.Reader, m codec.Format, limit uint32) error {
	var length uint32
	if err := binary.Read(in, binary.BigEndian, &length); err != nil {
		return err
	} else if length > limit {
		return errors.Join(codec.ErrMalformed, fmt.Errorf("a message of %d bytes", length))
	}
	b, err := io.ReadAll(io.LimitReader(in, int64(length)))
	if err == nil && len(b) < int(length) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	return codec.Decode(b, m)
}
