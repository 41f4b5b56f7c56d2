package feed

import "github.com/lockledger/lockledger/internal/protocol/wire"

// StoodTopic asks a witness where its log stood at a recent time. The argument is that
// time by its own clock, as decimal Unix nanoseconds, or nothing for the present.
const StoodTopic = "stood"

// Stood answers a query on StoodTopic.
type Stood struct {
	// Batch is the last that it had saved by then. Forgotten is set if that was too long ago, and Unknown
	// then too, or if the log may go on in another set.
	Batch     uint64 `json:"batch"`
	Unknown   bool   `json:"unknown"`
	Forgotten bool   `json:"forgotten"`
	// Unsure is set if Batch rests on times of other clocks, or of this one before it may have been set.
	Unsure bool `json:"unsure"`
	// The rest is as of the answer: its clock, its tip's epoch, and whether it is in good standing.
	Wall  int64      `json:"wall"`
	Epoch wire.Epoch `json:"epoch"`
	Good  bool       `json:"good"`
}
