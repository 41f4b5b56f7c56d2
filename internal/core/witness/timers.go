package witness

import (
	"time"

	"github.com/lockledger/lockledger/internal/core/election"
)

// Peers and the witness's own clock.
const (
	// A witness sends its status to its peers this often.
	gossipEvery = 20 * time.Millisecond
	// A node counts as up for this long after it was heard.
	upFor = election.UpFor
	// One step adds at most this to the witness's clock, so that its own pause
	// is nobody else's silence.
	maxStep = 100 * time.Millisecond
	// The witness's clock starts here, so that a time of zero is long ago.
	firstNow = time.Hour
	// Once enough peers have answered the operator's word, the rest get this long to refute it. After a power
	// cut the nearest have forgotten what they knew, and one that is down looks like one that is still being dialled.
	refuteWithin = 3 * time.Second
)

// A round.
const (
	// A gateway's relays can be a little later than the batch, and its bundles are most of the log. So a witness waits this long before it asks for one.
	relayWait = 5 * time.Millisecond
	// A replay that has ended waits for its header this long, and as long again as it took. The
	// ledger is busy meanwhile, so a leader that kept the header back would otherwise stop the witness.
	headerWait = 10 * time.Millisecond
	// Witnesses take turns to check a batch's signatures, so that a false one is proved within 2 s. A batch waits
	// this long for each witness whose turn is earlier, and for maxTurns at most.
	turnLasts = 150 * time.Millisecond
	// A batch may serve a credential that had expired this long before it came, since it took time to come.
	servedLate = time.Second
	// A false batch stays listed this long, so that peers find it even if this witness and its proof are lost.
	forgedListed = time.Second
)

// Giving up on a leader.
const (
	// The log may stand still for this long. Even an idle leader adds several batches in that time.
	// Each failed epoch doubles this limit and the next, up to eightfold.
	silenceLimit = 600 * time.Millisecond
	// A change's epochs are too short for package pulse to learn the leader's pace. So it may say nothing at all
	// for two of its idle periods, during the hand-over and for this long after it.
	changeSilence = 250 * time.Millisecond
	changeLasts   = 2 * time.Second
	// The leader may add batches for this long without putting an earlier one's certificate in the log.
	unsettledLimit = 3 * time.Second
	// A new leader may lack view changes for this long after all have been sent. Such an epoch will never open.
	unelectedLimit = 150 * time.Millisecond
	// Slow peers excuse the leader for this long. Those that lag for longer may be cut off from it, and not slow.
	excuseLimit = 10 * time.Second
	// A leader gets this much extra time for each ticket that it has to expire, up to longestExpiry.
	expiryPerTicket = 10 * time.Microsecond
	longestExpiry   = 2 * time.Second
)

// Parcels from other shards.
const (
	// A parcel goes to the leader again this often, and a second later for each MiB that is on its way there.
	remindEvery = 300 * time.Millisecond
	// The other sites' copies of a stamped parcel arrive well within this time.
	stampedFor = 2 * time.Second
)

// Warnings in the status.
const (
	// A witness that is later than this is no spare: with the round that follows, a failure would cost over a quarter of a second.
	spareWithin = 200 * time.Millisecond
	// The worst lag is remembered for this long, or up to twice that.
	lagSpan = 3 * time.Second
	// A peer's clock rate is measured over spans of at least this length, which dwarfs the network's jitter.
	driftSpan = 2 * time.Second
	// The rate of a peer that no longer signs is forgotten after this long.
	driftKept = time.Minute
)
