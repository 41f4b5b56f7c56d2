package core

import "math"

// Budget divides a node's memory between all that holds any, in bytes. docs/sizing.md has it as a table.
//
// Each part is at least what its holder needs for the largest thing that it may be given. So on a small node
// the parts add up to more than the memory, and are only unlikely to be full all at once.
type Budget struct {
	// These are for all of the node's shards together.
	Idle      int64 // the process itself
	Collector int64 // garbage
	Records   int64
	Links     int64 // of clients, while they are idle
	Arriving  int64 // clients' long messages, from their first byte until the core has them
	Pages     int64 // a witness's answers that have yet to leave, such as log and changes

	// These are for each shard.
	Allowance  int64 // sessions, locks and unread replies, which the ledger divides further
	Frames     int64 // that wait for a batch: a leader's queue, or a witness's relays
	Batches    int64 // that a witness has yet to replay, or to check
	Changes    int64 // a witness's pages of the feed that its disk does not have yet
	Checkpoint int64 // copies of the records that change while the shard is being saved
}

// Ample is the budget of a node whose memory has no limit.
var Ample = NewBudget(math.MaxInt64/2, 1)

// NewBudget divides the memory of a node that has so many shards.
func NewBudget(memory int64, shards int) Budget {
	const mib, idle, idleLinks = 1 << 20, 64 << 20, 24 << 20
	rest, n := max(memory-idle, memory/4), int64(max(shards, 1))
	// Data in transit has a sixteenth, in proportion to the least that each holder needs.
	unit := max(rest/16/(8+16+n*(16+48+32+32)), mib)
	return Budget{
		Idle:      idle - idleLinks - idle/8,
		Collector: rest / 16,
		Records:   rest / 2,
		Links:     memory/8 + min(memory/8, idleLinks),
		Allowance: rest / 4 / n,

		Arriving:   min(8*unit, 256*mib),
		Pages:      min(16*unit, 1024*mib),
		Frames:     min(16*unit, 256*mib),
		Batches:    min(48*unit, 128*mib),
		Changes:    min(32*unit, 256*mib),
		Checkpoint: min(32*unit, 128*mib),
	}
}

// Sater is a core that can have had enough of clients' long messages. They then wait in their sockets.
type Sater interface {
	// Sated is asked after each Step.
	Sated() bool
}

// LongMessage is the size above which a client's message needs room in Budget.Arriving.
const LongMessage = 16 << 10
