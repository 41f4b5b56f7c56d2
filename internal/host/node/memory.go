package node

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// goMemLimit is GOMEMLIMIT, as it was before a node lowered it.
var goMemLimit = debug.SetMemoryLimit(-1)

// systemFiles has /proc and /sys.
var systemFiles = os.DirFS("/")

// MemoryLimit is the least of GOMEMLIMIT and what the control group, or else the machine, has.
func MemoryLimit() int64 { return min(goMemLimit, grantedMemory(), throttledFrom(systemFiles)) }

func grantedMemory() int64 {
	granted, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(granted, math.MaxInt64))
}

// throttledFrom returns the least memory.high of this process's control group and those above it, which memlimit does not read.
// Past it, the kernel holds a process up until it has reclaimed memory, and a node has none to give back.
func throttledFrom(system fs.FS) int64 {
	least := int64(math.MaxInt64)
	groups, _ := fs.ReadFile(system, "proc/self/cgroup")
	_, group, _ := strings.Cut("\n"+string(groups), "\n0::") // only version 2 has the limit
	group, _, _ = strings.Cut(group, "\n")
	for group = path.Clean("/" + group); ; group = path.Dir(group) {
		text, _ := fs.ReadFile(system, path.Join("sys/fs/cgroup", group, "memory.high"))
		if high, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil { // or it is "max"
			least = min(least, high)
		}
		if group == "/" {
			return least
		}
	}
}
