package changes

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallersShareOnlyAQuestionThatFollowsTheirCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rounds[time.Time]
		var callers sync.WaitGroup
		questions := 0
		for range 1000 {
			callers.Go(func() {
				called := time.Now()
				asked, err := r.ask(t.Context(), func() (time.Time, error) {
					defer time.Sleep(100 * time.Millisecond)
					questions++
					return time.Now(), nil
				})
				if err != nil || asked.Before(called) || time.Since(called) > 200*time.Millisecond {
					t.Errorf("after %v, a caller has an answer from %v after its call (%v)", time.Since(called), asked.Sub(called), err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if callers.Wait(); questions > 11 {
			t.Errorf("a second's callers have asked %d questions", questions)
		}
	})
}

func TestACallerThatGivesUpFailsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rounds[bool]
		var callers sync.WaitGroup
		for _, patience := range []time.Duration{time.Hour, 1500 * time.Millisecond, time.Millisecond, time.Hour} {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				answered, err := r.ask(ctx, func() (bool, error) {
					sleep(ctx, time.Second)
					return ctx.Err() == nil, ctx.Err()
				})
				if answered != (patience == time.Hour) || answered == errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("a caller that waits for %v has %v, %v", patience, answered, err)
				}
			})
			synctest.Wait()
		}
		callers.Wait()
	})
}
