package session

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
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
	made bool // Since has been filled in
	seen bool // the shard has shown the id unspent, and Since is from then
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
	at, _ := slices.BinarySearchFunc(r.IDs.List, r.Op.Claims[i].Name, func(id ID, name []byte) int { return bytes.Compare(id.Name, name) })
	return &r.IDs.List[at]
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
		if id.Issued == 0 && !id.made {
			id.Since, id.made = wire.SinceCall(s.newest(), s.now-r.IDs.Began, s.file.Remembers()), s.newest() > 0
		}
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

// unspent notes that the shard has shown an id to be free. From then on only a later spending matters.
func (id *ID) unspent(since wire.Since) {
	if id.Issued == 0 && since.Batch >= max(id.Since.Batch, 1) {
		id.Since, id.made, id.seen = since, true, true
	}
}

// noteID is given each entry of a granted id, before the session advances to the entry's delivery. It reports
// whether the id is spent. If not, the request has it to itself, so nobody can have spent it by the delivery before.
func (s *Session) noteID(r *Request, i int) (spent bool) {
	id := r.id(i)
	if id == nil || !r.Records[i].Grant.Set() {
		return false
	}
	if spent = r.Records[i].Version > 0; !spent {
		id.unspent(wire.Since{Batch: s.header.Index})
	}
	return spent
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
			id.unspent(wire.SinceLook(s.newest(), s.now-r.called))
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
	switch {
	case answer == wire.Ahead:
		for id := range r.ids {
			if id.Issued > s.certifiedAt+int64(wire.MaxAhead) {
				return false
			}
		}
		return true
	case answer == wire.Forgotten && !r.redated:
		for id := range r.ids {
			id.made = id.seen
		}
		r.redated = true
		return true
	}
	return false
}
