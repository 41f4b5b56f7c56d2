package lockledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Lock is one thing for [Client.Acquire] to take.
type Lock struct {
	name   string
	issued int64 // of a dated id, in Unix nanoseconds; negative if the date is out of range
	mode   lock.Mode
	once   bool
}

// Shared asks to read a record, alongside other readers. A name is 1 to
// [MaxName] bytes, of which the first is not zero.
func Shared(name string) Lock { return Lock{name: name, mode: lock.Shared} }

// Exclusive asks to read and write a record alone.
func Exclusive(name string) Lock { return Lock{name: name, mode: lock.Exclusive} }

func (l Lock) prefix() string {
	if l.once {
		return wire.OncePrefix
	}
	return ""
}

// claim shares the name's bytes, since nothing writes to a request's claims.
func (l Lock) claim() wire.Claim {
	name := l.prefix() + l.name
	return wire.Claim{Mode: l.mode, Name: unsafe.Slice(unsafe.StringData(name), len(name))} //nolint:gosec // see above
}

// compare orders locks as their claims' names are ordered.
func (l Lock) compare(o Lock) int {
	return cmp.Or(len(o.prefix())-len(l.prefix()), strings.Compare(l.name, o.name))
}

func checkCount(n, most int) error {
	switch {
	case n == 0:
		return fmt.Errorf("%w: no record is named", ErrInvalid)
	case n > most:
		return fmt.Errorf("%w: %d records; the limit is %d", ErrTooLarge, n, most)
	}
	return nil
}

func (l Lock) check() error {
	switch limit := MaxName - len(l.prefix()); {
	case l.name == "" && l.once:
		return fmt.Errorf("%w: an empty Once id", ErrInvalid)
	case l.name == "":
		return fmt.Errorf("%w: an empty name", ErrInvalid)
	case len(l.name) > limit:
		return fmt.Errorf("%w: a name of %d bytes; the limit is %d", ErrTooLarge, len(l.name), limit)
	case !l.once && wire.IsOnce(l.name):
		return fmt.Errorf("%w: the name %q starts with a zero byte", ErrInvalid, l.name)
	}
	return l.checkDate()
}

// claims appends the locks in the order that a request needs. A record named
// twice is taken once, in the stronger mode.
func claims(into []wire.Claim, locks []Lock, most int) ([]wire.Claim, error) {
	if err := checkCount(len(locks), most); err != nil {
		return nil, err
	}
	into = slices.Grow(into, len(locks))
	for _, l := range locks {
		if err := l.check(); err != nil {
			return nil, err
		}
		into = append(into, l.claim())
	}
	slices.SortFunc(into, func(a, b wire.Claim) int {
		if order := bytes.Compare(a.Name, b.Name); order != 0 {
			return order
		}
		return int(b.Mode) - int(a.Mode)
	})
	into = slices.CompactFunc(into, func(a, b wire.Claim) bool { return bytes.Equal(a.Name, b.Name) })
	return into, checkAsked(into, nil)
}

// checkAsked holds a request to the limits that only one of many records can reach. Beyond them no frame could carry it, and the client's other calls would wait behind it for ever.
func checkAsked(claims []wire.Claim, changes []wire.Change) error {
	if len(claims) <= wire.EarlierMaxRecords {
		return nil
	}
	size := len(claims) * wire.PerRecord
	for i := range claims {
		size += len(claims[i].Name)
	}
	for i := range changes {
		size += len(changes[i].Value)
	}
	if ids := wire.IDs(claims); ids > wire.MaxIDs {
		return fmt.Errorf("%w: %d Once ids; the limit is %d", ErrTooLarge, ids, wire.MaxIDs)
	} else if size > wire.MaxAsked {
		return fmt.Errorf("%w: %d bytes of names and values, with %d for each record; the limit is %d", ErrTooLarge, size, wire.PerRecord, wire.MaxAsked)
	}
	return nil
}
