package core

// The sizes of the change feed's pages, in bytes.
const (
	ChangesPerPage = 1 << 20
	ChangesKept    = 1 << 30 // on the disk, for each shard
)

// ChangeStore is the part of a Store that holds the latest pages of the change feed. A small disk keeps less than ChangesKept.
type ChangeStore interface {
	// ChangesSaved returns the last batch of the last page, or zero if there is none.
	ChangesSaved() uint64
	// SaveChanges appends a page that ends with a batch, unless the last page ends no earlier.
	SaveChanges(last uint64, page []byte) error
	// SyncChanges makes the pages so far durable.
	SyncChanges() error
	// ReadChanges returns the first page that ends with a batch or a later one. It returns nil if there is none, or if that is damaged.
	ReadChanges(batch uint64) []byte
	// DropChanges removes all pages.
	DropChanges() error
}
