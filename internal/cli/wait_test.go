package cli

import (
	"errors"
	"testing"

	"github.com/lockledger/lockledger"
)

func TestAnIDThatMayHaveLapsedInvitesNoRepeat(t *testing.T) {
	err := explain(t.Context(), "a", lockledger.ErrLapsed)
	if _, told := errors.AsType[exitStatus](err); told || err == nil || errors.Is(err, lockledger.ErrUnavailable) {
		t.Errorf("%v would end a command with 75", err)
	}
}
