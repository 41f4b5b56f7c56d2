package lockledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lockledger/lockledger/internal/core/session"
)

func TestAJobIsRepeatedOnlyWhereThatIsSafe(t *testing.T) {
	type end struct {
		at  stage
		err error
	}
	saved, lost, unknown := end{atCommit, nil}, end{atCommit, ErrLost}, end{atCommit, ErrUnknownOutcome}
	own := fmt.Errorf("of another grant: %w", ErrLost)
	mixed := func(answers ...error) end {
		return end{atAcquire, jointAnswer([]session.ID{{Name: []byte("a")}, {Name: []byte("b")}}, answers, answers[0])}
	}
	for name, c := range map[string]struct {
		hasID    bool
		attempts []end
		want     error
	}{
		"lost":                     {false, []end{{atAcquire, ErrLost}, lost, saved}, nil},
		"always lost":              {false, slices.Repeat([]end{lost}, maxAttempts), ErrLost},
		"held too long":            {false, []end{{atCommit, errHeldTooLong}}, errHeldTooLong},
		"no cluster":               {false, []end{{atAcquire, ErrUnavailable}}, ErrUnavailable},
		"the function's error":     {false, []end{{atFunction, own}}, own},
		"unknown, with no id":      {false, []end{unknown}, ErrUnknownOutcome},
		"unknown, and was saved":   {true, []end{unknown, {atAcquire, ErrAlreadyCommitted}}, ErrAlreadyCommitted},
		"unknown, and was not":     {true, []end{unknown, {atAcquire, ErrLost}, saved}, nil},
		"unknown, then no cluster": {true, []end{unknown, {atAcquire, ErrUnavailable}}, ErrUnknownOutcome},
		"unknown, then refused":    {true, []end{unknown, {atFunction, own}}, own},
		"unknown, then known":      {true, []end{unknown, lost, {atAcquire, ErrClosed}}, ErrClosed},
		"unknown, then too old":    {true, []end{unknown, {atAcquire, ErrTooOld}}, ErrUnknownOutcome},
		"unknown, then mixed":      {true, []end{unknown, mixed(ErrAlreadyCommitted, nil)}, ErrIDReused},
		"unknown, then one is old": {true, []end{unknown, mixed(ErrAlreadyCommitted, ErrTooOld)}, ErrUnknownOutcome},
		"lost, then too old":       {true, []end{lost, {atAcquire, ErrTooOld}}, ErrTooOld},
		"unknown, then called off": {true, []end{unknown, {atAcquire, ErrCalledOff}}, ErrCalledOff},
	} {
		made := 0
		err := repeat(t.Context(), c.hasID, func() (stage, error) {
			if made++; made > len(c.attempts) {
				t.Fatalf("%s: attempt %d is one too many", name, made)
			}
			return c.attempts[made-1].at, c.attempts[made-1].err
		})
		if !errors.Is(err, c.want) || made != len(c.attempts) {
			t.Errorf("%s: %v after %d attempts, want %v after %d", name, err, made, c.want, len(c.attempts))
		}
	}
}
