package lockledger

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/job"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Result is the records as an Apply left them, or as a Read or a Peek found them. It holds
// no lock. The methods that take a name panic if the call did not name that record.
type Result struct {
	grant   Grant
	applied *job.Result // nil for a Read
}

func (r *Result) state(name string) job.State {
	i := r.grant.find(name)
	s := r.grant.record(i).State()
	applied := r.applied
	if applied == nil {
		return s
	}
	if at, written := slices.BinarySearchFunc(applied.Writes, i, wire.Write.Compare); written {
		w := &applied.Writes[at]
		s = job.State{Version: r.grant.record(i).NextVersion(), HasValue: !w.Delete, Value: w.Value}
	}
	return s
}

// Value returns a copy of the record's value, or nil if it has none.
func (r *Result) Value(name string) []byte { return valueOf(r.state(name)) }

// Int returns the record's value as [Add] reads it, and whether it can be read so.
func (r *Result) Int(name string) (int64, bool) { return r.state(name).Number() }

// Version returns the record's version, which is what [Change.IfVersion] takes. See [Grant.Version].
func (r *Result) Version(name string) uint64 { return r.state(name).Shown() }

// Token is as [Grant.Token].
func (r *Result) Token(name string) uint64 { return r.grant.Token(name) }

// Overtaken is as [Grant.Overtaken].
func (r *Result) Overtaken() time.Duration { return r.grant.Overtaken() }

// Proof returns what `lockledger verify` checks offline: each record's value as it was granted or peeked at, and any new one.
func (r *Result) Proof() []byte { return r.grant.Proof() }

// ProofOf is as [Grant.ProofOf].
func (r *Result) ProofOf(names ...string) []byte { return r.grant.ProofOf(names...) }

func valueOf(s job.State) []byte {
	if !s.HasValue {
		return nil
	}
	value := make([]byte, len(s.Value))
	copy(value, s.Value)
	return value
}
