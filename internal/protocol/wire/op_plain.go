package wire

import (
	"bytes"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// Plain lists plain operations: releases, and Acquires and Gets of a few records, with no Once id and no nonce.
// Most of what a node reads is runs of those, and a list takes a fifth of the time of an Op for each. All rules read them alike.
type Plain struct {
	Ops          [MaxPlain]PlainOp
	Claims       [MaxPlain + EarlierMaxRecords]PlainClaim
	Len, Claimed int // of each
}

// MaxPlain is how many records a Plain always has room for. A release counts as one.
const MaxPlain = 64

// PlainOp is one such operation. Its claims are those from First up to End.
type PlainOp struct {
	Number     uint64
	First, End uint16
	Verb       Verb
}

// PlainClaim gives its name as a place among the frame's operations, so the list keeps no frame alive.
type PlainClaim struct {
	at, end uint32
	Mode    lock.Mode
}

// Name is given what Read was.
func (c *PlainClaim) Name(ops []byte) []byte { return ops[c.at:c.end] }

// Read adds the plain operations from an offset on, until they have enough records or more, which must not take the list beyond MaxPlain.
// It returns the next offset, and how many records it has added.
func (p *Plain) Read(ops []byte, at, enough int) (next, records int) {
	for ; records < enough && len(ops)-at >= numberEnd; p.Len++ {
		head, op := (*[numberEnd]byte)(ops[at:]), &p.Ops[p.Len]
		op.Verb, op.Number, op.First, op.End = Verb(head[0]), be.Uint64(head[1:]), uint16(p.Claimed), uint16(p.Claimed)
		if op.Verb == Release {
			at, records = at+numberEnd, records+1
			continue
		}
		end := p.readClaims(op, ops, at+numberEnd)
		if end == 0 {
			break
		}
		at, records, p.Claimed = end, records+int(op.End-op.First), int(op.End)
	}
	return at, records
}

// readClaims returns where they end, or zero unless the operation is plain.
func (p *Plain) readClaims(op *PlainOp, ops []byte, at int) (end int) {
	const countSize, nameAt = 2, 5
	if op.Verb != Acquire && op.Verb != Get || len(ops)-at < countSize {
		return 0
	}
	n := uint16(ops[at])<<8 | uint16(ops[at+1])
	if n == 0 || n > EarlierMaxRecords {
		return 0
	}
	for at += countSize; op.End-op.First < n; op.End++ {
		if len(ops)-at <= nameAt {
			return 0
		}
		head, c := (*[nameAt + 1]byte)(ops[at:]), &p.Claims[op.End]
		length := int(be.Uint32(head[1:]))
		c.Mode, c.at, at = lock.Mode(head[0]), uint32(at+nameAt), at+nameAt+length
		if c.end = uint32(at); length <= 0 || length > MaxName || at > len(ops) || IsOnce(head[nameAt:]) ||
			c.Mode != lock.Shared && (c.Mode != lock.Exclusive || op.Verb == Get) ||
			op.End > op.First && bytes.Compare(p.Claims[op.End-1].Name(ops), c.Name(ops)) >= 0 {
			return 0
		}
	}
	return at
}

// Fill makes op one of the list's operations, given what Read was.
func (p *Plain) Fill(op *Op, plain *PlainOp, ops []byte) {
	op.Verb, op.Number, op.Nonce, op.Deadline, op.Terms, op.Claims = plain.Verb, plain.Number, Nonce{}, 0, op.Terms[:0], op.Claims[:0]
	for i := plain.First; i < plain.End; i++ {
		op.Claims = append(op.Claims, Claim{p.Claims[i].Mode, slices.Clip(p.Claims[i].Name(ops))})
	}
}
