package lockledger

import (
	"bytes"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Step is one thing for [Client.Apply] to do: a [Change], or a [Once] id.
type Step interface{ step() }

func (Change) step() {}
func (Lock) step()   {}

// Change is a write to one record, with its conditions. Its methods return a changed copy.
type Change struct {
	name     string
	value    []byte
	amount   int64
	floor    int64
	version  uint64
	action   wire.Action
	floored  bool
	exists   bool
	pinned   bool // to version
	versions bool // two were given
}

// Add adds to a record whose whole value is a decimal 64-bit integer of up to 64 bytes,
// or that has no value and counts as 0. The integer may have one final line end, and the
// sum has none. Any other value, or an overflow, is [ErrInvalid].
// Several Adds to one record add up, and all their conditions hold for the sum.
func Add(name string, amount int64) Change {
	return Change{name: name, action: wire.Add, amount: amount, floor: math.MinInt64}
}

// Put gives a record a value. It must be the only change to that record.
func Put(name string, value []byte) Change { return Change{name: name, action: wire.Put, value: value} }

// Delete takes a record's value away, if it has one. It must be the only change to that record.
// The record keeps its name and version, in about 220 bytes on every node, until the cluster's retention has passed.
func Delete(name string) Change { return Change{name: name, action: wire.Delete} }

// AtLeast is the condition that an [Add] leaves no less than floor. It tests the sum of the
// record's Adds, so a transfer whose payer is its payee passes whatever its amount.
func (k Change) AtLeast(floor int64) Change {
	k.floor, k.floored = max(k.floor, floor), true
	return k
}

// IfExists is the condition that the record has a value.
func (k Change) IfExists() Change {
	k.exists = true
	return k
}

// IfVersion is the condition that nobody has written the record since this version was read; see [Grant.Version].
//
// No read gives zero. That stands for "only if new": the record has never been written, or was deleted more than
// the retention ago. Use a [Once] id for work that must not be done again.
func (k Change) IfVersion(version uint64) Change {
	k.versions = k.versions || k.pinned && k.version != version
	k.version, k.pinned = version, true
	return k
}

func (k *Change) lock() Lock {
	return Lock{name: k.name, mode: lock.Exclusive, once: k.action == wire.Spend}
}

// plan puts steps into the form that a request needs, with one change for each record.
func plan(p *wire.Plan, claims []wire.Claim, steps []Step) ([]wire.Claim, error) {
	if err := checkCount(len(steps), MaxRecords); err != nil {
		return nil, err
	}
	var room [4]Change
	changes := room[:0]
	for _, step := range steps {
		k, err := changeOf(step)
		if err != nil {
			return nil, err
		}
		changes = append(changes, k)
	}
	slices.SortFunc(changes, func(a, b Change) int { return a.lock().compare(b.lock()) })
	claims, p.Changes = slices.Grow(claims, len(changes)), slices.Grow(p.Changes, len(changes))
	for len(changes) > 0 {
		l, n := changes[0].lock(), 1
		for n < len(changes) && changes[n].lock() == l {
			n++
		}
		merged, err := merge(changes[:n])
		if err != nil {
			return nil, err
		}
		claims, p.Changes, changes = append(claims, l.claim()), append(p.Changes, merged), changes[n:]
	}
	if err := checkAsked(claims, p.Changes); err != nil {
		return nil, err
	}
	if wire.IsOnce(claims[0].Name) {
		p.Memo = wire.NewMemo(claims, wire.EncodeChanges(p.Changes...)).Done()
	}
	return claims, checkValues(claims, len(claims), func(i int) (int, []byte) { return i, p.Changes[i].Value })
}

func changeOf(step Step) (k Change, _ error) {
	switch step := step.(type) {
	case Change:
		k = step
	case Lock:
		if !step.once {
			return k, fmt.Errorf("%w: Apply takes changes and Once ids, and no lock such as that on %q", ErrInvalid, step.name)
		}
		return Change{name: step.name, action: wire.Spend}, step.check()
	}
	switch {
	case k.action == 0:
		return k, fmt.Errorf("%w: a step that Add, Put, Delete or Once has not made", ErrInvalid)
	case k.floored && k.action != wire.Add:
		return k, fmt.Errorf("%w: AtLeast on %.300q goes only with Add", ErrInvalid, k.name)
	}
	return k, k.lock().check()
}

// merge joins the changes to one record.
func merge(changes []Change) (wire.Change, error) {
	all := changes[0]
	var high, low uint64 // the sum, in 128 bits
	for i := range changes {
		k := &changes[i]
		if i > 0 && (k.action != all.action || k.action == wire.Put || k.action == wire.Delete) {
			return wire.Change{}, fmt.Errorf("%w: a Put or Delete beside another change to %q", ErrInvalid, k.name)
		}
		if k.pinned {
			all = all.IfVersion(k.version)
		}
		if all.versions || k.versions {
			return wire.Change{}, fmt.Errorf("%w: two versions are expected of %q", ErrInvalid, k.name)
		}
		var carry uint64
		low, carry = bits.Add64(low, uint64(k.amount), 0)
		high += uint64(k.amount>>63) + carry
		all.floor, all.exists = max(all.floor, k.floor), all.exists || k.exists
	}
	merged := wire.Change{
		Action: all.action, IfExists: all.exists, IfVersion: all.pinned, Version: all.version,
		Amount: low, Floor: all.floor, Value: bytes.Clone(all.value),
	}
	if high == math.MaxUint64 && low != 0 {
		merged.Action, merged.Amount = wire.Subtract, -low
	} else if high != 0 {
		return merged, overflow(all.name)
	}
	return merged, nil
}

func overflow(name string) error {
	return fmt.Errorf("%w: the sum for %q overflows a 64-bit integer", ErrInvalid, name)
}
