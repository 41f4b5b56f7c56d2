package follow

import "time"

// Most logs in these tests have stalled.
func init() { cutPatience, outagePatience = 200*time.Millisecond, 3*time.Second }
