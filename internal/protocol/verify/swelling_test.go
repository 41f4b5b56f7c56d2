package verify_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A witness's budget counts a proposal by its length.
func TestAProposalOfDeletionsDoesNotSwell(t *testing.T) {
	var writes []wire.Write
	for i := range uint16(wire.MaxRecords) {
		writes = append(writes, wire.Write{Claim: i, Delete: true})
	}
	fact := wire.Fact{Kind: wire.Committed, Writes: wire.PackWrites(writes)}
	sent := &wire.Body{Carried: []wire.Carried{{Parcel: wire.Parcel{Facts: slices.Repeat([]wire.Fact{fact}, 32)}, Headers: make([]wire.Header, 1)}}}
	m := &wire.Proposed{Proposal: wire.Proposal{Body: sent.Hash()}, Body: codec.Append(nil, sent)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := verify.ProposedBody(m)
	runtime.ReadMemStats(&after)
	if taken := int(after.TotalAlloc - before.TotalAlloc); err != nil || taken > 10*len(m.Body) {
		t.Errorf("an uncertified parcel takes %d times its length (%v)", taken/len(m.Body), err)
	}
}
