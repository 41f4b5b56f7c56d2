package stream

import (
	"github.com/lockledger/lockledger/internal/base/codec"
)

// Answer is the body of a Done or Failed.
type Answer struct {
	Failure *Failure // if set, only Proof is beside it

	ValidMs uint32   // Acquire, Renew
	Records []Record // Acquire, Get, Apply
	Proof   []byte   // or Other's JSON, or the hand-over

	Version  uint16 // Hello
	MaxCalls uint32 // Hello
	NowUs    uint64 // Stamp
	BehindMs uint32 // Stamp
}

// Record is one as a call found or left it.
type Record struct {
	Version, Token uint64
	Value          []byte // nil if it has none
}

func (r *Record) code(c *codec.Coder) {
	codec.U64(c, &r.Version)
	codec.U64(c, &r.Token)
	codeValue(c, &r.Value)
}

// Code is gRPC's number for a kind of error.
type Code uint8

// Failure is a call's error.
type Failure struct {
	Code           Code
	MayHaveWritten bool
	Reason         string
	Message        string
	Unmet          []Unmet
}

// Unmet is a record that has failed a condition.
type Unmet struct {
	Name string
	Record
}

func (f *Failure) code(c *codec.Coder) {
	codec.U8(c, &f.Code)
	c.Bool(&f.MayHaveWritten)
	codeText(c, &f.Reason)
	codeText(c, &f.Message)
	codeCount(c, &f.Unmet)
	for i := range f.Unmet {
		codeText(c, &f.Unmet[i].Name)
		f.Unmet[i].code(c)
	}
}

// Append appends the message that answers a call of some kind.
func (a *Answer) Append(b []byte, to Kind, number uint32) []byte {
	return a.AppendWith(b, to, number, func(b []byte) []byte { return b })
}

// AppendWith is Append for an answer whose proof is written in place.
func (a *Answer) AppendWith(b []byte, to Kind, number uint32, appendProof func([]byte) []byte) []byte {
	kind := Done
	if a.Failure != nil {
		kind = Failed
	}
	c := begin(b, kind, number)
	a.code(&c, to)
	c = codec.Writer(appendProof(c.Rest()))
	return end(&c, len(b))
}

// Parse reads the Done or Failed for a call of some kind, which expects so many records. Values and Proof keep referring to the message.
func (a *Answer) Parse(m Message, to Kind, records int) error {
	if *a = (Answer{Records: a.Records[:0]}); m.Kind() == Failed {
		a.Failure = new(Failure)
	} else {
		a.Records = append(a.Records, make([]Record, records)...)
	}
	c := m.body()
	a.code(&c, to)
	return c.Err()
}

func (a *Answer) code(c *codec.Coder, to Kind) {
	switch {
	case a.Failure != nil:
		a.Failure.code(c)
	case to == Hello:
		codec.U16(c, &a.Version)
		codec.U32(c, &a.MaxCalls)
	case to == Stamp:
		codec.U64(c, &a.NowUs)
		codec.U32(c, &a.BehindMs)
	case to == Acquire || to == Renew:
		codec.U32(c, &a.ValidMs)
	}
	for i := range a.Records {
		a.Records[i].code(c)
	}
	codeRest(c, &a.Proof)
}

// AppendNotice appends a Lost or a Stopping.
func AppendNotice(b []byte, kind Kind, number uint32) []byte {
	c := begin(b, kind, number)
	return end(&c, len(b))
}
