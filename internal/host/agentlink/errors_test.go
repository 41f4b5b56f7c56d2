package agentlink

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lockledger/lockledger/internal/core/session"
)

func TestAnAgentThatStopsInAnOutageSaysThatItStops(t *testing.T) {
	if err := ErrorOf(FailureOf(fmt.Errorf("%w (%w)", session.ErrUnavailable, ErrStopping))); !errors.Is(err, ErrStopping) {
		t.Errorf("its caller hears only %v", err)
	}
}
