package agent

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

var (
	errNoCall  = errors.New("no such call")
	errNoToken = errors.New("send the agent's token as Authorization: Bearer TOKEN")
)

// kind is how an error reaches the caller. A reason tells it from others that have the same code.
type kind struct {
	err    error
	code   connect.Code
	reason string
}

// The first that matches counts.
var kinds = []kind{
	{lockledger.ErrUnknownOutcome, connect.CodeUnknown, ""},
	{lockledger.ErrAlreadyCommitted, connect.CodeAlreadyExists, ""},
	{lockledger.ErrLost, connect.CodeAborted, ""},
	{lockledger.ErrBusy, connect.CodeFailedPrecondition, "busy"},
	{lockledger.ErrCondition, connect.CodeFailedPrecondition, "condition"},
	{lockledger.ErrCalledOff, connect.CodeFailedPrecondition, "called-off"},
	{lockledger.ErrJobFailed, connect.CodeFailedPrecondition, "job-failed"},
	{lockledger.ErrGap, connect.CodeFailedPrecondition, "gap"},
	// This job may have been done. Callers would take failed_precondition for a refusal, and repeat what is unavailable.
	{lockledger.ErrTooOld, connect.CodeDeadlineExceeded, "too-old"},
	{lockledger.ErrIDReused, connect.CodeInvalidArgument, "id-reused"},
	{lockledger.ErrTooLarge, connect.CodeResourceExhausted, ""},
	{lockledger.ErrTooEarly, connect.CodeOutOfRange, "too-early"},
	{lockledger.ErrFull, connect.CodeOutOfRange, ""},
	{lockledger.ErrDenied, connect.CodePermissionDenied, ""},
	{lockledger.ErrInvalid, connect.CodeInvalidArgument, ""},
	{lockledger.ErrUnavailable, connect.CodeUnavailable, ""},
	{lockledger.ErrClosed, connect.CodeUnavailable, ""},
	{errStopping, connect.CodeUnavailable, ""},
	{errFull, connect.CodeUnavailable, ""},
	{errNoGrant, connect.CodeNotFound, ""},
	{errNoCall, connect.CodeUnimplemented, ""},
	{errNoToken, connect.CodeUnauthenticated, ""},
	{context.Canceled, connect.CodeCanceled, ""},
	{context.DeadlineExceeded, connect.CodeDeadlineExceeded, ""},
	{os.ErrDeadlineExceeded, connect.CodeDeadlineExceeded, ""},
}

// withCode gives an error its code and marks. connect's default is "unknown", which here
// says that a commit may be saved.
func withCode(err error) *connect.Error {
	k := kind{code: connect.CodeInternal}
	if i := slices.IndexFunc(kinds, func(k kind) bool { return errors.Is(err, k.err) }); i >= 0 {
		k = kinds[i]
	}
	coded := connect.NewError(k.code, errors.New(strings.TrimPrefix(err.Error(), "lockledger: ")))
	// A caller's gRPC library makes the same codes when a reply is lost, late or too large.
	if k.code != connect.CodeUnknown && k.code != connect.CodeInternal {
		coded.Meta().Set("Lockledger-Written", "no")
	}
	if k.reason != "" {
		coded.Meta().Set("Lockledger-Reason", k.reason)
	}
	return coded
}

// gRPC sends an error in trailers, of which many libraries take 8 KiB. This fits with the longest name and message, in base64.
const maxTrailerValue = 3 << 10

// addUnmet gives a refusal the record that has failed a condition, if one has.
func addUnmet(refusal *connect.Error, err error, protocol string) {
	e, ok := errors.AsType[*lockledger.ConditionError](err)
	if !ok {
		return
	}
	unmet := &agentpb.Unmet{Name: e.Name, Record: record(e.Value, e.Version, true)}
	if protocol != connect.ProtocolConnect && len(e.Value) > maxTrailerValue {
		unmet.Record.Value, unmet.ValueLeftOut = nil, true
	}
	if detail, err := connect.NewErrorDetail(unmet); err == nil { // it fails only on a name that is not UTF-8, and no request has one
		refusal.AddDetail(detail)
	}
}
