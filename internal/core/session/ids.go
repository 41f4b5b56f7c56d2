package session

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file gives the shard the dates of a request's Once ids, and reads its answers about them.

var (
	// ErrForgotten ends the call-off of an undated id that the shard may have forgotten. Nothing has been saved.
	ErrForgotten = errors.New("lockledger: the Once id may have been forgotten")
	// ErrTooEarly ends a call whose date has yet to come.
	ErrTooEarly = errors.New("lockledger: the job's date is over a minute ahead of the cluster's clocks, so it cannot run yet")

	errNeedsDate = fmt.Errorf("%w of Once ids without a date, which it keeps for good. Give the job a date, or the witnesses more memory", ErrFull)
)

// IDs are the Once ids of one call. All its requests share them, and none changes them.
type IDs struct {
	Job  wire.Memo // what the call asks with
	List []ID      // in the order of their names
	// Outside says that the job may act elsewhere while it holds them, and then write records.
	Outside bool
}

// ID is one of them.
type ID struct {
	Name []byte
	wire.Terms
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
	return aboutIDs(refusal(wire.ReadMemo(rec.Value).RepeatOfKind(job)), []wire.Claim{claim})
}

// id returns the id that the ith claim names, or nil if it names a record.
func (r *Request) id(i int) *ID {
	if r.IDs == nil || i >= len(r.Op.Claims) || !wire.IsOnce(r.Op.Claims[i].Name) {
		return nil
	}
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

// terms returns those of a request that is being framed. They last until the next call.
func (s *Session) terms(r *Request) []wire.Terms {
	s.termsRoom = s.termsRoom[:0]
	for id := range r.ids {
		s.termsRoom = append(s.termsRoom, id.Terms)
	}
	return s.termsRoom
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
	if r.id(0) == nil || r.Records[0].Ticket != 0 || !slices.Contains(answersOnIDs, answer) {
		return false
	}
	switch s.requests.Delete(r.Op.Number); {
	case r.closing != 0 && r.Job == nil:
		r.finish(nil)
	case answer != wire.Ahead || s.datedAhead(r):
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

// datedAhead reports whether a request would be told Ahead again. In the first batch after an outage the log's time is still old.
func (s *Session) datedAhead(r *Request) bool {
	for id := range r.ids {
		if id.Issued > s.certifiedAt+int64(wire.MaxAhead) {
			return true
		}
	}
	return false
}
