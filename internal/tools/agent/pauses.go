package agent

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/lockledger/lockledger/internal/host/patient"
	"github.com/lockledger/lockledger/internal/host/shell"
)

// A call may have lain in its socket for as long as the agent stood still.

const (
	// A shorter gap fits in the time that an id is kept beyond its watch.
	shortestPause = 3 * time.Second
	// A call that has lain there is read within this time of running.
	backlogTime = 10 * time.Second
)

// pauses follows when this process last stood still.
type pauses struct {
	mu       sync.Mutex
	ran      time.Duration // last
	from, to time.Duration // of the last pause, and of those just before it
}

// watch notes that the process runs, until ctx ends.
func (p *pauses) watch(ctx context.Context) {
	for tick := time.Tick(shortestPause / 6); ; {
		p.earliest(shell.Now())
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// dating notes when each call may have been sent, before it waits for anything here.
func (p *pauses) dating(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(patient.Since(r.Context(), p.earliest(shell.Now()))))
	})
}

// earliest returns when a call that is read now may have been sent.
func (p *pauses) earliest(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	backlog := func(at time.Duration) bool { return p.to != 0 && at < p.to+backlogTime }
	if p.ran != 0 && now-p.ran > shortestPause {
		if !backlog(p.ran) {
			p.from = p.ran
		}
		p.to = now
	}
	if p.ran = max(p.ran, now); backlog(now) {
		return p.from
	}
	return now
}
