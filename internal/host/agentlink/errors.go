package agentlink

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/bookclient"
	"github.com/lockledger/lockledger/internal/host/changes"
	"github.com/lockledger/lockledger/internal/protocol/stream"
)

// An agent has these errors beside the client's.
var (
	// ErrNoGrant is never ErrLost, since a grant that is unknown may have been committed.
	ErrNoGrant  = errors.New("no such grant: it has been committed or released, or the agent has restarted since")
	ErrStopping = errors.New("the agent is stopping")
	ErrFull     = errors.New("the agent is full")
	ErrNoCall   = errors.New("no such call")
	ErrNoToken  = errors.New("the agent's token is missing or wrong")
)

// These are gRPC's numbers.
const (
	canceled stream.Code = iota + 1
	unknown
	invalidArgument
	deadlineExceeded
	notFound
	alreadyExists
	permissionDenied
	resourceExhausted
	failedPrecondition
	aborted
	outOfRange
	unimplemented
	internal
	unavailable
	_
	unauthenticated
)

// kind is how an error reaches the caller. A reason tells it from others that have the same code.
type kind struct {
	err    error
	code   stream.Code
	reason string
}

// The first that matches counts, in either direction.
var kinds = []kind{
	{session.ErrUnknownOutcome, unknown, ""},
	{session.ErrAlreadyCommitted, alreadyExists, ""},
	{session.ErrLost, aborted, ""},
	{session.ErrBusy, failedPrecondition, "busy"},
	{session.ErrCondition, failedPrecondition, "condition"},
	{session.ErrCalledOff, failedPrecondition, "called-off"},
	{session.ErrJobFailed, failedPrecondition, "job-failed"},
	{changes.ErrGap, failedPrecondition, "gap"},
	{bookclient.ErrNoJob, failedPrecondition, "no-job"},
	// These jobs may have been done. Callers would take failed_precondition for a refusal, and repeat what is unavailable.
	{session.ErrTooOld, deadlineExceeded, "too-old"},
	{session.ErrMayHaveRun, deadlineExceeded, "may-have-run"},
	{session.ErrIDReused, invalidArgument, "id-reused"},
	{session.ErrTooLarge, resourceExhausted, ""},
	{session.ErrTooEarly, outOfRange, "too-early"},
	{session.ErrFull, outOfRange, ""},
	{session.ErrDenied, permissionDenied, ""},
	{session.ErrInvalid, invalidArgument, ""},
	{session.ErrFrozen, unavailable, "frozen"},
	{ErrStopping, unavailable, "stopping"}, // even in an outage, since its caller should move
	{session.ErrUnavailable, unavailable, ""},
	{session.ErrClosed, unavailable, "stopping"},
	{ErrFull, unavailable, "full"},
	{ErrNoGrant, notFound, ""},
	{ErrNoCall, unimplemented, ""},
	{stream.ErrUnknown, unimplemented, ""},
	{ErrNoToken, unauthenticated, ""},
	{session.ErrOverloaded, deadlineExceeded, overloaded},
	{context.Canceled, canceled, ""},
	{context.DeadlineExceeded, deadlineExceeded, ""},
	{os.ErrDeadlineExceeded, deadlineExceeded, ""},
}

const (
	prefix     = "lockledger: "
	maxMessage = 4 << 10
	overloaded = "overloaded"
)

// Overloaded reports whether the agent had too many calls waiting to finish this one in time.
func Overloaded(f *stream.Failure) bool { return f.Reason == overloaded }

// FailureOf gives an error its code and marks.
func FailureOf(err error) *stream.Failure {
	k := kind{code: internal}
	if i := slices.IndexFunc(kinds, func(k kind) bool { return errors.Is(err, k.err) }); i >= 0 {
		k = kinds[i]
	}
	message := strings.TrimPrefix(err.Error(), prefix)
	return &stream.Failure{
		Code: k.code, Reason: k.reason, MayHaveWritten: k.code == unknown || k.code == internal,
		Message: strings.ToValidUTF8(message[:min(len(message), maxMessage)], "?"),
	}
}

// ErrorOf is the reverse of FailureOf, and only the agent's word. An agent that is full or stopping is also ErrUnavailable.
func ErrorOf(f *stream.Failure) error {
	e := &refusal{text: prefix + f.Message}
	if f.MayHaveWritten {
		e.is = []error{session.ErrUnknownOutcome}
		return e
	}
	for _, k := range kinds {
		if k.code == f.Code && k.reason == f.Reason && k.err != session.ErrClosed { //nolint:errorlint // the agent's client is not the caller's
			e.is = append(e.is, k.err)
			break
		}
	}
	if f.Code == unavailable {
		e.is = append(e.is, session.ErrUnavailable)
	}
	return e
}

type refusal struct {
	text string
	is   []error
}

func (r *refusal) Error() string   { return r.text }
func (r *refusal) Unwrap() []error { return r.is }
