package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFeedThatStandsStillAnswersAndKeepsItsReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second+time.Millisecond)
		defer cancel()
		stopped := false
		silent := &reader{place: place{cursor: "mine"}, stop: func() { stopped = true }}
		if page, err := silent.page(ctx, false); err != nil || page.Cursor != "mine" || page.Done {
			t.Fatalf("it gives %v, %v", page, err)
		}
		var idle idleReaders
		idle.keep(silent)
		for range 2 * maxIdleReaders {
			idle.keep(&reader{stop: func() {}})
		}
		if stopped {
			t.Error("others displace it before its caller can return")
		}
		time.Sleep(time.Minute)
		if idle.keep(&reader{stop: func() {}}); !stopped || len(idle.list) != maxIdleReaders {
			t.Errorf("%d readers stay", len(idle.list))
		}
	})
}
