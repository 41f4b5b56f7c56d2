package core

import "cmp"

// The sizes of the change feed's pages, in bytes.
const (
	ChangesPerPage = 1 << 20
	ChangesKept    = 1 << 30 // on the disk, for each shard
)

// PageEnd is where a page of changes ends: after a step of a batch, or after the whole batch if Step is zero.
type PageEnd struct {
	Batch uint64
	Step  uint32
}

// Compare orders two ends.
func (e PageEnd) Compare(o PageEnd) int {
	return cmp.Or(cmp.Compare(e.Batch, o.Batch), cmp.Compare(e.Step-1, o.Step-1)) // zero wraps round
}

// ChangeStore is the part of a Store that holds the latest pages of the change feed. A small disk keeps less than ChangesKept.
type ChangeStore interface {
	// ChangesSaved returns the last batch of the last page, or zero if there is none.
	ChangesSaved() uint64
	// SaveChanges appends a page, unless the last page ends no earlier.
	SaveChanges(end PageEnd, page []byte) error
	// SyncChanges makes the pages so far durable.
	SyncChanges() error
	// ReadChanges returns the first page that ends no earlier than some place. It returns nil if there is none, or if that is damaged.
	ReadChanges(least PageEnd) ([]byte, PageEnd)
	// DropChanges removes all pages.
	DropChanges() error
}
