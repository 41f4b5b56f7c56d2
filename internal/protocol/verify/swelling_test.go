package verify_test

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/lab/knownbug"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A witness's budget counts a proposal by its length.
func TestAProposalOfDeletionsDoesNotSwell(t *testing.T) {
	fact := wire.Fact{Kind: wire.Committed}
	for i := range uint16(wire.MaxRecords) {
		fact.Writes = append(fact.Writes, wire.Write{Claim: i, Delete: true})
	}
	sent := &wire.Body{Carried: []wire.Carried{{Parcel: wire.Parcel{Facts: slices.Repeat([]wire.Fact{fact}, 2000)}, Headers: make([]wire.Header, 1)}}}
	m := &wire.Proposed{Proposal: wire.Proposal{Body: sent.Hash()}, Body: codec.Append(nil, sent)}
	taken := 0
	if body, err := verify.ProposedBody(m); err == nil {
		for _, f := range body.Carried[0].Parcel.Facts {
			taken += cap(f.Writes) * int(unsafe.Sizeof(wire.Write{}))
		}
	}
	knownbug.Shows(t, "proposal-of-deletions-swells", taken > 10*len(m.Body), "an uncertified parcel takes over ten times its length")
}
