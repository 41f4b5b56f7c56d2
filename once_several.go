package lockledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A call ends at the first of its Once ids that turns out to be used. This file asks about the others, since the answer must hold for them all.

// forAllIDs returns the error of a call with the given verb, whose request has ended with first.
func (c *Client) forAllIDs(ctx context.Context, verb wire.Verb, ids *session.IDs, first error) error {
	if ids == nil || len(ids.List) == 1 {
		return first
	}
	ending := endingOf(first)
	if _, refusedNow := errors.AsType[*ConditionError](first); refusedNow || ending == nil || errors.Is(first, ErrIDReused) {
		return first
	}
	claims := make([]wire.Claim, len(ids.List))
	for i, id := range ids.List {
		claims[i] = wire.Claim{Mode: lock.Exclusive, Name: id.Name}
	}
	// A commit across shards reaches its ids one after another, and holds the rest meanwhile. Any other id that is held is unused.
	heldIsUnused := !c.spans(claims) || errors.Is(first, ErrCalledOff)
	if heldIsUnused {
		verb = wire.Try
	}
	answers := make([]error, len(claims))
	var asking sync.WaitGroup
	for i := range claims {
		asking.Go(func() {
			answers[i] = c.askID(ctx, verb, claims[i], &session.IDs{Job: ids.Job, List: ids.List[i : i+1]})
		})
	}
	asking.Wait()
	var alike []string
	for i, err := range answers {
		switch unused := err == nil || errors.Is(err, ErrFull) || heldIsUnused && errors.Is(err, ErrBusy); {
		case errors.Is(err, ending):
			alike = append(alike, string(wire.UserName(claims[i].Name)))
		case !unused && !endsJob(err):
			return err
		}
	}
	if len(alike) == len(claims) || len(alike) == 0 { // with none, the error was that of Update's function
		return first
	}
	return fmt.Errorf("%w; not all of this call's %d ids have ended in the same way, so make one call for each", &session.IDError{How: ErrIDReused, IDs: alike}, len(claims))
}

// askID returns what a job is told about one of its ids: nil if that is unused.
func (c *Client) askID(ctx context.Context, verb wire.Verb, claim wire.Claim, id *session.IDs) error {
	g := new(Grant)
	g.init(c, verb, []wire.Claim{claim}, nil)
	g.request.IDs = id
	if err := g.take(ctx); err != nil {
		return err
	}
	_ = g.Release(ctx) // the id was unused, however that ends
	return nil
}

// endingOf returns the error in err that says how the job of a Once id has ended, or nil.
func endingOf(err error) error {
	endings := []error{ErrAlreadyCommitted, ErrCondition, ErrIDReused, ErrCalledOff, ErrJobFailed}
	if i := slices.IndexFunc(endings, func(end error) bool { return errors.Is(err, end) }); i >= 0 {
		return endings[i]
	}
	return nil
}
