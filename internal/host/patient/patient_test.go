package patient_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/shell"
)

func TestOnlyACallThatHasDoneNothingIsRepeated(t *testing.T) {
	for first, want := range map[error]int{
		session.ErrLost: 2, session.ErrUnavailable: 2, session.ErrDenied: 1, session.Unknown(session.ErrLost): 1,
	} {
		tries := 0
		err := patient.Insist(t.Context(), 0, func(ctx context.Context) error {
			if tries++; tries == 1 && patient.Is(ctx) {
				return first
			}
			return nil
		})
		if tries != want || (err == nil) != (want == 2) {
			t.Errorf("after %q, %d tries ended in %v", first, tries, err)
		}
	}
}

func TestACommandStopsTryingBeforeItsIDCanHaveLapsed(t *testing.T) {
	lapses, tries := shell.Now()+time.Second, 0
	err := patient.Insist(t.Context(), lapses, func(context.Context) error {
		switch tries++; tries {
		case 2:
			time.Sleep(time.Second)
		case 3:
			return nil
		}
		return session.ErrUnavailable
	})
	if !errors.Is(err, patient.ErrLapsed) || tries != 2 {
		t.Errorf("%d tries ended in %v", tries, err)
	}
}
