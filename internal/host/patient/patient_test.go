package patient_test

import (
	"context"
	"testing"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/host/patient"
)

func TestOnlyACallThatHasDoneNothingIsRepeated(t *testing.T) {
	for first, want := range map[error]int{
		session.ErrLost: 2, session.ErrUnavailable: 2, session.ErrDenied: 1, session.Unknown(session.ErrLost): 1,
	} {
		tries := 0
		err := patient.Insist(t.Context(), func(ctx context.Context) error {
			if tries++; tries == 1 && !patient.Of(ctx).Repeated {
				return first
			}
			return nil
		})
		if tries != want || (err == nil) != (want == 2) {
			t.Errorf("after %q, %d tries ended in %v", first, tries, err)
		}
	}
}
