package changes

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/core/session"
)

func TestAnOutageIsNotTheCallersDeadline(t *testing.T) {
	err := retry(t.Context(), 0, time.Now().Add(-2*session.Patience), &net.OpError{Op: "dial", Err: context.DeadlineExceeded})
	if !errors.Is(err, session.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("%v matches a deadline, or no outage", err)
	}
}
