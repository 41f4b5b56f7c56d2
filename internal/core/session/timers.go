package session

import "time"

// Making frames.
const (
	// Frames are at least this far apart, so that operations share a signature.
	frameGap = 125 * time.Microsecond
	// After a small frame, the next waits at most this long for more operations.
	longestGather = 2 * time.Millisecond
	// A Forget waits this long for a frame that is being sent anyway.
	forgetWithin = 50 * time.Millisecond
	// While one bundle is uncertified, the next waits at least this long for more frames, unless it is full.
	bundleGap = 2 * time.Millisecond
	// A guest that has been idle for this long knocks before its requests, and a first frame cites a batch that is no older.
	// The ledger forgets a guest after 3 s of silence, and with it refuses the key's first frames that cite no later batch.
	// The rest of that time is for a frame to arrive, through a failover if need be.
	freshFor = time.Second
)

// Slowing down.
const (
	// A round is long once it has spent this much in queues. With less, windows close until frames and batches take most of the servers' time.
	longRound = 55 * time.Millisecond
	// In a crowd, reads wait for company only while rounds are longer than this. A shorter round shows no queue, however quick the idle shard is.
	busyRound = 3 * time.Millisecond
	// In a crowd, a read or its release waits at most this long for company.
	longestRide = 2 * longRound
	// A session remembers for one to two times this long how many calls it has had under way at once.
	callsRemembered = 2 * time.Second
	// A write waits for credit at most this long before it asks for its locks without any. Witnesses let no request pass a write that is a second older.
	longestUnplaced = 750 * time.Millisecond
	// It goes up to this much sooner in a frame that is leaving anyway, since a frame for each would fill the thin link that they wait for.
	placeEarly = 250 * time.Millisecond
	// Refused requests are sent again after a pause, which doubles up to this while none is taken.
	// No round makes it longer, since a session's first may have spanned an outage.
	longestRefusal = time.Second
	// A commit that its home had no room for is sent again after a pause. Room comes with the next Forget,
	// unless the pins' shard is down, so the pause doubles from forgetWithin up to this.
	longestPostponement = time.Second
	// A renewal that the log has put off is sent again after this long.
	renewAgainAfter = 250 * time.Millisecond
)

// Missing answers.
const (
	// A frame is overdue after this long, and goes to all witnesses. The time doubles twice while nothing is certified.
	overdueAfter = 300 * time.Millisecond
	// Witnesses replace a leader that ignores an overdue frame within this time. So a holder in a crowd turns to them this long before its trust ends.
	ousting = 1500 * time.Millisecond
	// A large frame goes to the next witness after this long, so that one with a slow link does not keep it from the others. If the others
	// answer late too, it is the session's own link that is full. More copies would then only make TCP lose packets and stall.
	longestCopy = 4 * time.Second
	// The gateways are asked once a frame has waited this long, and the carrier gets as long again after another's round.
	doubtAfter = overdueAfter / 2
	// A carrier that leaves a Hello unanswered for this long is left for a gateway that answers.
	silentAfter = 500 * time.Millisecond
	// Patience is how long a call waits for a cluster that certifies nothing.
	Patience = 30 * time.Second
	// An Apply is withdrawn up to this long before its RunBy, so that one look at the requests serves many.
	lateGrain = time.Second
)

// Links.
const (
	// Links that are needed are tried again after this long, which doubles three times.
	redialAfter = 100 * time.Millisecond
	// A session that writes asks the witnesses again this often, since one may have hung or returned.
	rankEvery = 10 * time.Second
	// A session dials a standby again at its first work once this long has passed, and up to four times as long.
	// Thousands lose it at once, and should not all return at once.
	regreetAfter = time.Second
)

// Evidence.
const (
	// Witnesses are shown a receipt that is still uncertified after this long, since a fork must be proved within 2 s.
	// In a crowd, which any key can make, a frame takes those 2 s to be overdue.
	showAfter = 1500 * time.Millisecond
	// Evidence that the witnesses have yet to take is sent again this often.
	offerEvery = 250 * time.Millisecond
	// Overtaken writes share one record for this long, since an honest leader under load has many.
	gatherOvertakings = time.Second
)

// Timing replies for the audit.
const (
	// What is unreported waits this long for a frame that is being sent anyway.
	reportWithin = 5 * time.Second
	// Operations share a wire.Wait if their waits differ by less than this, or than a sixteenth.
	waitGrain = 500 * time.Microsecond
	// While a frame is unanswered, a worker looks at its clock this often, or after an eighth of the frame's age. No claim charges
	// the provider with the time between two looks. A prompt reply comes before the first.
	frameWatch = 5 * time.Millisecond
	// In a crowd it looks less often, since few replies are prompt.
	crowdWatch = 20 * time.Millisecond
	// A gateway that carries calls looks this often. So does a worker that waits for a lock, with a little more for each ticket ahead of its own.
	waiterWatch    = 10 * time.Millisecond
	watchPerTicket = time.Millisecond
	// Nobody who awaits a reply looks less often than this.
	longestWatch = 250 * time.Millisecond
	// A gateway counts as carrying calls for this long after a frame. Workers that wait send one every second.
	carriesFor = 2 * time.Second
)
