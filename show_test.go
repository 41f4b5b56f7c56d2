package lockledger

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestACertificateIsShownToOneShardAtATimeAndPastOneThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		asked, done := make(chan uint16, 5), make([]chan struct{}, 5)
		for n := range done {
			done[n] = make(chan struct{})
		}
		go inTurn(ctx, 3, 5, func(n uint16) <-chan struct{} {
			asked <- n
			return done[n]
		})
		want := func(shards ...uint16) {
			t.Helper()
			var got []uint16
			for synctest.Wait(); len(asked) > 0; {
				got = append(got, <-asked)
			}
			if !slices.Equal(got, shards) {
				t.Fatalf("it has gone on to %v, not %v", got, shards)
			}
		}
		want(3)
		close(done[3])
		want(4)
		time.Sleep(showWithin)
		want(0)
		end()
		want()
	})
}
