package session

import (
	"bytes"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file lets a request commit on the leader's receipt, before its grant is certified. The shard saves that commit only if the
// real grant had the same values. A receipt may be false or undone, so it changes nothing else in the session. See models/early/rules.md.

// EarlyWatcher is the Watcher of a request whose Op is Early.
type EarlyWatcher interface {
	Watcher
	// Offered gives the Version and Value of each claim, on the leader's word alone. It comes at most once, and never after Granted.
	// The watcher must let nobody see what it makes of them. It answers with CommitEarly, unless Granted comes first.
	Offered(records []Record)
	// Stale says that CommitEarly has saved nothing. The request has kept its place, and goes on like any other.
	Stale()
	// Early returns the same one each time.
	Early() *Early
}

// Early is what a session keeps about a request's offer. It is in the watcher, so that other requests are no larger for it.
type Early struct {
	wanting *wanting // nil unless the request is among those
	places  []place  // of the claims that are known to have queued
	offer   []Record // a claim has a Ticket once a receipt has shown its grant
	basis   sig.Hash // of the offer that has been made
	trailed bool     // see trailEarlyCommits
	listed  bool     // see distinct
}

// wanting is about a session's requests that want a receipt.
type wanting struct {
	count   int
	places  map[place]waiter
	guessed bool // one has ever committed early
}

func (r *Request) early() *Early { return r.earlyWatcher().Early() }

// wantReceipt counts a new request among those that want a receipt. One that is asked again gets no second offer.
func (s *Session) wantReceipt(r *Request) {
	if e := r.early(); e.offer == nil && !r.finished {
		e.wanting, e.offer = &s.wanting, make([]Record, len(r.Op.Claims))
		s.wanting.count++
	}
}

func (r *Request) wantsReceipt() bool { return r.Op.Early && r.early().wanting != nil }

func (r *Request) stopWanting() {
	if r.wantsReceipt() {
		e := r.early()
		for _, at := range e.places {
			delete(e.wanting.places, at)
		}
		e.wanting.count--
		e.wanting = nil
	}
}

// runEarly is given the parts of a receipt that continues the session's chain, and offers each request that they complete.
func (s *Session) runEarly(parts []*wire.Part) {
	var shown []*Request
	for _, p := range parts {
		for i := range p.Entries {
			it := &p.Entries[i]
			if it.Kind.Passes() {
				continue
			}
			switch r := s.requests.Get(it.Op); {
			case r == nil || !r.wantsReceipt() || !r.claims(it):
			case it.Kind.Grants():
				r.early().offer[it.Claim] = offered(it.Ticket, it.After.Version, it.After.NextVersion(), valueOf(&it.Content))
				r.awaited, shown = r.awaited || hasWaiters(it), append(shown, r)
			case it.Kind.Draws():
				s.noteQueued(r, it)
			}
		}
	}
	s.offer(distinct(shown))
}

// distinct drops the repeats from a list with a request for each of its claims. To complete an offer walks them all.
func distinct(requests []*Request) []*Request {
	requests = slices.DeleteFunc(requests, func(r *Request) (repeat bool) {
		e := r.early()
		repeat, e.listed = e.listed, true
		return repeat
	})
	for _, r := range requests {
		r.early().listed = false
	}
	return requests
}

// offered keeps a record's floor too, since an absent one's version is made from that.
func offered(ticket, version, next uint64, value []byte) Record {
	rec := Record{Ticket: ticket, Version: version, Value: value}
	if next != version+1 {
		rec.ending().floor = next - 1
	}
	return rec
}

// offer makes an offer to each of the requests that has been sent, and has a value for every claim.
func (s *Session) offer(requests []*Request) {
	if s.Stalled() {
		return // a commit that went into an outage would have an unknown outcome
	}
	for _, r := range requests {
		if e := r.early(); r.wantsReceipt() && r.framed && r.closing == 0 && r.completeOffer() {
			r.stopWanting()
			r.offered, e.basis = true, r.basisOf(e.offer)
			s.outbox.wave.offered()
			r.earlyWatcher().Offered(e.offer)
		}
	}
}

// claims reports whether an entry is about a record that the request has asked for, in that mode.
func (r *Request) claims(it *wire.Item) bool {
	i := int(it.Claim)
	return i < len(r.Op.Claims) && verify.Fits(r.Op.Claims[i], it)
}

// completeOffer adds the certified grants to the offer. It reports whether that has every claim, and shows no Once id as spent.
func (r *Request) completeOffer() bool {
	for i := range r.Records {
		rec := &r.early().offer[i]
		if certified := &r.Records[i]; certified.Grant.Set() {
			*rec = offered(certified.Ticket, certified.Version, certified.NextVersion(), certified.Value)
		}
		if rec.Ticket == 0 || wire.IsOnce(r.Op.Claims[i].Name) && rec.Version > 0 {
			return false
		}
	}
	return true
}

func (r *Request) basisOf(records []Record) sig.Hash {
	basis := make(wire.Basis, 0, wire.UsualBasis)
	for i := range records {
		rec := &records[i]
		content := (&wire.Content{Name: r.Op.Claims[i].Name, HasValue: rec.Value != nil, Value: rec.Value}).Hash()
		basis = basis.Add(&content, rec.State().Shown())
	}
	return basis.Hash()
}

// AsOffered reports whether the certified grants have the values of the offer. Any goroutine may call it after Granted.
func (r *Request) AsOffered() bool {
	for i := range r.Records {
		a, b := &r.Records[i], &r.early().offer[i]
		if !a.Grant.Set() || a.State().Shown() != b.State().Shown() || (a.Value == nil) != (b.Value == nil) || !bytes.Equal(a.Value, b.Value) {
			return false
		}
	}
	return true
}

func (r *Request) earlyWatcher() EarlyWatcher {
	w, _ := r.Watcher.(EarlyWatcher)
	return w
}

// CommitEarly saves writes and releases a request, if it is granted the values that were offered. Otherwise its watcher hears Stale.
func (s *Session) CommitEarly(r *Request, writes []wire.Write) {
	switch {
	case r.finished:
	case !r.offered || r.closing != 0: // it has been asked again since the offer, or its grant is lost
		r.earlyWatcher().Stale()
	default:
		r.guessed, s.wanting.guessed = true, true
		next := s.passOn(r, writes)
		s.Commit(r, writes)
		s.offer(next)
	}
}

// commitsEarly reports whether the request's end is an early commit, sent or not, that has had no answer.
func (r *Request) commitsEarly() bool { return r.guessed && r.closing == wire.Commit }

// CommittedEarly reports whether a request that has ended without an error did so by its early commit, and not by a release.
// Any goroutine may call it after Ended.
func (r *Request) CommittedEarly() bool { return r.commitsEarly() }

// answeredEarly is given each answer to such a request, and reports whether it has dealt with it.
// A refusal of the request itself only undoes the commit, which then found nothing to save.
func (s *Session) answeredEarly(r *Request, answer wire.Answer) bool {
	if answer != wire.Stale && r.Records[0].Ticket != 0 && !r.sentBack(answer) {
		return false
	}
	if o := &s.outbox; !r.sent {
		same := func(other *Request) bool { return other == r }
		o.closings, o.heavy = slices.DeleteFunc(o.closings, same), slices.DeleteFunc(o.heavy, same)
	}
	r.closing, r.writes, r.sent, r.guessed = 0, nil, false, false
	switch {
	case s.closed:
		r.abandon(ErrClosed)
	case r.lost:
		r.finish(ErrLost)
	}
	if !r.finished {
		r.earlyWatcher().Stale()
	}
	switch {
	case answer != wire.Stale:
		return false
	case r.finished:
		s.Release(r)
	default:
		s.tell(r)
	}
	return true
}

// GiveUp ends a request whose caller stops waiting, and releases it. If a commit is unanswered, the request ends with ErrUnknownOutcome.
func (s *Session) GiveUp(r *Request, cause error) { s.fail(r, cause) }
