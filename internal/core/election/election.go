// Package election is a witness's choice of who should lead its shard. Safety never
// depends on the choice, but witnesses that choose alike open an epoch sooner.
//
// A view change names the coordinator that most pre-votes do, or in a tie the present leader. Among those that answer, a witness
// prefers, in this order:
//
//   - one that has not cheated;
//   - one other than the leader that it complains of;
//   - a standby that is to be tried, since the leader is slow;
//   - one within 2,000 batches of its tip;
//   - with several shards, the shard's own, which for shard n is coordinator n modulo their number;
//   - the present leader, then one within 200 batches, then the one that failed longest ago.
//
// When epochs keep failing the second point comes first, so a coordinator that answers but never leads
// cannot shut out the others.
package election

import (
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

const (
	// MaxLag is how many batches a node may be behind and still count as ready to be needed.
	MaxLag = 200
	// UpFor is how long a node counts as up after it was heard.
	UpFor = 400 * time.Millisecond
	// A coordinator further behind than this would stall the shard while it catches up.
	readyWithin = 2000
	// A shard moves back to its own coordinator once that has been fit for this long.
	moveBackAfter = 10 * time.Second
	// A leader that is behind is waited for this long, and for a copy of the shard at slowCopy bytes a second.
	catchUpLimit = 10 * time.Second
	slowCopy     = 32 << 20
	// After each epoch that is shorter than this, the next must last twice as long, up to half of this.
	brief = time.Second
	// The least that a charged leader's epoch lasts when all the others have cheated too, or failed.
	reprieve    = 2 * time.Second
	maxReprieve = time.Minute
	// A coordinator's wait doubles with so many openings that add to a full log.
	openingsPerDoubling = 32
)

// View is what an Election reads of its witness.
type View interface {
	// Now is the time that the witness has spent awake.
	Now() time.Duration
	// Tip is the end of its log.
	Tip() wire.Position
	// Leader leads, or is to lead, the promised epoch.
	Leader() sig.PublicKey
	Revoked(key sig.PublicKey) bool
}

// Election is what one witness knows of the coordinators, which go by their
// positions in the cluster file.
type Election struct {
	file       *cluster.File
	view       View
	candidates []Candidate
	succession []int
	deposals   int // epochs that ended under a charge, since the last long one
	shortest   time.Duration
	trials     trials
}

// Candidate is one coordinator, with its last offer.
type Candidate struct {
	wire.Offer
	Heard time.Duration // zero while its link is down
	// Cheated is set by a conviction. It then leads only when no other answers.
	Cheated bool
	Spare   bool // see ChooseSpares

	twins     twins
	link      link
	spoke     time.Duration // when any message last came from it; zero while its link is down
	unelected bool          // it has lacked view changes since it last opened an epoch
	failed    wire.Epoch    // the last that it lost through a complaint
	failures  int
	tries     int           // of those, since the last conviction
	overdrawn int           // epochs that it has opened since the log reached its limit of unsettled batches
	openedAt  time.Duration // the last of those
	failedAt  time.Duration
	fitAt     time.Duration
	excusedAt time.Duration // when it was last ready, or had no need to be
	backAt    time.Duration // since when it has answered; zero while it does not
}

// New returns an Election that has heard from nobody.
func New(file *cluster.File, shard uint16, view View) *Election {
	return &Election{file: file, view: view, candidates: make([]Candidate, len(file.Coordinators)), succession: file.Succession(shard)}
}

// Candidate returns what is known of the nth coordinator.
func (e *Election) Candidate(n int) Candidate { return e.candidates[n] }

// Hear notes a coordinator's offer. One without a boot number counts for nothing, or its sender would pass for unheard and escape Blame.
func (e *Election) Hear(n int, offer wire.Offer) {
	if offer.Boot == 0 {
		return
	}
	if !e.Answers(n) {
		e.candidates[n].backAt = e.view.Now()
	}
	e.candidates[n].twins.hear(e.candidates[n].Boot, offer.Boot, e.view.Now())
	e.candidates[n].link.hear(&offer, e.view.Now())
	e.candidates[n].Offer, e.candidates[n].Heard = offer, e.view.Now()
}

// Lose notes that the link to a coordinator is down.
func (e *Election) Lose(n int) { e.candidates[n].Heard, e.candidates[n].spoke = 0, 0 }

// Spoke notes any message from a coordinator.
func (e *Election) Spoke(n int) { e.candidates[n].spoke = e.view.Now() }

// Convict puts a coordinator last in every later choice.
// The others get a fresh try, however they have failed before.
func (e *Election) Convict(n int) {
	if e.candidates[n].Cheated {
		return
	}
	e.candidates[n].Cheated = true
	for other := range e.candidates {
		e.candidates[other].tries = 0
	}
}

func (e *Election) leader() int { return e.file.Coordinator(e.view.Leader()) }

// Blame counts an epoch against the leader, unless the witness has just started and is yet to hear it.
func (e *Election) Blame(epoch wire.Epoch) {
	if n := e.leader(); n >= 0 && e.candidates[n].Boot != 0 {
		c := &e.candidates[n]
		c.failed, c.fitAt, c.failedAt = epoch, e.view.Now(), e.view.Now()
		c.failures++
		c.tries++
	}
}

// Unelected is Blame for a leader that says it has too few view changes. Those may go astray once, but only its own word shows it.
func (e *Election) Unelected(epoch wire.Epoch) {
	if n := e.leader(); n >= 0 {
		if e.candidates[n].unelected {
			e.Blame(epoch)
		}
		e.candidates[n].unelected = true
	}
}

// EndEpoch notes how long an epoch lasted, and whether evidence from it stood against its leader.
func (e *Election) EndEpoch(lasted time.Duration, charged bool) {
	var leader *Candidate
	if n := e.leader(); n >= 0 {
		leader = &e.candidates[n]
	}
	e.trials.end(e.view.Now(), leader)
	e.shortest = min(max(2*e.shortest, time.Millisecond), brief/2)
	if lasted > brief {
		e.shortest = 0
	}
	if lasted > 2*maxReprieve {
		e.deposals = 0
		if n := e.leader(); n >= 0 { // its earlier failures no longer say anything of it
			c := &e.candidates[n]
			c.failures, c.tries = min(c.failures, 1), min(c.tries, 1)
		}
	} else if charged {
		e.deposals++
	}
}

// Shortest is how long the witness stays in this epoch, whatever happens. It doubles
// after each brief one. Every change costs a sync, resent frames and perhaps
// evidence, and a leader could otherwise cause hundreds a second.
func (e *Election) Shortest() time.Duration { return e.shortest }

// Stored is given each batch that enters the log: its leader, whether it opens an epoch, and how many are then unsettled.
func (e *Election) Stored(leader sig.PublicKey, opens bool, unsettled uint64) {
	if unsettled <= wire.MaxUnsettled {
		for n := range e.candidates {
			e.candidates[n].overdrawn = 0
		}
	}
	if n := e.file.Coordinator(leader); n >= 0 && opens {
		c := &e.candidates[n]
		if c.unelected = false; unsettled > wire.MaxUnsettled {
			c.overdrawn++
			c.openedAt = e.view.Now()
		}
	}
}

// waits reports whether a coordinator may not have another epoch yet. No limit can apply to openings, since an honest
// leader needs one to settle anything. With this wait a cheat adds under a thousand in a century, and an
// honest program with its key waits at most a thirtieth of the time for which it has stopped the shard.
func (e *Election) waits(n int) bool {
	c := &e.candidates[n]
	return e.view.Now()-c.openedAt < time.Second<<(c.overdrawn/openingsPerDoubling)-time.Second
}

// Deposes reports whether a charge should end an epoch of this age. Overload can bring
// a finding on every coordinator in turn, and each change throws their work
// away. So when no better one answers, each gets twice as long as the last.
func (e *Election) Deposes(age time.Duration) bool {
	for n := range e.candidates {
		if !e.candidates[n].Cheated && e.Answers(n) {
			return true
		}
	}
	return age > reprieveAfter(e.deposals)
}

func reprieveAfter(changes int) time.Duration { return min(reprieve<<min(changes, 8), maxReprieve) }

// Answers reports whether a coordinator is up and not revoked.
func (e *Election) Answers(n int) bool { return e.upAfter(n, e.candidates[n].Heard) }

// Speaks is Answers by any message, and not only by its offers.
func (e *Election) Speaks(n int) bool { return e.upAfter(n, e.candidates[n].spoke) }

func (e *Election) upAfter(n int, heard time.Duration) bool {
	return heard != 0 && e.view.Now()-heard < UpFor && !e.view.Revoked(e.file.Coordinators[n].Key)
}

func (e *Election) ready(n int) bool {
	return e.Answers(n) && e.candidates[n].Tip.Index+readyWithin >= e.view.Tip().Index
}

// upToDate reports whether a coordinator could lead without a wait.
func (e *Election) upToDate(n int) bool {
	return e.Answers(n) && e.candidates[n].Tip.Index+MaxLag/2 >= e.view.Tip().Index
}

// Relieves reports whether a coordinator other than the nth could lead without a wait.
func (e *Election) Relieves(n int) bool { return e.RelievesSince(n, 0) }

// RelievesSince is Relieves among those that have been heard since then.
func (e *Election) RelievesSince(n int, then time.Duration) bool {
	for other := range e.candidates {
		if other != n && e.upToDate(other) && e.candidates[other].Heard >= then {
			return true
		}
	}
	return false
}

// LeaderCatchesUp reports whether an unopened epoch of this age should wait for a leader
// that lacks the log up to promisedTip, while no other is ready and ahead of it. Any other would
// have to copy the shard too, which has shardBytes.
func (e *Election) LeaderCatchesUp(age time.Duration, promisedTip wire.Position, shardBytes int64) bool {
	leader := e.leader()
	if leader < 0 || !e.Answers(leader) || age > catchUpLimit+time.Duration(shardBytes/slowCopy)*time.Second {
		return false
	}
	tip := e.candidates[leader].Tip
	for n, other := range e.candidates {
		if e.ready(n) && other.Tip.Rank(tip) > 0 {
			return false
		}
	}
	return tip.Rank(promisedTip) < 0
}

// home is the coordinator that leads the shard when all is well.
func (e *Election) home() int { return e.succession[0] }

// Misplaced reports whether a working leader should make way: it
// has cheated and another is ready, a standby would be quicker, or it only stood in for the shard's own.
func (e *Election) Misplaced() bool {
	leader, candidates := e.leader(), e.candidates
	if leader < 0 {
		return false
	}
	for n := range candidates {
		if candidates[leader].Cheated && !candidates[n].Cheated && e.replacesCheat(n) {
			return true
		}
	}
	return e.movesBack() && leader != e.home() || e.Outdone()
}

// replacesCheat reports whether a coordinator should take over from a cheat now. One that keeps failing
// waits a reprieve, or by answering and never leading it could stop the shard.
func (e *Election) replacesCheat(n int) bool {
	c := &e.candidates[n]
	return e.ready(n) && (c.tries == 0 || e.view.Now()-c.failedAt > reprieveAfter(c.tries-1))
}

// rested reports whether a coordinator has been ready for long enough to be
// tried again, which is longer after each failure.
func (e *Election) rested(n int) bool {
	c := &e.candidates[n]
	return c.failures == 0 || e.view.Now()-c.fitAt > moveBackAfter<<min(c.failures-1, 8)
}

func (e *Election) movesBack() bool {
	c := &e.candidates[e.home()]
	if leader := e.leader(); !e.ready(e.home()) || leader >= 0 && e.hostIsQuicker(e.home(), leader) {
		c.fitAt = e.view.Now()
		return false
	}
	return len(e.file.Shards) > 1 && !c.Cheated && e.rested(e.home()) && e.view.Now()-c.fitAt > time.Second && e.view.Now() >= e.trials.restUntil
}

// Choose returns the best coordinator that answers, or nil. Complaint says that the
// leader is at fault, and failures how many epochs in a row have settled nothing.
func (e *Election) Choose(complaint bool, failures int) *wire.Leader {
	var best *wire.Leader
	var bestRank []uint64
	relief := e.relief()
	for i, n := range e.succession {
		c, key := &e.candidates[n], e.file.Coordinators[n].Key
		if !e.Answers(n) || e.waits(n) {
			continue
		}
		current := key == e.view.Leader()
		rank := []uint64{
			// Once epochs keep failing, take turns: a coordinator that answers but
			// never leads must not shut out one that would.
			flag(current && complaint && failures > 1),
			flag(c.Cheated),
			flag(current && complaint),
			flag(n != relief),
			flag(!e.ready(n)),
			flag(i != 0 || !e.movesBack()),
			flag(!current),
			flag(c.Tip.Index+MaxLag < e.view.Tip().Index), // a spare may count as ready, yet have seconds to replay
			uint64(c.failed),
		}
		if best == nil || slices.Compare(rank, bestRank) < 0 {
			best, bestRank = &wire.Leader{Key: key, Boot: c.Boot}, rank
		}
	}
	return best
}

func flag(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
