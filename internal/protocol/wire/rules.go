package wire

import "github.com/lockledger/lockledger/internal/protocol/cluster"

// Rules are the latest that this program knows. It signs, sends and stores only what those of the cluster file
// allow, since its peers may be of an earlier release, and so may the next program on its disk. So any change to
// what a batch does, to a message or to stored bytes is a new Feature under a number that has not been released.
// See journal/rolling-upgrades.md.
const Rules = cluster.KnownRules

// FirstRules are those of a shard before its first batch.
const FirstRules = 1

// A Feature is one difference between two sets of rules. Its value is the first rules that have it.
// Code asks for a feature by name, and never compares a rules number with a constant.
type Feature uint16

// In reports whether batches under the given rules have the feature.
func (f Feature) In(rules uint16) bool { return rules >= uint16(f) }

// The features of rules 2.
const (
	// Allowances lets each witness state how much memory all clients together may use. Checkpoints hold the statements.
	Allowances Feature = 2
	// SilentUsageApart counts a key's silent sessions apart from its live ones, so that dead workers cannot shut out their key.
	SilentUsageApart Feature = 2
	// GuestSessions admits a session beyond its key's limit as a guest, and remembers the frame that opened each session.
	GuestSessions Feature = 2
	// CommitPool gives the commits that a shard remembers for other shards a bounded pool, in place of their key's quota.
	CommitPool Feature = 2
	// ReservesByHome gives each home shard its own share of a full shard's reservations, so that a dead home blocks no other.
	ReservesByHome Feature = 2
	// ReserveLiftsWarning lets a pin that was warned of a full shard grow its records, once it has reserved room.
	ReserveLiftsWarning Feature = 2
	// EarlierJobsEndWhenFull lets a job spend its id on a full shard, if it had its tickets before the shard filled.
	EarlierJobsEndWhenFull Feature = 2
	// JobsShareOnlyWithReaders charges a waiting job for its own copy of a value, unless readers beside it share one.
	JobsShareOnlyWithReaders Feature = 2

	// SteadyClock keeps the log's age running when clocks are set back, or one signer's clock is slow.
	SteadyClock Feature = 2
	// CappedRetention limits how long a Once id is kept. Before it, the longest retentions overflowed.
	CappedRetention Feature = 2
	// LapseTraces keeps traces of lapsed Once ids, and answers a Look that asks whether an id may have lapsed.
	LapseTraces Feature = 2
	// RepeatsAnsweredAtOnce tells an Apply that its Once id is spent without waiting for its records.
	RepeatsAnsweredAtOnce Feature = 2
	// QueuedApplyKeepsPlace starts a new window for an Apply once it has its tickets, and lets its client lift the limit.
	QueuedApplyKeepsPlace Feature = 2
	// ApplyLimitedLikeCommit refuses an Apply whose results are larger than a commit may be.
	ApplyLimitedLikeCommit Feature = 2
	// LooksNameAttempts counts a Look at a Once id as an attempt of that job, in an archive's index.
	LooksNameAttempts Feature = 2

	// BarredWaitersDenied ends the waiting requests of a session that is evicted or revoked.
	BarredWaitersDenied Feature = 2
	// OperatorsRevocationLock lets only operators take the lock that revocations of coordinators used.
	OperatorsRevocationLock Feature = 2
	// ExpiryInShares spreads the expiry of very many locks over several batches.
	ExpiryInShares Feature = 2
	// Respites lets witnesses extend a holder's lease while no renewal is certified.
	Respites Feature = 2

	// OrphansNameSigner makes an orphaned pin name its client's signer, so that a copy of the profile cannot abort its transfer.
	OrphansNameSigner Feature = 2
	// NewestOrphansRestated names the newest orphans of a window again, in place of the oldest, and those that answers passed over.
	NewestOrphansRestated Feature = 2

	// ClockSettings marks each witness's signed time with its clock's setting, so that a step can be told from a stall.
	ClockSettings Feature = 2
	// ExhibitOutlines requires an exhibit to show the outline of each later batch, where no certificate dates its part.
	ExhibitOutlines Feature = 2
)

// The features of rules 3.
const (
	// IDTerms lets a request say how old each Once id can be, and refuses one whose id may have been forgotten.
	// It replaces the question that a Look could ask in place of its job.
	IDTerms Feature = 3
	// TracesByAge keeps the trace of each lapsed id for TracedFor. Before it, a busy shard dropped one within seconds.
	TracesByAge Feature = 3
	// IDEndings tells a repeat whether its job was called off or failed.
	IDEndings Feature = 3
	// OneAnswerToDecide tells a Decide that finds no room only that it is Overloaded. Before it, Full came first.
	OneAnswerToDecide Feature = 3
	// PinsBeforeHome has Aborted bar its pin from a request that is yet to be made, and lets an open one commit with another pin.
	PinsBeforeHome Feature = 3
	// ApplyWithoutWindow lets an Apply cite NoWindow. It replaces the Forget that lifted the limit of a waiting one.
	ApplyWithoutWindow Feature = 3
	// DeletedRecordsLapse forgets a deleted record after the retention, and starts new records above every forgotten version.
	DeletedRecordsLapse Feature = 3
	// RepliesGiveWay frees a silent session's unread replies when room is short. Before it, the session was dropped with them.
	RepliesGiveWay Feature = 3

	// CosignedStarts skips a first frame that its signer has not signed too. A session's signer then
	// counts from its first frame on, whatever its short id is.
	CosignedStarts Feature = 3
	// ClientEvictions adds EvictClient, which also bars the sessions that a client has yet to start.
	ClientEvictions Feature = 3
	// Successors refuses a revocation unless it names a coordinator that is left. It ends OperatorsRevocationLock.
	Successors Feature = 3

	// Sets has each epoch name a cluster file. One that retires an owner's key bars the sessions that it enrolled.
	Sets Feature = 3
	// Freezes adds the owner's orders to freeze, thaw and seal.
	Freezes Feature = 3
	// Gateways runs the frames in a gateway's bundles, and lets a session name the gateway that gets its parts.
	Gateways Feature = 3
	// UnsignedFrames runs light frames without a signature, keeps latches, and lets no old frame renew a session that has named a gateway.
	UnsignedFrames Feature = 3
	// Badges keeps in checkpoints when each request was made, beside the badge that a first frame may now have.
	Badges Feature = 3
	// Permissions lets a credential confine its key to prefixes and expire, and lets a session Renew it.
	Permissions Feature = 3
	// EarlyCommits adds CommitIf, with which a client commits before its grant is certified.
	EarlyCommits Feature = 3
)

// The features of rules 4.
const (
	// DatedExpiry ends a credential by a batch's own date too, and bars its session without waiting for a frame.
	DatedExpiry Feature = 4
	// Deadlines lets an Apply or a Decide say from what time of day on it is late. The log's age cannot show that, since it stands still in an outage.
	Deadlines Feature = 4
	// NarrowerRightsBind takes a narrower credential at once, for all of its key's sessions if it has a later serial, and ends the requests outside it. It adds Narrow.
	NarrowerRightsBind Feature = 4
	// RenewalsKeepLocks bars no expired session that has a request, and runs its Renew first, since an outage may have kept that back.
	RenewalsKeepLocks Feature = 4
	// SignedFrames skips every frame that its client has not signed, and keeps no latches.
	SignedFrames Feature = 4
	// SignedTurns has witnesses and workers sign when they ran, so that a claim can leave out their shortest stalls.
	SignedTurns Feature = 4

	// UndatedIDsKept never forgets a Once id that has no date, and tells a call-off without one if its id may have been forgotten.
	UndatedIDsKept Feature = 4
	// GrantedIDsHaveRoom refuses a request whose new Once id could not be saved, and never a commit for its ids alone.
	GrantedIDsHaveRoom Feature = 4
	// EarlierHoldersHaveRoom lets any holder that asked before its shard filled add FreeGrowth, and warns those that ask later and may have a Once id.
	EarlierHoldersHaveRoom Feature = 4
	// JobsWithoutRecordsCompared tells a job with no record that another job has used its id. It also answers TooOld for JobUnclear.
	JobsWithoutRecordsCompared Feature = 4
	// UnwrittenVersions gives a name with no known write a version that is not zero, for a condition to expect.
	UnwrittenVersions Feature = 4

	// PromptLegs has the witnesses finish a decided transfer after the shortest lease, however long its worker's is.
	PromptLegs Feature = 4
	// WaitersPassFreeze has a frozen shard take Pin and HoldOn, which it adds, until the shard below it is complete.
	WaitersPassFreeze Feature = 4
	// SwampedWaitersStall puts off the grant of a waiter whose session has no room for it. Before it, the session was dropped.
	SwampedWaitersStall Feature = 4

	// ListedSuccessors revokes a coordinator only if one of its successors is in the batch's cluster file. For the first file, it adds RevokeListed.
	ListedSuccessors Feature = 4
	// UnprovedSignersStandAlone lets an eviction name just one session, if its signer has signed none of its frames.
	UnprovedSignersStandAlone Feature = 4
	// FillersStopFirst lets the other keys go on for a while in a shard that confined keys have filled, and leaves them room for undated ids.
	FillersStopFirst Feature = 4
	// RefusedTransfersKeepPlace keeps later transfers from taking the room for which an earlier one waits.
	RefusedTransfersKeepPlace Feature = 4
	// GapsInHorizon calls no job too old for a date over which the clocks have leapt.
	GapsInHorizon Feature = 4
)

// The features of rules 5.
const (
	// NumbersEndLines lets Add read a number that has one final line end, as shells write it.
	NumbersEndLines Feature = 5
	// AppliesToldFromHeldJobs answers Reused to an Apply whose id an earlier release saved under held locks.
	AppliesToldFromHeldJobs Feature = 5
	// Echoes lets an operation have a nonce, which its part then echoes.
	Echoes Feature = 5
	// OnePass runs a batch's operations in the order of its frames. Before it, those that met no other ran first.
	OnePass Feature = 5
	// CommitDeadlines lets a Commit have a deadline too, for an Apply that goes under locks.
	CommitDeadlines Feature = 5
	// LargeRequests raises the records of a request from EarlierMaxRecords to MaxRecords.
	LargeRequests Feature = 5
	// Turns lets an Apply have a Turn.
	Turns Feature = 5
	// DriftExcused keeps a claim from charging the provider with what clocks may drift apart during a wait for a lock.
	DriftExcused Feature = 5
	// ServiceInMilliseconds has witnesses state their service to the millisecond. Before it, they stated whole seconds.
	ServiceInMilliseconds Feature = 5
	// Peeks adds the verbs Peek and IsOpen.
	Peeks Feature = 5
	// Posts adds Open and an Apply's Post, and lets any other shard be a pin's home. Before it, only a lower one could.
	Posts Feature = 5
)

// The features of rules 6.
const (
	// BusyShowsLooks has an agent show a look at each id beside a try that is busy. A worker believes no busy without them.
	BusyShowsLooks Feature = 6
	// NamedAgents has a worker take only a key with an agent's name for its agent. Before it, any client's key would do.
	NamedAgents Feature = 6
	// RunGates has a `run --once` save an id in its job's own shard before the first mark, in a cluster that began with these rules.
	RunGates Feature = 6
	// AnyKeyProbes has an agent send a shard's probe for a caller that may lock nothing there. Before it, a worker takes the agent's refusal for an answer.
	AnyKeyProbes Feature = 6
	// PeeksInReceipts has a write's receipt show the peeks that were ahead of it. Witnesses also count on the leader to ask about peeks (package clearance).
	PeeksInReceipts Feature = 6
	// PeeksPassWaiters refuses a peek for replies that are unread, and no longer for its session's or its key's tickets.
	PeeksPassWaiters Feature = 6
	// SlowLeadersRelieved has each coordinator say in its Offer how quick it is, so that witnesses can try a standby in place of a slow leader.
	SlowLeadersRelieved Feature = 6
	// PacedGrants leaves the readers behind a wide release to later batches, once a batch has granted its share.
	PacedGrants Feature = 6
	// AllowancesOutlastChanges keeps what a witness has stated of its memory when the cluster file changes.
	AllowancesOutlastChanges Feature = 6
	// OverwritesLimited refuses a request that has waited, and would replace more than MaxOverwritten.
	OverwritesLimited Feature = 6
	// StepsInPieces has witnesses keep and serve a long step of the change feed in pieces. A reader of 0.6.0 cannot join those.
	StepsInPieces Feature = 6
	// FreeRecordsPassWaiters refuses a small request for free records for replies that are unread, and no longer for its session's waiting values.
	FreeRecordsPassWaiters Feature = 6
	// OpensLeaveRoom lets opens take only half of each limit on tickets, so that they cannot shut out their own posts.
	OpensLeaveRoom Feature = 6
	// UnmadeHomesAreOpen answers Busy to an IsOpen for a request that its session has yet to make.
	UnmadeHomesAreOpen Feature = 6
	// HurriedReaders has the leader of a crowd send Hurry.
	HurriedReaders Feature = 6
	// PeeksTimed has audits and claims count peeks as reads. Earlier logs give the counts that they always have.
	PeeksTimed Feature = 6
	// DatedSends lets a record's send times follow the batch's date, which witnesses check, where log time is stale.
	DatedSends Feature = 6
	// WaitingRunsHoldMarks has a `run --once` hold its marks while it waits for its lock. A run of 0.6.0 would wait for those with the lock held, for ever.
	WaitingRunsHoldMarks Feature = 6
	// AgreedConvictionDates has witnesses exchange Sightings, and state one date for a conviction. Before it, each states its own.
	AgreedConvictionDates Feature = 6
)
