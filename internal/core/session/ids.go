package session

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file tells the shard how old a request's Once ids can be. The shard then decides whether one
// that it does not know is new, or may have been forgotten.

var (
	// ErrLapsed ends a call whose undated id the shard may have forgotten since the call began.
	ErrLapsed = fmt.Errorf("%w: a Once id was out of reach for so long that an earlier commit may have been forgotten", ErrUnavailable)

	errAhead = fmt.Errorf("%w: the job's date is over a minute ahead of the cluster's clocks", ErrInvalid)
)

// IDs are the Once ids of one call. All its requests share them, through all its attempts.
// Only the session of an id's own shard touches that id, so they need no lock.
type IDs struct {
	Job   wire.Memo     // what the call asks with
	Began time.Duration // when the call was made
	List  []ID          // in the order of their names
}

// ID is one of them.
type ID struct {
	Name []byte
	// The caller sets only Issued. The session fills in Since for an undated id.
	wire.Terms
	tied   bool          // Since has been filled in
	tiedAt time.Duration // and when
	freeAt time.Duration // the shard has shown that the id was unspent at some later time; zero if it has not
}

// IDError is what the cluster has said about a call's Once ids.
type IDError struct {
	How error
	IDs []string // one of which it is about
}

func (e *IDError) Error() string {
	if len(e.IDs) == 1 {
		return fmt.Sprintf("%v: %q", e.How, e.IDs[0])
	}
	return fmt.Sprintf("%v: one of %q", e.How, e.IDs)
}

func (e *IDError) Unwrap() error { return e.How }

// aboutIDs adds the ids among claims to an error. A refusal by a condition stays bare, as package lockledger promises.
func aboutIDs(how error, claims []wire.Claim) error {
	if errors.Is(how, ErrCondition) {
		return how
	}
	e := &IDError{How: how}
	for _, claim := range claims[:wire.IDs(claims)] {
		e.IDs = append(e.IDs, string(claim.Name[len(wire.OncePrefix):]))
	}
	return e
}

// Repeated is the error of a job that has been granted the id of a claim, and found it spent.
func Repeated(claim wire.Claim, rec *Record, job wire.Memo) error {
	return aboutIDs(refusal(wire.ReadMemo(rec.Value).Repeat(job)), []wire.Claim{claim})
}

// id returns the id that the ith claim names, or nil if it names a record.
func (r *Request) id(i int) *ID {
	if r.IDs == nil || i >= len(r.Op.Claims) || !wire.IsOnce(r.Op.Claims[i].Name) {
		return nil
	}
	// This reads only names, since the other fields of other shards' ids may be changing.
	list := r.IDs.List
	return &list[sort.Search(len(list), func(at int) bool { return bytes.Compare(list[at].Name, r.Op.Claims[i].Name) >= 0 })]
}

// ids yields the request's ids. They sort before its records.
func (r *Request) ids(yield func(*ID) bool) {
	for i := 0; r.id(i) != nil && yield(r.id(i)); {
		i++
	}
}

// newest is the latest batch that is known to be certified.
func (s *Session) newest() uint64 { return max(s.header.Index, s.link.settled) }

// dateIDs ties each undated id to the newest batch, unless it is tied to one. The sooner that happens the
// better: an outage does not age the log, so after one a batch from before it still passes.
func (s *Session) dateIDs(r *Request) {
	for id := range r.ids {
		if !id.tied {
			s.tie(id, r.IDs.Began)
		}
	}
}

// tie says how long before the newest batch a spending of an undated id still matters. That
// is a retention before the call began, or since the id was last seen free if that is less.
func (s *Session) tie(id *ID, began time.Duration) {
	if id.Issued != 0 {
		return
	}
	id.Since, id.tied, id.tiedAt = wire.SinceCall(s.newest(), s.now-began), s.newest() > 0, s.now
	if seen := wire.SinceLook(s.newest(), s.now-id.freeAt); id.freeAt != 0 && seen.Before < id.Since.Before+s.file.Remembers() {
		id.Since = seen
	}
}

// terms returns those of a request that is being framed. They last until the next call.
func (s *Session) terms(r *Request) []wire.Terms {
	s.termsRoom = s.termsRoom[:0]
	for id := range r.ids {
		s.termsRoom = append(s.termsRoom, id.Terms)
	}
	return s.termsRoom
}

// seenFree notes that the shard has found an id unspent, at some moment after this one.
func (s *Session) seenFree(r *Request, id *ID, after time.Duration) {
	id.freeAt = max(id.freeAt, after)
	s.tie(id, r.IDs.Began)
}

// noteID is given each entry of a granted id, before the session advances to the entry's delivery. It reports whether the
// id is spent. If not, nobody else can have spent it before this entry, which follows the last frame that renewed the lease.
func (s *Session) noteID(r *Request, i int) (spent bool) {
	id, rec := r.id(i), &r.Records[i]
	switch {
	case id == nil || !rec.Grant.Set():
	case rec.Version > 0:
		return true
	case r.closing == 0:
		s.seenFree(r, id, max(s.respites.renewed, r.called))
	default:
		s.seenFree(r, id, s.respites.renewed)
	}
	return false
}

// repeat returns the error of a request that has been granted a spent id, or nil. Such a request need not wait for its records.
func (r *Request) repeat() error {
	for i := 0; r.id(i) != nil; i++ {
		if rec := &r.Records[i]; rec.Grant.Set() && rec.Version > 0 {
			return Repeated(r.Op.Claims[i], rec, r.IDs.Job)
		}
	}
	return nil
}

var answersOnIDs = []wire.Answer{wire.Spent, wire.Refused, wire.Reused, wire.CalledOff, wire.Failed, wire.TooOld, wire.Ahead, wire.Forgotten}

// answeredIDs deals with an answer that is about a request's ids, and reports whether it was one.
func (s *Session) answeredIDs(r *Request, answer wire.Answer) bool {
	if r.id(0) == nil || r.Records[0].Ticket != 0 {
		return false
	}
	if answer == wire.Done && r.Op.Verb == wire.Look {
		for id := range r.ids {
			s.seenFree(r, id, r.called)
		}
	}
	if !slices.Contains(answersOnIDs, answer) {
		return false
	}
	switch s.requests.Delete(r.Op.Number); {
	case r.closing != 0 && r.Job == nil:
		r.finish(nil)
	case !s.mayAskAgain(r, answer):
		r.finish(aboutIDs(refusal(answer), r.Op.Claims))
	case r.closing != 0:
		r.finish(r.withdrawn())
	default:
		if r.Rounds == nil && r.Op.Verb != wire.Look {
			s.reportCall(wire.Call{Op: r.Op.Number, Kind: wire.CallRepeated})
		}
		s.resubmit(r)
	}
	return true
}

// mayAskAgain reports whether a refusal came only from stale knowledge, which the refusal itself has renewed.
// An idle client's newest batch is old, and so is the log's time in the first batch after an outage.
func (s *Session) mayAskAgain(r *Request, answer wire.Answer) bool {
	switch answer {
	case wire.Ahead:
		for id := range r.ids {
			if id.Issued > s.certifiedAt+int64(wire.MaxAhead) {
				return false
			}
		}
		return true
	case wire.Forgotten:
		// The shard knows the age of a batch only for JobWindow, so a request that was long on its way has had no fair answer.
		again := !r.redated
		for id := range r.ids {
			again = again || id.Issued == 0 && s.now-id.tiedAt > wire.JobWindow/2
			id.tied = false
		}
		r.redated = true
		return again
	}
	return false
}
