package agent

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/host/shell"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// Stamps are for ids that have no date. The cluster refuses such a job if it may have forgotten
// the id since the job was first tried. Only the caller knows how long ago that was,
// and only the agent when a call arrives. So the caller measures the age once it has a stamp, and the
// agent counts back from when it gave that. A delay on either side can then only make the job seem older.

// Stamp names this moment on the agent's clock.
func (a *Agent) Stamp(context.Context, *agentpb.StampRequest) (*agentpb.StampResponse, error) {
	return &agentpb.StampResponse{Stamp: a.stamp(shell.Now())}, nil
}

func (a *Agent) stamp(at time.Duration) string { return fmt.Sprint(a.instance, ":", int64(at)) }

// firstTried puts a caller's moment on the agent's clock.
func (a *Agent) firstTried(first *agentpb.Moment) (time.Duration, error) {
	instance, reading, _ := strings.Cut(first.Stamp, ":")
	at, err := strconv.ParseInt(reading, 10, 64)
	stamped, now := time.Duration(at), shell.Now()
	// A first try is dated too, and may take longer to come than a short retention.
	oldest := now - max(a.sessions.usual.Retention(), wire.OnceWindow)
	switch {
	case err == nil && instance != a.instance:
		return 0, errNoStamp
	case err != nil || stamped > now:
		return 0, fmt.Errorf("%w: the stamp %.300q is not an answer of Stamp", lockledger.ErrInvalid, first.Stamp)
	case stamped < oldest || first.AgeMs > milliseconds(stamped-oldest):
		return 0, errTooLate
	}
	return stamped - time.Duration(first.AgeMs)*time.Millisecond, nil
}
