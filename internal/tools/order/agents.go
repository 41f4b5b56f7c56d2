package order

import (
	"context"
	"fmt"
	"time"

	"github.com/lockledger/lockledger/internal/core/access"
)

// AwaitAgents follows Revoke or Narrow. It returns nil once no agent goes by what the witnesses told it before.
func AwaitAgents(ctx context.Context) error {
	select {
	case <-time.After(access.AnswerLasts + access.AnswerLasts/10): // a time daemon may hurry this clock
		return nil
	case <-ctx.Done():
		return fmt.Errorf("every shard has taken the order, but an agent may serve the key for up to %v more: %w", access.AnswerLasts, context.Cause(ctx))
	}
}
