package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// A worker behind an agent has no session of its own. It gives each call a nonce, and the log echoes that
// together with what was asked. So the worker can tell its own request from all others. See journal/echoes.md.

// Nonce is a caller's random number. Zero is none.
type Nonce [16]byte

// withNonce is the bit of an operation's first byte that says that a nonce follows its number.
const withNonce = 0x20

func (v Verb) takesNonce() bool { return v.asks() != 0 }

// The kinds of operation that a tag tells apart. An agent is free to choose among the verbs of one kind.
const (
	asksLocks = iota + 1
	asksApply
	asksLook
	asksCommit
	asksPeek
	asksIsOpen
)

func (v Verb) asks() uint8 {
	switch v {
	case Acquire, Try, Pin, TryPin, Get, Hold, HoldOn:
		return asksLocks
	case Apply:
		return asksApply
	case Look:
		return asksLook
	case Commit, Decide:
		return asksCommit
	case Peek:
		return asksPeek
	case IsOpen:
		return asksIsOpen
	}
	return 0
}

// Tag stands for a nonce and what its operation asked.
type Tag [16]byte

// AppendAsked appends what the operation's Tag is a hash of. That leaves out all that only its session can know.
func (op *Op) AppendAsked(b []byte) []byte {
	c, kind := codec.Writer(b), op.Verb.asks()
	if op.Posts() { // its plan is only a share of the worker's, which checks it as any other shard's
		kind = asksLocks
	}
	codec.U8(&c, &kind)
	if c.Fixed(op.Nonce[:]); kind == asksCommit {
		codeWrites(&c, &op.Writes)
		return c.Rest()
	} else if kind >= asksPeek {
		op.codeArguments(&c, op.Verb)
		return c.Rest()
	}
	op.codeClaims(&c, MaxRecords, 0)
	switch kind {
	case asksLook:
		c.Fixed(op.Job[:])
	case asksApply:
		op.Plan.codeChanges(&c)
	}
	for i := range op.Terms {
		codec.U64(&c, &op.Terms[i].Issued)
	}
	if op.InTurn() {
		op.Plan.Turn.Code(&c)
	}
	return c.Rest()
}

// Tag returns the tag of an operation that has a nonce.
func (op *Op) Tag() Tag {
	sum := hash(func(c *codec.Coder) { *c = codec.Writer(op.AppendAsked(c.Rest())) }, sig.Sum)
	return Tag(sum[:])
}

// Echoes reports whether the log echoes the operation once it has run.
func (op *Op) Echoes() bool { return op.Nonce != Nonce{} }

// NonceEcho is the item that follows all else that an operation with a nonce has added to its part.
type NonceEcho struct {
	Op     uint64
	Answer Answer // zero if the request has drawn its tickets, or the commit is saved
	Tag    Tag
}

const echoSize = outcomeSize + len(Tag{})

// Code implements codec.Format.
func (e *NonceEcho) Code(c *codec.Coder) {
	c.Tag(tagEcho)
	codec.U64(c, &e.Op)
	codec.U8(c, &e.Answer)
	c.Fixed(e.Tag[:])
	c.Require(e.Answer <= lastAnswer, "unknown answer")
}

// Hash is the echo's leaf in its part.
func (e *NonceEcho) Hash() sig.Hash { return hash(e.Code, sig.Sum) }

// Echoed is the Answer of an Item that is an echo. No outcome has it.
const Echoed Answer = 0x80

// Echo returns the echo that an Echoed item is.
func (it *Item) Echo() NonceEcho { return NonceEcho{it.Op, Answer(it.Value[0]), Tag(it.Value[1:])} }

// Echo adds an echo.
func (w *PartWriter) Echo(e NonceEcho) {
	c := codec.Writer(w.extend(echoSize)[:0])
	e.Code(&c)
	w.leaves = append(w.leaves, sig.Sum(c.Rest()))
}

// BeginEcho is Echo for one whose tag is not known yet. CompleteEcho must follow.
func (w *PartWriter) BeginEcho(op uint64, a Answer) Mark {
	m, c := w.Mark(), codec.Writer(w.extend(echoSize)[:0])
	(&NonceEcho{Op: op, Answer: a}).Code(&c)
	w.leaves = append(w.leaves, sig.Hash{})
	return m
}

// CompleteEcho adds the tag. The Hasher must be flushed before the part gets another item.
func (w *PartWriter) CompleteEcho(h *sig.Hasher, m Mark, tag Tag) {
	echo := w.buf[m.offset:][:echoSize]
	*(*Tag)(echo[outcomeSize:]) = tag
	copy(h.Add(&w.leaves[m.item], echoSize), echo)
}
