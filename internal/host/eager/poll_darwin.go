package eager

import (
	"context"
	"time"
)

// Poller takes no socket on macOS, so each keeps its goroutine.
type Poller struct{}

// NewPoller returns one that does nothing.
func NewPoller(context.Context) (*Poller, error) { return new(Poller), nil }

// Add is false.
func (*Poller) Add(*Socket, func() bool) bool { return false }

// polled is never made.
type polled struct{ polling }

type polling interface {
	read([]byte) (int, error)
	write([]byte) (int, error)
	waiting() waiting
	holdAcks(bool)
	closeAt(time.Time)
	close() error
}
