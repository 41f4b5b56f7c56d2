package guard

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Flags of a process, from the kernel's sched.h.
const (
	flagExiting    = 0x04
	flagForkNoExec = 0x40
)

// leftovers is for the guard, whose session holds only itself and the bystander.
func (f *family) leftovers() (all []leftover) {
	for queue := f.kin(); len(queue) > 0; queue = queue[1:] {
		pid := queue[0]
		queue = append(queue, children(pid)...)
		ended := inputEnded(pid) // first, since a process that exits loses its input too
		stat := procFile(pid, "stat")
		from, to := strings.IndexByte(stat, '('), strings.LastIndexByte(stat, ')')
		fields := strings.Fields(stat[to+1:])
		if from < 0 || to < from || len(fields) < 18 {
			all = append(all, leftover{pid: pid, kind: dead})
			continue
		}
		state, session, threads := fields[0], fields[3], fields[17]
		flags, _ := strconv.ParseUint(fields[6], 10, 64)
		l := leftover{pid: pid, name: stat[from+1 : to]}
		switch {
		case session == strconv.Itoa(os.Getpid()):
			continue
		case state == "Z" && threads == "1":
			l.kind = dead
		case flags&flagExiting != 0:
			l.kind = ending
		case ended:
			l.kind = filter
		case flags&flagForkNoExec != 0 && (state == "R" || state == "D"):
			l.kind = starting
		}
		all = append(all, l)
	}
	return all
}

// inputEnded reports whether a process has closed its standard input, or has a pipe there that nobody can write to any more.
// The pipe that run itself was given, as by cron, says nothing: any process inherits that.
func inputEnded(pid int) bool {
	path := fmt.Sprintf("/proc/%d/fd/0", pid)
	theirs, err := os.Readlink(path)
	if ours, _ := os.Readlink("/proc/self/fd/0"); !strings.HasPrefix(theirs, "pipe:") || theirs == ours {
		return errors.Is(err, fs.ErrNotExist)
	}
	pipe, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	defer unix.Close(pipe)
	for state := []unix.PollFd{{Fd: int32(pipe)}}; ; {
		if _, err := unix.Poll(state, 0); !errors.Is(err, unix.EINTR) {
			return state[0].Revents&unix.POLLHUP != 0
		}
	}
}
