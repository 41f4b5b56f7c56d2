package lockledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/echoed"
	"github.com/lockledger/lockledger/internal/host/foreseen"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Once makes a job safe to repeat. The id is saved together with the job's writes, and a later call
// with it gets [ErrAlreadyCommitted], or [ErrIDReused] if the first was another job.
// Of an Apply, the id remembers the records, the changes, and whether a condition refused them. Of a job under held
// locks it remembers the locks, so two such jobs on the same locks pass for one. An Apply never passes for a job under
// held locks, nor the other way round. A repeat is answered without waiting for its records, also by TryAcquire.
//
// An id without a date is remembered for good, in about 48 bytes on every node. Once a shard has no room for more of
// those, new ones give [ErrFull]. So a busy program should date its jobs with [Lock.Issued].
//
// A call with several ids gives ErrAlreadyCommitted only if all of them are done. If they have not all
// ended in the same way, it gives ErrIDReused and writes nothing. Make one call for each id then.
// An id remembers its whole call, so one that was saved with others can give ErrIDReused again. That job
// may be done, so give it a new id only if [Client.CallOff] returns nil.
//
// An id that is unused does not show that its job has failed, since an Apply of unknown
// outcome may still be on its way: repeat the job, or use [Client.CallOff].
//
// A reader's profile may use no id.
func Once(id string) Lock { return Lock{name: id, mode: lock.Exclusive, once: true} }

// Issued dates a [Once] id with the time at which its job was made. Every delivery of the job must
// give the same time, so take it from the job itself, and never from the worker's clock.
//
// The cluster forgets a dated id after its retention, and the job then gives [ErrTooOld]. So it is never done
// twice, however late it comes and whatever the clocks do. A time that is zero or before the year 2000
// gives [ErrInvalid], and one that is over a minute ahead of the cluster's clocks [ErrTooEarly].
func (l Lock) Issued(t time.Time) Lock {
	switch {
	case t.Before(firstDate):
		l.issued = tooEarly
	case t.After(lastDate):
		l.issued = tooLate
	default:
		l.issued = t.UnixNano()
	}
	return l
}

// An earlier date is surely a field that was never set, or a number in the wrong unit. So is a later one.
var firstDate, lastDate = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)

const tooEarly, tooLate = -1, -2

func (l Lock) checkDate() error {
	switch {
	case l.issued != 0 && !l.once:
		return fmt.Errorf("%w: Issued goes only with Once, and not with a lock on %.300q", ErrInvalid, l.name)
	case l.issued == tooEarly:
		return fmt.Errorf("%w: the date of %.300q is zero or before the year 2000", ErrInvalid, l.name)
	case l.issued == tooLate:
		return fmt.Errorf("%w: the date of %.300q is after the year 2100", ErrInvalid, l.name)
	}
	return nil
}

// errBareID is for a job that names no record. Saving its id could mean that it is done, or that it must never be.
var errBareID = fmt.Errorf("%w: a Once id with no record; call a job off with Client.CallOff, or mark it done with Grant.MarkDone", ErrInvalid)

func onlyIDs(claims []wire.Claim) bool { return wire.IsOnce(claims[len(claims)-1].Name) }

// idsOf returns the ids of a call, or nil if it has none. Claims are what the steps have been sorted into.
func idsOf[S Step](steps []S, claims []wire.Claim, job wire.Memo) (*session.IDs, error) {
	n := wire.IDs(claims)
	if n == 0 {
		return nil, nil
	}
	ids := &session.IDs{Job: job, List: make([]session.ID, n)}
	for _, step := range steps {
		l, isLock := any(step).(Lock)
		if !isLock || !l.once {
			continue
		}
		i := slices.IndexFunc(claims, func(c wire.Claim) bool { return string(c.Name[len(wire.OncePrefix):]) == l.name })
		id := &ids.List[i]
		if id.Name != nil && id.Issued != l.issued {
			return nil, fmt.Errorf("%w: the id %q is given twice, with different dates", ErrInvalid, l.name)
		}
		id.Name, id.Issued = claims[i].Name, l.issued
	}
	return ids, nil
}

// heldIDs is idsOf for held locks, under which only a command knows its changes beforehand.
func heldIDs(ctx context.Context, locks []Lock, claims []wire.Claim) (*session.IDs, error) {
	if wire.IDs(claims) == 0 {
		return nil, nil
	}
	if trail := echoed.Of(ctx); trail != nil && trail.Job != (wire.Memo{}) {
		return idsOf(locks, claims, trail.Job)
	}
	changes := foreseen.Changes(ctx)
	if changes == nil {
		changes = wire.UnknownChanges(claims)
	}
	return idsOf(locks, claims, wire.NewMemo(claims, changes).Done())
}

// endsJob reports whether an error says how the job of a Once id has ended.
func endsJob(err error) bool {
	if mixed, is := errors.AsType[*mixedIDs](err); is {
		return !mixed.tooOld
	}
	return endingOf(err) != nil && !errors.Is(err, ErrTooOld)
}
