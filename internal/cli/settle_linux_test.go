package cli

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/alecthomas/kong"
)

// Uncaught, each would end it with status 2, which says that nothing was written.
func TestAContainersFirstProcessCatchesSignalsToItsEnd(t *testing.T) {
	outliveOnceSettled(t, true, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGABRT)
}

func TestALateSignalLeavesAWriterToGiveItsStatus(t *testing.T) {
	outliveOnceSettled(t, false, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGABRT)
}

// outliveOnceSettled runs the test again in a child, which plays a writer that is about to exit.
func outliveOnceSettled(t *testing.T, first bool, signals ...syscall.Signal) {
	const inChild = "SETTLED_WRITER"
	if os.Getenv(inChild) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Dir = append(os.Environ(), inChild+"=1"), t.TempDir()
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%.200s", err, out)
		}
		return
	}
	firstProcess = first
	_, settle := untilStopped(&kong.Node{Name: "add"})
	settle()
	runtime.LockOSThread() // a thread takes its own signal before the call returns
	for _, s := range signals {
		if err := syscall.Tgkill(os.Getpid(), syscall.Gettid(), s); err != nil {
			t.Fatal(err)
		}
	}
}
