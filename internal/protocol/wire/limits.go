package wire

import "time"

// Limits on what a request may ask.
const (
	MaxName    = 256
	MaxValue   = 64 << 10
	MaxRecords = 16384   // in one request
	MaxIDs     = 256     // among those
	MaxRequest = 1 << 20 // bytes of values in one commit or Apply

	// EarlierMaxRecords is the limit without LargeRequests.
	EarlierMaxRecords = 256
	// MaxAsked bounds a request's names and values, with PerRecord for all else that a record adds to it. A client keeps to that, so that any request fits a frame.
	MaxAsked  = 3 << 19
	PerRecord = 32

	// FreeGrowth is how many bytes a pin may add for each of its writes without a Reserve.
	// The limit on tickets bounds what a key's pins can add to a full shard in that way.
	FreeGrowth = 256

	MaxGet      = 4096     // records in one Get
	MaxGetBytes = 32 << 20 // of their values in one shard
	// MaxOverwritten bounds the old values that one request replaces in a shard. They can grow while it waits, and a reader of the feed gets them all at once.
	MaxOverwritten = 4 * MaxGetBytes

	// MaxProof has room for MaxGet full values, each shown at its grant and at its end.
	MaxProof = 1 << 30

	MinLease = time.Second
	MaxLease = 5 * time.Minute
)

// Limits on messages, in encoded bytes.
const (
	MaxOps           = 2 << 20 // operations in one frame
	MaxBody          = 12 << 20
	MaxClientMessage = 8 << 20
	MaxMessage       = 64 << 20
)

// MaxUnsettled is how far a batch may be ahead of the last certificate in the
// log. It bounds what a node must be able to undo.
const MaxUnsettled = 1024

// Once the unsettled batches carry HeavyBytes, the next may carry only LightBytes, which
// is room for the witnesses' offers. A count alone would let a leader leave 12 GiB to undo.
const (
	HeavyBytes = 64 << 20
	LightBytes = 2 * OfferBytes
)

// ForgetAfter is how long, in log age, a session that holds nothing is kept.
const ForgetAfter = 10 * time.Minute

// MaxSessions is how many sessions one key may have in a shard. The batch that reaches it may pass it.
const MaxSessions = 250_000

// OnceWindow is how much longer than the retention a Once id is kept. A call
// that is made within the retention has this long to find that its id is spent.
const OnceWindow = time.Minute

// JobWindow is how soon, in log age, an Apply must run after the batch that it cites, unless it cites NoWindow.
const JobWindow = OnceWindow * 9 / 10

// OncePrefix starts the name of the hidden record behind a Once id.
const OncePrefix = "\x00"

// IsOnce reports whether a name is that of such a record.
func IsOnce[Name string | []byte](name Name) bool { return len(name) > 0 && name[0] == OncePrefix[0] }
