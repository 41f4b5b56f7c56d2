package stream

import (
	"errors"
	"fmt"
	"math"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// ErrUnknown means that a call has a kind or an option that this version does not know. Its stream can go on.
var ErrUnknown = errors.New("this agent does not know")

// Call is a caller's message. Its texts and lists must be within MaxText and MaxList.
type Call struct {
	Kind   Kind
	Number uint32
	Options

	Grant   uint32   // the calls that end one, and Renew
	Locks   []Lock   // Acquire; and Get, whose locks are shared
	Changes []Change // Apply; and Commit, whose changes are Puts without conditions

	Version uint16 // Hello
	Text    string // Hello's token, or Other's method
	JSON    []byte // Other
	// Program may end a Hello, if the caller checks proofs and so must know the cluster's rules.
	Program cluster.Program

	Shard uint16 // HandOver
	Set   uint32 // likewise
}

// Lock is a record to take.
type Lock struct {
	Mode lock.Mode
	Name string
}

// ID is a job's Once id.
type ID struct {
	Name   string
	Issued int64 // in Unix nanoseconds, or zero
}

// Option is one bit of a call's options.
type Option uint16

// Those with an argument are sent if that is not zero, so only the others need be set.
const (
	withTimeout Option = 1 << iota
	withNonce
	withIDs
	withHold
	withLease
	withMaxAge
	withLabel
	NoWait
	Repeatable
	ProofFile
	withMemo
	OneTry
	withRunBy
	withTurn
	Peek
	knownOptions = 1<<iota - 1
)

var optionsFor = [len(callNames)]Option{
	Acquire:    knownOptions &^ (withRunBy | withTurn | Peek),
	Commit:     withNonce | ProofFile,
	MarkDone:   withNonce,
	MarkFailed: withNonce,
	Get:        withNonce | withLabel | ProofFile | OneTry | Peek,
	Apply:      withNonce | withIDs | withLabel | ProofFile | withMemo | OneTry | withRunBy | withTurn,
	CallOff:    withNonce | withIDs | OneTry,
}

// Options are what most calls leave out.
type Options struct {
	Flags     Option
	TimeoutMs uint32
	HoldMs    uint32
	LeaseMs   uint32
	MaxAgeMs  uint64
	RunByUs   uint64 // by the clock that Stamp reads
	Nonce     [16]byte
	Memo      wire.Memo
	Turn      wire.Turn
	IDs       []ID
	Label     string
}

// Has reports whether a flag is set.
func (o *Options) Has(flag Option) bool { return o.Flags&flag != 0 }

// HasNonce reports whether the caller checks its answer.
func (o *Options) HasNonce() bool { return o.Nonce != [16]byte{} }

func optionIf(o Option, set bool) Option {
	if set {
		return o
	}
	return 0
}

func (o *Options) given() Option {
	return optionIf(withTimeout, o.TimeoutMs != 0) | optionIf(withNonce, o.HasNonce()) | optionIf(withIDs, len(o.IDs) > 0) |
		optionIf(withHold, o.HoldMs != 0) | optionIf(withLease, o.LeaseMs != 0) | optionIf(withMaxAge, o.MaxAgeMs != 0) |
		optionIf(withLabel, o.Label != "") | optionIf(withMemo, o.Memo != wire.Memo{}) | optionIf(withRunBy, o.RunByUs != 0) | optionIf(withTurn, o.Turn.Line != 0)
}

// code stops after the bits if it does not know them all.
func (o *Options) code(c *codec.Coder) (known bool) {
	bits := o.Flags | o.given()
	if codec.U16(c, &bits); c.Reading() {
		o.Flags = bits
	}
	if bits == 0 || bits&^knownOptions != 0 {
		return bits == 0
	}
	if bits&withTimeout != 0 {
		codec.U32(c, &o.TimeoutMs)
	}
	if bits&withNonce != 0 {
		c.Fixed(o.Nonce[:])
	}
	if bits&withIDs != 0 {
		codeCount(c, &o.IDs)
		for i := range o.IDs {
			codeText(c, &o.IDs[i].Name)
			codec.U64(c, &o.IDs[i].Issued)
		}
	}
	if bits&withHold != 0 {
		codec.U32(c, &o.HoldMs)
	}
	if bits&withLease != 0 {
		codec.U32(c, &o.LeaseMs)
	}
	if bits&withMaxAge != 0 {
		codec.U64(c, &o.MaxAgeMs)
	}
	if bits&withLabel != 0 {
		codeText(c, &o.Label)
	}
	if bits&withMemo != 0 {
		c.Fixed(o.Memo[:])
	}
	if bits&withRunBy != 0 {
		codec.U64(c, &o.RunByUs)
	}
	if bits&withTurn != 0 {
		o.Turn.Code(c)
	}
	return true
}

// Action is what a change does.
type Action uint8

// A Put of nil deletes.
const (
	Add Action = iota + 1
	Put
)

// Condition is one bit of a change's conditions.
type Condition uint8

// These are as in the Go client.
const (
	AtLeast Condition = 1 << iota
	IfVersion
	IfExists
)

// Change is a write to one record.
type Change struct {
	Action     Action
	Conditions Condition
	Name       string
	Value      []byte
	Amount     int64
	Floor      int64
	Version    uint64
}

func (k *Change) code(c *codec.Coder) {
	codec.U8(c, &k.Action)
	codec.U8(c, &k.Conditions)
	c.Require((k.Action == Add || k.Action == Put) && k.Conditions < 2*IfExists, "a change has an unknown action or condition")
	if codeText(c, &k.Name); k.Action == Add {
		codec.U64(c, &k.Amount)
	} else {
		codeValue(c, &k.Value)
	}
	if k.Conditions&AtLeast != 0 {
		codec.U64(c, &k.Floor)
	}
	if k.Conditions&IfVersion != 0 {
		codec.U64(c, &k.Version)
	}
}

// Append appends the call as a message.
func (call *Call) Append(b []byte) []byte {
	c := begin(b, call.Kind, call.Number)
	call.code(&c)
	return end(&c, len(b))
}

// Parse reads a message into a new Call, whose lists may have room. Values and JSON keep referring to the message.
// After ErrUnknown only the kind and number are set.
func (call *Call) Parse(m Message) error {
	if call.Kind, call.Number = m.Kind(), m.Number(); !call.Kind.IsCall() {
		return fmt.Errorf("%w calls of %v", ErrUnknown, call.Kind)
	}
	c := m.body()
	if known := call.code(&c); !known {
		return fmt.Errorf("%w the options %d", ErrUnknown, call.Flags&^knownOptions)
	}
	return finish(&c)
}

func (call *Call) code(c *codec.Coder) (known bool) {
	if call.Kind != Hello && !call.Kind.IsNotice() && !call.Options.code(c) {
		return false
	}
	switch call.Kind {
	case Hello:
		codec.U16(c, &call.Version)
		if codeText(c, &call.Text); call.Program.Rules != 0 || c.Reading() && len(c.Rest()) > 0 {
			codec.U16(c, &call.Program.Rules)
			codeText(c, &call.Program.Release)
			c.Require(call.Program.Rules != 0, "a Hello that knows no rules")
		}
	case Acquire, Get:
		call.codeLocks(c)
	case Release, MarkDone, MarkFailed, Renew:
		codec.U32(c, &call.Grant)
	case Commit:
		codec.U32(c, &call.Grant)
		call.codeWrites(c)
	case Apply:
		codeCount(c, &call.Changes)
		for i := range call.Changes {
			call.Changes[i].code(c)
		}
	case HandOver:
		codec.U16(c, &call.Shard)
		codec.U32(c, &call.Set)
	case Other:
		codeText(c, &call.Text)
		codeRest(c, &call.JSON)
	}
	return true
}

func (call *Call) codeLocks(c *codec.Coder) {
	codeCount(c, &call.Locks)
	for i := range call.Locks {
		l := &call.Locks[i]
		if call.Kind == Acquire {
			codec.U8(c, &l.Mode)
			c.Require(l.Mode == lock.Shared || l.Mode == lock.Exclusive, "a lock's mode is neither 1 nor 2")
		} else if c.Reading() {
			l.Mode = lock.Shared
		}
		codeText(c, &l.Name)
	}
}

func (call *Call) codeWrites(c *codec.Coder) {
	codeCount(c, &call.Changes)
	for i := range call.Changes {
		w := &call.Changes[i]
		if c.Reading() {
			w.Action = Put
		}
		codeText(c, &w.Name)
		codeValue(c, &w.Value)
	}
}

// CheckOptions refuses options that a parsed call cannot have.
func (call *Call) CheckOptions() error {
	switch stray := call.Flags &^ (optionsFor[call.Kind] | withTimeout); {
	case stray != 0:
		return fmt.Errorf("%v does not take the options %d", call.Kind, stray)
	case call.Has(withTimeout) && call.TimeoutMs == 0:
		return errors.New("a timeout of zero")
	case call.Has(withNonce) && !call.HasNonce():
		return errors.New("a nonce of zeros")
	case call.Has(withIDs) && len(call.IDs) == 0:
		return errors.New("an empty list of ids")
	case call.Has(withMemo) && !call.Has(withNonce):
		return errors.New("a memo goes with a nonce")
	case call.Has(withRunBy) && (!call.Has(OneTry) || call.RunByUs == 0 || call.RunByUs > math.MaxInt64):
		return errors.New("runByUs is a time of day, and goes with oneTry")
	case call.Has(withNonce) && call.Has(ProofFile):
		return errors.New("a call with a nonce gets its own kind of proof, and no file")
	}
	return nil
}

// Records is how many the call's answer has.
func (call *Call) Records() int {
	switch {
	case call.HasNonce() || call.Kind == Commit:
		return 0
	case call.Kind == Apply:
		return len(call.Changes)
	}
	return len(call.Locks)
}

// MaxUnderWay bounds the Bytes of the requests that a caller has had no answer to. Up to that, an agent has them wait for room.
const MaxUnderWay = 32 << 20

// Claims counts a request's records and ids.
func (call *Call) Claims() int { return len(call.Locks) + len(call.Changes) + len(call.IDs) }

// Bytes is about what a request takes of an agent's memory while it waits to be admitted.
func (call *Call) Bytes() int {
	const perItem = 128
	n := perItem*(1+call.Claims()) + len(call.JSON)
	for i := range call.Locks {
		n += len(call.Locks[i].Name)
	}
	for i := range call.Changes {
		n += len(call.Changes[i].Name) + len(call.Changes[i].Value)
	}
	for i := range call.IDs {
		n += len(call.IDs[i].Name)
	}
	return n
}
