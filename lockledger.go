// Package lockledger is the client of a lock service that proves its order.
//
// A [Client] takes shared and exclusive locks on named records, reads their
// values and commits new ones. It checks every grant and acknowledgement, and
// the witnesses' signatures on them, before the caller sees them.
//
// A call whose context ends returns that error, which is also [ErrUnavailable] if the cluster had
// stopped answering. The context's cause is wrapped too, unless it is one of this package's errors. A call
// without a deadline gives up after 30 seconds with no certified answer, but a request that has its place in a
// queue keeps it through an outage.
package lockledger

import (
	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Limits on one request. Beyond them the answer is [ErrTooLarge].
const (
	MaxName    = wire.MaxName    // bytes in a record's name; one fewer in a Once id
	MaxValue   = wire.MaxValue   // bytes in a value
	MaxRecords = wire.MaxRecords // locks in a request, or steps in an Apply
	MaxGet     = wire.MaxGet     // records in a Get
	MaxCommit  = wire.MaxRequest // bytes of values in a commit or an Apply
)

// Tell these apart with [errors.Is]. After any of them but [ErrUnknownOutcome]
// and [ErrAlreadyCommitted], the call wrote nothing.
var (
	// ErrBusy means that TryAcquire would have had to wait.
	ErrBusy = session.ErrBusy
	// ErrLost means that the lease ran out, so others may hold the records.
	ErrLost = session.ErrLost
	// ErrUnavailable means that no leader or no majority of witnesses answers.
	ErrUnavailable = session.ErrUnavailable
	// ErrFrozen is the ErrUnavailable of a cluster that its owner has frozen. Locks that are already held can still be committed.
	ErrFrozen = session.ErrFrozen
	// ErrTooLarge means that a request is beyond a limit.
	ErrTooLarge = session.ErrTooLarge
	// ErrFull means that a shard is near the end of its memory or disk, and the call would
	// have added a record or a [Once] id to it, or made its values longer in all. The locks go back.
	// If it refuses [Grant.Commit], the grant's Once ids are saved as failed, since their job may have acted elsewhere.
	// A shard can also be full only for new ids that have no date.
	ErrFull = session.ErrFull
	// ErrDenied means that the profile's role or prefixes forbid the request, that its certificate has expired,
	// that the session has been evicted or its key revoked, or that the key has too many sessions.
	ErrDenied = session.ErrDenied
	// ErrUnknownOutcome means that a commit or an Apply was sent and its certified outcome
	// has not arrived. It is saved whole or not at all; [Once] makes a retry safe.
	ErrUnknownOutcome = session.ErrUnknownOutcome
	// ErrAlreadyCommitted means that a commit with the same [Once] id is saved.
	// From [Client.Update], that may be the call's own commit, if its reply was lost.
	ErrAlreadyCommitted = session.ErrAlreadyCommitted
	// ErrCalledOff means that [Client.CallOff] has stopped the job with this [Once] id. It has not been done, and never will be.
	ErrCalledOff = session.ErrCalledOff
	// ErrJobFailed means that the job with this [Once] id has run, and ended in [Grant.MarkFailed]. To try again, give it a new id.
	ErrJobFailed = session.ErrJobFailed
	// ErrTooOld means that the cluster cannot tell whether the job was done, as a rule because it was [Lock.Issued]
	// before all that the cluster remembers. Only your own records can tell. A repeat gets the same error.
	ErrTooOld = session.ErrTooOld
	// ErrMayHaveRun means that [Client.CallOff] has stopped the job, but the command `run --once` had started it.
	// Only your own records can tell whether it was done. A repeat gets the same error.
	ErrMayHaveRun = session.ErrMayHaveRun
	// ErrTooEarly means that the job's date is over a minute ahead of the cluster's clocks. That is no refusal: a later delivery can run.
	ErrTooEarly = session.ErrTooEarly
	// ErrCondition means that a condition of an Apply does not hold; see [ConditionError].
	ErrCondition = session.ErrCondition
	// ErrIDReused means that the [Once] id was used by a job with other records or
	// other changes, so this job has not been done. That does not hold if you put several ids in one call; see [Once].
	ErrIDReused = session.ErrIDReused
	// ErrInvalid means that a call makes no sense, such as one that names no record.
	ErrInvalid = session.ErrInvalid
	// ErrClosed means that the client has been closed.
	ErrClosed = session.ErrClosed
)
