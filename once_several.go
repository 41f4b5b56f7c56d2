package lockledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/echoed"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// A call ends at the first of its Once ids that turns out to be used. This file asks about the others, since the answer must hold for them all.

// forAllIDs returns the error of a call with the given verb and RunBy, whose request has ended with first.
func (c *Client) forAllIDs(ctx context.Context, verb wire.Verb, ids *session.IDs, runBy time.Duration, first error) error {
	if ids == nil || len(ids.List) == 1 || echoed.Of(ctx) != nil { // an agent's caller asks about the others itself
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
			answers[i] = c.askID(ctx, verb, runBy, claims[i], &session.IDs{Job: ids.Job, List: ids.List[i : i+1]})
		})
	}
	asking.Wait()
	for i, err := range answers {
		if errors.Is(err, ErrFull) || heldIsUnused && errors.Is(err, ErrBusy) {
			answers[i] = nil
		}
	}
	return jointAnswer(ids.List, answers, first)
}

// jointAnswer returns first if each id has ended so. An unused one has no answer.
func jointAnswer(ids []session.ID, answers []error, first error) error {
	mixed := &mixedIDs{IDError: &session.IDError{How: ErrIDReused}, of: len(ids)}
	for i, err := range answers {
		switch {
		case errors.Is(err, endingOf(first)):
			mixed.IDs = append(mixed.IDs, string(wire.UserName(ids[i].Name)))
		case err != nil && endingOf(err) == nil:
			return err
		}
		mixed.tooOld = mixed.tooOld || errors.Is(err, ErrTooOld)
	}
	if len(mixed.IDs) == len(ids) {
		return first
	}
	return mixed
}

// mixedIDs is the ErrIDReused of a call whose ids have not all ended alike.
type mixedIDs struct {
	*session.IDError
	of     int
	tooOld bool // one of them is
}

func (m *mixedIDs) Error() string {
	return fmt.Sprintf("%v; not all of this call's %d ids have ended in the same way, so make one call for each", m.IDError, m.of)
}

func (m *mixedIDs) Unwrap() error { return m.IDError }

// askID returns what a job is told about one of its ids: nil if that is unused.
func (c *Client) askID(ctx context.Context, verb wire.Verb, runBy time.Duration, claim wire.Claim, id *session.IDs) error {
	g := new(Grant)
	g.init(c, verb, []wire.Claim{claim}, nil)
	g.request.IDs, g.request.RunBy = id, runBy
	switch err := g.take(ctx); {
	case errors.Is(err, ErrFull) && c.agents != nil && g.through() == nil: // that would pass for an unused id
		return fmt.Errorf("%w: the agent has no proof of its answer (%s)", ErrUnavailable, err.Error())
	case err != nil:
		return err
	}
	g.giveBack(ctx)
	return nil
}

// giveBack is Release for a grant that no caller has had, and so no observer hears of. Nothing is written, however it ends.
func (g *Grant) giveBack(ctx context.Context) {
	if g.through() != nil {
		g.endedThrough(false)
		_ = g.through().Release(ctx)
		return
	}
	g.drop()
	_ = g.await(ctx)
}

// endingOf returns the error in err that says why a Once id can be used no more, or nil.
func endingOf(err error) error {
	endings := []error{ErrAlreadyCommitted, ErrCondition, ErrIDReused, ErrCalledOff, ErrJobFailed, ErrTooOld}
	if i := slices.IndexFunc(endings, func(end error) bool { return errors.Is(err, end) }); i >= 0 {
		return endings[i]
	}
	return nil
}
