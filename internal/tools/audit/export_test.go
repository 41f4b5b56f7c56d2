package audit

import (
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Outline outlines a batch for an exhibit.
func Outline(b *replica.Batch) *Found {
	f := new(finder)
	f.outline([]*replica.Batch{b}, &exhibit.Part{Headers: []wire.Header{b.Header}})
	return &f.Found
}
