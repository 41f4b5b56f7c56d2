package agent

import "context"

// poller takes no link on macOS, so each keeps its goroutine.
type poller struct{}

func newPoller(context.Context) *poller { return nil }

func (*poller) add(*link) bool { return false }
