package lockledger

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// The worker has died, so its home goes on remembering the commit.
func TestAListingWaitsOnlyUntilThePinsHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		pins, written := []wire.PinnedRecord{{Claim: 1}, {Claim: 2}}, time.Now().Add(3*time.Second)
		remembered := func(asked []wire.PinnedRecord) ([]wire.PinnedRecord, error) { return asked, nil }
		err := awaitWritten(ctx, pins, remembered, func() ([]wire.PinnedRecord, error) {
			if time.Now().Before(written) {
				return []wire.PinnedRecord{{Claim: 2}, {Claim: 3}}, nil
			}
			return []wire.PinnedRecord{{Claim: 3}}, nil
		})
		if late := time.Since(written); errors.Join(err, ctx.Err()) != nil || late < 0 || late > listTimeout {
			t.Errorf("it ends %v after the write, with %v", late, err)
		}
	})
}
