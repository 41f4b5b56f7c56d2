package agent

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/agentlink"
	"github.com/lockledger/lockledger/internal/protocol/stream"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

var errNoToken = fmt.Errorf("%w; send it as Authorization: Bearer TOKEN", agentlink.ErrNoToken)

// withCode gives an error its code and marks. connect's default is "unknown", which here
// says that a commit may be saved.
func withCode(err error) *connect.Error {
	f := agentlink.FailureOf(err)
	coded := connect.NewError(connect.Code(f.Code), errors.New(f.Message))
	// A caller's gRPC library makes the same codes when a reply is lost, late or too large.
	if !f.MayHaveWritten {
		coded.Meta().Set("Lockledger-Written", "no")
	}
	if f.Reason != "" {
		coded.Meta().Set("Lockledger-Reason", f.Reason)
	}
	return coded
}

// gRPC sends an error in trailers, of which many libraries take 8 KiB. This fits with the longest name and message, in base64.
const maxTrailerValue = 3 << 10

// addUnmet gives a refusal the record that has failed a condition, if one has.
func addUnmet(refusal *connect.Error, err error, protocol string) {
	unmet := unmetOf(err)
	if unmet == nil {
		return
	}
	if protocol != connect.ProtocolConnect && len(unmet.Record.GetText())+len(unmet.Record.GetBytes()) > maxTrailerValue {
		unmet.Record.Value, unmet.ValueLeftOut = nil, true
	}
	if detail, err := connect.NewErrorDetail(unmet); err == nil { // it fails only on a name that is not UTF-8, and no request has one
		refusal.AddDetail(detail)
	}
}

func unmetOf(err error) *agentpb.Unmet {
	if e, ok := errors.AsType[*lockledger.ConditionError](err); ok {
		return &agentpb.Unmet{Name: e.Name, Record: record(stream.Record{Version: e.Version, Value: e.Value}, true)}
	}
	return nil
}
