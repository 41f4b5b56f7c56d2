package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/service"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// Terms says what to report on.
type Terms struct {
	ReplyTime time.Duration
	// From and To bound when the requests were made. Zero leaves an end open.
	From, To time.Time
	// Without has keys, or their first digits, whose calls are not counted.
	Without []string
	// List, if set, is given each request that is not known to be prompt, one at a time.
	List func(*Request)
	// Overrun shortens maxOverrun, for tests.
	Overrun time.Duration
}

func (t *Terms) overrun() time.Duration { return cmp.Or(t.Overrun, maxOverrun) }

// Request is one that is late, unconfirmed or in doubt.
type Request struct {
	// Called is the earliest time at which it may have been called, if Latest is set. Then the witnesses' times are over a second apart.
	Called time.Time `json:"called"`
	Latest time.Time `json:"latest,omitzero"`
	Shard  uint16    `json:"shard"`
	Batch  uint64    `json:"batch"`
	Class  string    `json:"class"`
	follow.Author
	Session string `json:"session"`
	Op      uint64 `json:"op"`
	// Record is the first that a read or write names. Its commit or release has the same Session and Op.
	Record string `json:"record,omitempty"`
	// Late is false for one that is unconfirmed or in doubt, and has no times.
	Late       bool    `json:"late"`
	InDoubt    bool    `json:"in_doubt,omitempty"`
	ProviderMS float64 `json:"provider_ms,omitempty"`
	UnsentMS   float64 `json:"unsent_ms,omitempty"` // the part of that in which its client kept it
	// ChargedMS is the part that this shard's log shows to be the provider's.
	ChargedMS float64 `json:"charged_ms,omitempty"`
}

// Report is the result of an audit.
type Report struct {
	// Runs are the unbroken parts of the log that were checked.
	Runs        []Run   `json:"runs"`
	ReplyTimeMS float64 `json:"reply_time_ms"`
	// From and To are when the first and last request were made.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`

	Reads    Line `json:"reads"`  // requests for shared locks only
	Writes   Line `json:"writes"` // requests for any exclusive lock
	Commits  Line `json:"commits"`
	Releases Line `json:"releases"`
	// ExpiredUnsent counts the calls that gave up before their client could send them. They are in no Line.
	ExpiredUnsent int64 `json:"expired_unsent"`
	// Unlisted counts the requests that List would have been given, were they not of format 1, whose reader times whole frames.
	Unlisted int64 `json:"unlisted,omitempty"`
	// MaybeOutside counts the requests of the Lines that the witnesses' clocks do not show to be of the period. Its neighbour counts them too.
	MaybeOutside int64     `json:"maybe_outside,omitempty"`
	Overtaken    Overtaken `json:"overtaken"`
	Orders       []Order   `json:"orders"`
	// Without has the keys whose calls have been left out.
	Without []sig.PublicKey `json:"without_keys,omitempty"`
}

// Order is an eviction or a revocation that took effect in one shard.
type Order struct {
	// Time is the earliest that it may have, if Latest is set.
	Time   time.Time     `json:"time"`
	Latest time.Time     `json:"latest,omitzero"`
	Shard  uint16        `json:"shard"`
	Batch  uint64        `json:"batch"`
	By     follow.Author `json:"by"` // who handed it in
	// Evicted is a session, and Of its key. Without one, Of has been revoked.
	Evicted string        `json:"evicted,omitempty"`
	Of      follow.Author `json:"of"`
}

func newOrder(step *follow.Step, o ledger.Order) Order {
	order := Order{Time: step.Earliest, Shard: step.Header.Shard, Batch: step.Header.Index, By: follow.AuthorOf(step.Ledger, o.By), Of: follow.Author{Key: o.Key}}
	if inDispute(step.When) {
		order.Latest = step.Latest
	}
	if o.Evicts() {
		order.Evicted, order.Of = o.Session.String(), follow.AuthorOf(step.Ledger, o.Session)
	}
	return order
}

// Run is a shard's batches First to Last. It rests on a witness's checkpoint unless First is 1.
type Run struct {
	Shard  uint16    `json:"shard"`
	First  uint64    `json:"first_batch"`
	Last   uint64    `json:"last_batch"`
	From   time.Time `json:"from,omitzero"`
	To     time.Time `json:"to,omitzero"`
	Frames uint64    `json:"frames"`
	// Skipped counts the batches between the run before and this one, which nobody had any more.
	Skipped uint64 `json:"batches_skipped"`
	// UnprovedKeys counts the sessions whose keys rest on that checkpoint alone.
	UnprovedKeys int `json:"unproved_keys,omitempty"`
	// Stalled is set if the witnesses could not show that the log ends here.
	Stalled bool `json:"stalled,omitempty"`

	after time.Time // the last certificate's before First, or zero
}

// Line is the report on one class of request.
type Line struct {
	Requests int64 `json:"requests"`
	Late     int64 `json:"late"`
	// Unconfirmed requests are not known to be late or prompt, since nobody has reported their replies.
	Unconfirmed int64 `json:"unconfirmed"`
	// InDoubt requests took too long, but perhaps only for a lock.
	InDoubt int64 `json:"in_doubt"`
	// Provider runs from the call to its reply, less any wait for locks, whoever caused it. A claim says how much is the provider's.
	Provider Spread `json:"provider"`
	// Witnesses is the part of that which the witnesses say they took. It excuses nothing, since a coordinator can stretch it.
	Witnesses Spread `json:"witnesses"`
	Queued    int64  `json:"queued"`
	Lock      Spread `json:"lock"` // of those that queued
}

// Overtaken is about the writes that were stamped behind a request which was sent later.
type Overtaken struct {
	Writes int64  `json:"writes"`
	By     Spread `json:"by"` // how much later
	// Unknown counts the writes for which a wrong clock, a stale log time or an unreported reply hides the answer.
	Unknown int64 `json:"unknown"`
}

// Spread describes delays, to three digits.
type Spread struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

// Unserved counts the seconds in which some shard had no coordinator's service, between two times. A zero from stands for the start of the log that was read.
func (r *Report) Unserved(record *service.Record, from, to time.Time) int64 {
	if from.IsZero() && len(r.Runs) > 0 {
		from = slices.MinFunc(r.Runs, func(a, b Run) int { return a.after.Compare(b.after) }).after
	}
	return record.Unserved().Count(service.Between(from, to))
}
