package shell

import (
	"github.com/lockledger/lockledger/internal/base/trace"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// traced notes that a message has been read or written, if a round waits for it.
func traced(kind trace.Kind, m wire.Message) {
	if !trace.On() {
		return
	}
	note := func(batch uint64, m trace.Message) { trace.Note(kind, int64(batch), int64(m)) }
	switch m := m.(type) {
	case *wire.Proposed:
		note(m.Proposal.Index, trace.Proposal)
	case *wire.Abridged:
		note(m.Proposal.Index, trace.Proposal)
	case *wire.Echo:
		note(m.Index, trace.Echo)
	case *wire.Completion:
		note(m.Header.Index, trace.Header)
	case *wire.Countersigned:
		trace.Note(kind, int64(m.Index), int64(trace.Countersignature), int64(m.Witness))
	case *wire.Delivery:
		if len(m.Certificate.Signers) > 0 {
			note(m.Header.Index, trace.Delivery)
		}
	}
}
