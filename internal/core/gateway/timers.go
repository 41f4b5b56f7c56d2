package gateway

import "time"

const (
	// The gateway's session holds no lock, so its lease only sets how soon it asks the witnesses for a late answer.
	lease = 5 * time.Second
	// An idle gateway makes a round this often, which keeps its session and tells its health check the truth.
	heartbeat = 5 * time.Second
	// The window holds as many bytes as the cluster has lately certified in this time and two rounds without queues.
	// A lease of 2 s outlasts that. Further requests wait in the gateway, where renewals can pass them.
	windowTime = 500 * time.Millisecond
	// The window follows the best round of this span and the one before, so that a pause does not close it.
	windowSpan = time.Second
	// Bundles stand still if none is certified for this long. For a short lease, half of the waiter's own wait is enough.
	standstill = time.Second
)
