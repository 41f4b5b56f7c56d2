package agent

import "context"

// opener cannot tell on macOS, so only a hang-up shows a death.
func opener(context.Context) (pid int32, died bool) { return 0, false }
