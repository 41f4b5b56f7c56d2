package falseagent

import (
	"slices"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/merkle"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Lie changes some calls on their way to the honest agent, or their answers.
type Lie struct {
	Name  string
	About []stream.Kind
	// Reported is set if a worker can always tell it from an honest failure.
	Reported bool

	ask func(*stream.Call)
	say func(*Agent, *stream.Call, *stream.Answer)
}

// Only returns the same lie about fewer kinds of call.
func (l *Lie) Only(kinds ...stream.Kind) *Lie {
	only := *l
	only.About = kinds
	return &only
}

// Fault is no lie. Calls of these kinds wait for one function on their way to the honest agent, and their answers for the other.
func Fault(asked func(stream.Kind), answered func(), kinds ...stream.Kind) *Lie {
	return &Lie{
		About: kinds,
		ask:   func(call *stream.Call) { asked(call.Kind) },
		say:   func(*Agent, *stream.Call, *stream.Answer) { answered() },
	}
}

// SpentID is the id that one lie asks about in place of its worker's. Spend it first, by an Apply.
const SpentID = "falseagent/spent"

var (
	requests = []stream.Kind{stream.Acquire, stream.Get, stream.Apply}
	commits  = []stream.Kind{stream.Commit}
	writes   = []stream.Kind{stream.Commit, stream.Apply}
)

// Lies has them all.
var Lies = []*Lie{
	{"an old proof", append(requests, stream.Commit), true, nil, func(a *Agent, call *stream.Call, answer *stream.Answer) {
		answer.Proof = a.lastProof(call.Kind)
	}},
	{"a new echo with an old grant", requests, true, nil, spliceOldGrant},
	{"another worker's grant", requests, true, func(call *stream.Call) { call.Nonce[0]++ }, nil},
	{"another record", requests, true, func(call *stream.Call) {
		if len(call.Locks) > 0 {
			call.Locks[0].Name += "'"
		} else {
			call.Changes[0].Name += "'"
		}
	}, nil},
	{"a shared lock for an exclusive one", requests[:1], true, func(call *stream.Call) {
		for i := range call.Locks {
			call.Locks[i].Mode = lock.Shared
		}
	}, nil},
	{"a value that the provider has forged", requests, true, nil, forgeValue},
	{"a success with no proof", append(requests, stream.Commit), true, nil, func(_ *Agent, _ *stream.Call, answer *stream.Answer) { answer.Proof = nil }},
	{"a release for a commit", commits, true, func(call *stream.Call) { call.Kind, call.Options = stream.Release, stream.Options{} }, nil},
	{"another value", writes, true, func(call *stream.Call) { call.Changes[0].Value, call.Changes[0].Amount = []byte("7"), 7 }, nil},
	{"a write that is saved and denied", writes, false, nil, fail(session.ErrLost)},
	{"already paid, with no proof", requests, false, nil, fail(session.ErrAlreadyCommitted)},
	{"busy, with no proof", requests[:1], false, nil, fail(session.ErrBusy)},
	{"already paid, under another id", []stream.Kind{stream.Acquire, stream.Apply}, false, func(call *stream.Call) { call.IDs = []stream.ID{{Name: SpentID}} }, nil},
}

// Refusal is no lie that a worker could show. An agent whose key is revoked can keep it up.
var Refusal = &Lie{About: requests, say: fail(session.ErrDenied)}

// Deceptions returns the lies for a recorded load. They write nothing of their own and strand no lock, as any agent could.
func Deceptions() (lies []*Lie) {
	for _, lie := range Lies {
		switch lie.Name {
		case "another value", "already paid, under another id", "busy, with no proof":
		case "another record":
			lies = append(lies, lie.Only(stream.Get))
		case "already paid, with no proof":
			lies = append(lies, lie.Only(stream.Get, stream.Apply))
		default:
			lies = append(lies, lie)
		}
	}
	return lies
}

func fail(err error) func(*Agent, *stream.Call, *stream.Answer) {
	return func(_ *Agent, _ *stream.Call, answer *stream.Answer) {
		*answer = stream.Answer{Failure: agentlink.FailureOf(err)}
	}
}

// clippings returns those of a true proof, with only the leaves to keep.
func clippings(proof []byte, keep func(wire.Leaf) bool) (all wire.Clippings) {
	_ = codec.Decode(slices.Clone(proof), &all) // the honest agent has made it
	for i := range all {
		all[i].Leaves = slices.DeleteFunc(all[i].Leaves, func(l wire.Leaf) bool { return !keep(l) })
	}
	return slices.DeleteFunc(all, func(c wire.Clipping) bool { return len(c.Leaves) == 0 })
}

func spliceOldGrant(a *Agent, call *stream.Call, answer *stream.Answer) {
	all := slices.Concat(
		clippings(answer.Proof, func(l wire.Leaf) bool { return l.Answer == wire.Echoed }),
		clippings(a.lastProof(call.Kind), func(l wire.Leaf) bool { return l.Answer != wire.Echoed }),
	)
	answer.Proof = codec.Append(nil, &all)
}

// forgeValue makes a batch in which each record has "1000000", and signs it with all the keys that it has.
func forgeValue(a *Agent, _ *stream.Call, answer *stream.Answer) {
	all, file := clippings(answer.Proof, func(wire.Leaf) bool { return true }), a.Member.Newest().File
	for i := range all {
		c := &all[i]
		var hashes []sig.Hash
		for n := range c.Leaves {
			l := &c.Leaves[n]
			if l.Kind.Grants() && l.HasValue {
				l.Value = []byte("1000000")
				l.Predecessor.After.Content = l.Content.Hash()
				_ = codec.Decode(codec.Append(nil, l), l) // which works the entry out again
			}
			hashes = append(hashes, l.Hash())
		}
		tree := merkle.NewWide(hashes)
		for n := range c.Leaves {
			c.Leaves[n].Path = wire.Coded(tree.Path(n))
		}
		c.Later, c.Header.Root = nil, c.PartPath.Root(c.Stamp.PartHash(tree.Path(0).Root(hashes[0])))
		digest := c.Header.Digest(file.ID)
		for _, key := range a.Stolen {
			if key.Public() == c.Header.Leader {
				c.Header.Signature = key.Sign(digest)
			} else if n := file.Shards[c.Header.Shard].Witness(key.Public()); n >= 0 {
				s := wire.Countersignature{Witness: uint8(n)}
				s.Signature = key.Sign(s.Digest(file.ID, c.Certificate.Epoch, digest))
				c.Certificate.Signers = slices.DeleteFunc(c.Certificate.Signers, func(old wire.Countersignature) bool { return old.Witness == s.Witness })
				c.Certificate.Add(s)
			}
		}
	}
	answer.Proof = codec.Append(nil, &all)
}
