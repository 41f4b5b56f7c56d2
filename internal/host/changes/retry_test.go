package changes

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

func TestAnOutageIsNotTheCallersDeadline(t *testing.T) {
	err := retry(t.Context(), 0, time.Now().Add(-2*session.Patience), &net.OpError{Op: "dial", Err: context.DeadlineExceeded})
	if !errors.Is(err, session.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("%v matches a deadline, or no outage", err)
	}
}

func TestAReaderThatIsTooOldForTheRulesIsDenied(t *testing.T) {
	var round failures
	for range 2 {
		round.add(cluster.ThisProgram.TooOldFor(cluster.KnownRules+1, "next"))
	}
	if err := retry(t.Context(), 0, time.Now(), round.verdict(2)); !errors.Is(err, session.ErrDenied) {
		t.Errorf("it gets %v", err)
	}
}
