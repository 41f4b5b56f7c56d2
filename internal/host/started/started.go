// Package started lets the agent make the client's usual calls without a goroutine for each. It keeps them out of the public API.
//
// Such a call is sent at once, and comes back as a function that finishes it. That waits as the
// public call would, so the agent runs it once its Listener has heard that there is no need to.
package started

import (
	"context"
	"time"
)

// Listener hears that a call can be finished, or that its grant is lost. The session's turn calls it, so it must not block or use the grant.
type Listener interface{ Notify() }

// Call is one that has been started. It is zero if the call needs a goroutine after all.
type Call struct {
	Finish func(context.Context) error
	// RefusedFor is set if the session is overloaded. No notice comes, and the caller should hear of it only after this long.
	RefusedFor time.Duration
}

// Calls is set by the public package, to a value with the methods in its started.go. Their types cannot be named here.
var Calls any

// Course is set by the public package too. It is session.Request's for a committed grant, so that a benchmark can trace it.
var Course func(grant any) (granted, saved uint64, queued bool)
