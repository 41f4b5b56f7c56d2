package audit

import (
	"github.com/lockledger/lockledger/internal/core/replica"
	"github.com/lockledger/lockledger/internal/protocol/exhibit"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Outline outlines a batch for an exhibit.
func Outline(b *replica.Batch) error {
	return new(finder).outline([]*replica.Batch{b}, &exhibit.Part{Headers: []wire.Header{b.Header}})
}
