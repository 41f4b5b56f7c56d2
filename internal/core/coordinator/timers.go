package coordinator

import "time"

// Every coordinator.
const (
	// A coordinator tells the witnesses this often that it is up.
	offerEvery = 20 * time.Millisecond
	// A witness counts as up for this long after it was heard.
	upFor = 200 * time.Millisecond
)

// The leader.
const (
	// Batches are at least this far apart, or half as far for one that hands a record on by an early commit.
	// Witnesses sync each batch, which takes about this long, so closer ones would only wait there.
	batchGap = 900 * time.Microsecond
	// Witnesses that take longer over a batch get that long, up to this. Beyond it they sync several at once, and a wait for the next costs more than it spares.
	longestGap = 1200 * time.Microsecond
	// An idle leader still cuts a batch this often, to show that it lives and to move log time. No offer waits longer for its batch.
	idleEvery = 50 * time.Millisecond
	// A certificate goes into the log this often.
	settleEvery = 10 * time.Millisecond
	// A batch gets a date if the log's time of day is further behind than this. Witnesses allow four times as much.
	staleAfter = 250 * time.Millisecond
	// A witness repeats a lost offer within this time, so the leader waits as long before it logs the countersignature that followed it.
	offerRepeatedIn = 50 * time.Millisecond
	// Lost offers keep certificates out of the log for at most this long.
	longestUnsettled = 250 * time.Millisecond
	// When a certificate takes longer than this, receipts go out ahead of it.
	slowAfter = 20 * time.Millisecond
	// A late batch is sent again at least this often, so that several tries fit before the witnesses find the leader silent.
	// None goes onto a link with a backlog.
	resendEvery = 150 * time.Millisecond
	// A standby gives up on a large frame after this long, since it may be taking a thin link from the leader.
	longestTrial = 400 * time.Millisecond
	// One whose link has proved thin fetches no other for this long, so that its copies take little of that link.
	trialRest = 10 * time.Second
	// A new leader waits at most this long for the frames that it has been offered by name. Witnesses find it silent after twice as long.
	offersGather = 300 * time.Millisecond
	// A leader waits this long for view changes that would make a stop. The witnesses give up on it after three times as long.
	stopGather = 50 * time.Millisecond
)

// Large frames.
const ()

// Standbys, spares and a leader that must first copy the shard.
const (
	// A standby asks for new batches this often.
	followEvery = 10 * time.Millisecond
	// A spare waits this long before it starts to follow. A node that starts or
	// pauses is then not worth a copy of the shard, and a failover is over first.
	callAfter = 2 * time.Second
	// A sender of a live snapshot may be silent for this long, since another would have to start over.
	senderPatience = time.Second
	// Witnesses that lack the last batches, or have yet to promise, get this long, so that they can send a share too.
	sendersGather = 100 * time.Millisecond
)
