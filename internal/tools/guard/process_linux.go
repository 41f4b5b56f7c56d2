package guard

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxNamed bounds a look at a family. A look at thousands of processes would keep the guard from its deadline.
const maxNamed = 10

// running names some of the job's processes. It can miss one that is forking, so only gone shows that there is none.
func (f *family) running() string {
	var names []string
	queue := f.kin()
	for looked := 0; len(queue) > 0 && looked < maxNamed; queue = queue[1:] {
		p := describe(queue[0])
		if p.ours {
			continue
		}
		looked++
		if !p.ended {
			names, queue = append(names, p.String()), append(queue, children(p.pid)...)
		}
	}
	if len(names) > 0 && len(queue) > 0 {
		names = append(names, "and more")
	}
	return strings.Join(names, ", ")
}

// describe reads a process's entry in /proc, whose fields are in proc_pid_stat(5).
func describe(pid int) process {
	stat := procFile(pid, "stat")
	from, to := strings.IndexByte(stat, '('), strings.LastIndexByte(stat, ')')
	fields := strings.Fields(stat[to+1:])
	if from < 0 || to < from || len(fields) < 18 {
		return process{pid: pid, ended: true}
	}
	state, session, threads := fields[0], fields[3], fields[17]
	parent, _ := strconv.Atoi(fields[1])
	ended := state == "Z" && threads == "1" || state == "X" || threads == "0" // the last two while it is being reaped
	return process{pid: pid, parent: parent, name: stat[from+1 : to], ended: ended, ours: session == strconv.Itoa(os.Getpid())}
}

// childInfo is the start of the kernel's siginfo_t for a child, whose fields unix.Siginfo hides.
type childInfo struct {
	_   [3]int32
	_   [0]uintptr // the rest is aligned like a pointer
	pid int32
}

// reapOne waits for a child to end. It describes the child before it reaps it, since that removes its entry in /proc.
func reapOne() (p process, status syscall.WaitStatus, err error) {
	var info unix.Siginfo
	if err := unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOWAIT, nil); err != nil {
		return p, 0, err
	}
	p = describe(int((*childInfo)(unsafe.Pointer(&info)).pid)) //nolint:gosec // it is the smaller type
	_, _ = syscall.Wait4(p.pid, &status, syscall.WNOHANG, nil) // fails only for the sentinel, which its holder reaps too
	return p, status, nil
}

func procFile(pid int, name string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return string(text)
}
