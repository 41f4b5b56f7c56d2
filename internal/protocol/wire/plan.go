package wire

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/lock"
)

// Plan is what an Apply carries besides its claims. Package job says what it does.
type Plan struct {
	Cited   uint64   // a certified batch, from which its JobWindow runs
	Changes []Change // one for each claim
	Memo    Memo     // for its Once ids, if it has any
	Turn    Turn     // which its operation has, and its own encoding does not
	Post    *Post    // likewise, and never with a Turn
}

// Action is what a change does to its record.
type Action uint8

// The actions.
const (
	Add      Action = iota + 1
	Subtract        // so that amounts reach from any 64-bit integer to any other
	Put
	Delete
	Spend // a Once id
)

// Change is an action and its conditions.
type Change struct {
	Action    Action
	IfExists  bool
	IfVersion bool
	Version   uint64
	Amount    uint64 // Add, Subtract
	Floor     int64  // likewise: the least result
	Value     []byte // Put
}

// Code implements codec.Format. Reading reuses the slice.
func (p *Plan) Code(c *codec.Coder) {
	codec.U64(c, &p.Cited)
	p.codeChanges(c)
}

func (p *Plan) codeChanges(c *codec.Coder) {
	codeCount(c, &p.Changes, MaxRecords, 1)
	total := 0
	for i := range p.Changes {
		k := &p.Changes[i]
		if c.Reading() {
			*k = Change{}
		}
		k.Code(c)
		total += len(k.Value)
		c.Require(len(k.Value) <= MaxValue && total <= MaxRequest, "value too large")
	}
	if len(p.Changes) > 0 && p.Changes[0].Action == Spend {
		c.Fixed(p.Memo[:])
	}
}

// Code implements codec.Format.
func (k *Change) Code(c *codec.Coder) {
	codec.U8(c, &k.Action)
	if k.Action == Spend {
		return
	}
	c.Bool(&k.IfExists)
	c.Bool(&k.IfVersion)
	if k.IfVersion {
		codec.U64(c, &k.Version)
	}
	switch k.Action {
	case Add, Subtract:
		codec.U64(c, &k.Amount)
		codec.U64(c, &k.Floor)
	case Put:
		c.Bytes(&k.Value)
	default:
		c.Require(k.Action == Delete, "unknown action")
	}
}

// readTransfer is readUsual for an Apply that only spends ids, and adds or subtracts without expecting a version.
func (op *Op) readTransfer(b []byte, terms bool) (rest []byte, ok bool) {
	const citedSize, sumSize = 8, 19
	rest, ok = op.readClaims(b, MaxRecords, lock.Exclusive)
	claims, n := op.Claims, len(op.Claims)
	if !ok || len(rest) < citedSize+2 || int(be.Uint16(rest[citedSize:])) != n {
		return nil, false
	}
	if op.Plan == nil {
		op.Plan = new(Plan)
	}
	cited, changes := be.Uint64(rest), slices.Grow(op.Plan.Changes[:0], n)[:n]
	rest = rest[citedSize+2:]
	for i := range changes {
		switch k, once := &changes[i], IsOnce(claims[i].Name); {
		case once && len(rest) > 0 && Action(rest[0]) == Spend:
			*k, rest = Change{Action: Spend}, rest[1:]
		case !once && len(rest) >= sumSize && (Action(rest[0]) == Add || Action(rest[0]) == Subtract) && rest[1] <= 1 && rest[2] == 0:
			*k = Change{}
			k.Action, k.IfExists, k.Amount, k.Floor = Action(rest[0]), rest[1] == 1, be.Uint64(rest[3:]), int64(be.Uint64(rest[11:]))
			rest = rest[sumSize:]
		default:
			return nil, false
		}
	}
	if changes[0].Action == Spend {
		if len(rest) < len(Memo{}) {
			return nil, false
		}
		op.Plan.Memo, rest = Memo(rest), rest[len(Memo{}):]
	}
	op.Verb, op.Plan.Cited, op.Plan.Changes, op.Plan.Turn, op.Plan.Post = Apply, cited, changes, Turn{}, nil
	if terms {
		c := codec.Reader(rest)
		if op.codeTerms(&c); c.Err() != nil {
			return nil, false
		}
		rest = c.Rest()
	}
	return rest, true
}

func (op *Op) codePlan(c *codec.Coder, form Verb) {
	if op.Plan == nil {
		op.Plan = new(Plan)
	}
	if op.Plan.Code(c); c.Reading() {
		op.Plan.Turn, op.Plan.Post = Turn{}, nil
	}
	switch form {
	case applyInTurn:
		op.Plan.Turn.Code(c)
		c.Require(IDs(op.Claims) == 1, "a job in turn has one Once id")
	case applyPost:
		op.codePost(c)
	}
	c.Require(len(op.Plan.Changes) == len(op.Claims), "not one change for each claim")
	for i := range min(len(op.Claims), len(op.Plan.Changes)) {
		c.Require(IsOnce(op.Claims[i].Name) == (op.Plan.Changes[i].Action == Spend), "only a Once id is spent, and nothing else is done to it")
	}
}
