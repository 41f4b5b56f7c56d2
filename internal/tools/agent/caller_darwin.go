package agent

import "context"

// callerHasDied cannot tell on macOS, so only a hang-up shows that.
func callerHasDied(context.Context) bool { return false }
