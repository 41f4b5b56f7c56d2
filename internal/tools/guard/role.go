package guard

import (
	"os"
	"runtime"
	"strconv"
	"syscall"
)

// role is this program's first argument, in a process that another of ours has started.
// The next is the descriptor of the link between the two, and the rest are the command.
type role string

const (
	asGuard    role = "lockledger run: guard"
	asGate     role = "lockledger run: gate"
	asSentinel role = "lockledger run: sentinel"
	// A shell cannot choose the first argument. This is the path by which it holds this program open.
	asSweeper role = "/proc/self/fd/3"
)

// Role returns the work of a process that this package has started, and otherwise nil.
// Do it in an init function, and exit with its status. Only there is the caller sure to
// be on the main thread, which has the parent-death signal that the command must inherit.
func Role(args []string) func() (int, error) {
	if len(args) < 2 {
		return nil
	}
	play := map[role]func(*os.File, []string) (int, error){asGuard: serve, asGate: gate, asSentinel: watch, asSweeper: sweep}[role(args[0])]
	fd, err := strconv.Atoi(args[1])
	if play == nil || err != nil {
		return nil
	}
	syscall.CloseOnExec(fd)
	return func() (int, error) { return play(os.NewFile(uintptr(fd), "link"), args[2:]) }
}

// start returns a new process, and our end of the link to it.
func (r role) start(argv, env []string, attributes *syscall.SysProcAttr) (*os.Process, *os.File, error) {
	// Their end is inherited where it is, so it takes the place of no file meant for the command.
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	ours, theirs := ends[0], ends[1]
	defer syscall.Close(theirs)
	syscall.CloseOnExec(ours)
	_ = syscall.SetNonblock(ours, true) // for deadlines; it fails only for a bad descriptor
	link := os.NewFile(uintptr(ours), string(r))
	// For good: Linux sends the parent-death signal when the starting thread ends.
	runtime.LockOSThread()
	process, err := os.StartProcess(self(), append([]string{string(r), strconv.Itoa(theirs)}, argv...), //nolint:gosec // this program
		&os.ProcAttr{Env: env, Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: attributes})
	if err != nil {
		link.Close()
		return nil, nil, err
	}
	return process, link, nil
}

// tell lets the other end of a link go on from await. If it has gone, its status says why.
func tell(link *os.File) { _, _ = link.Write([]byte{0}) }

// await reports false if the other end has gone.
func await(link *os.File) bool {
	_, err := link.Read(make([]byte, 1))
	return err == nil
}
