package shell

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The unit of /proc/stat.
const userTick = 10 * time.Millisecond

// readCoreUse leaves at zero what the kernel does not tell.
func readCoreUse() (u coreUse) {
	threads, _ := filepath.Glob("/proc/self/task/*/schedstat")
	for _, path := range threads {
		var ran, waited time.Duration
		text, _ := os.ReadFile(path)
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		u.ran, u.waited = u.ran+ran, u.waited+waited
	}
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	text, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(text)) {
		var core int
		var user, nice, system, idle, disk, irq, softIRQ, steal int64
		if strings.HasPrefix(line, "cpu ") { // the sum of all
			continue
		}
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &disk, &irq, &softIRQ, &steal); err != nil {
			break
		}
		if allowed.IsSet(core) {
			u.busy += time.Duration(user+nice+system+steal) * userTick
			u.all += time.Duration(user+nice+system+steal+idle+disk+irq+softIRQ) * userTick
		}
	}
	return u
}
