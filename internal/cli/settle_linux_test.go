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
	const inChild = "SETTLED_WRITER"
	if os.Getenv(inChild) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Dir = append(os.Environ(), inChild+"=1"), t.TempDir()
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%.200s", err, out)
		}
		return
	}
	firstProcess = true
	_, settle := untilStopped(&kong.Node{Name: "add"})
	settle()
	runtime.LockOSThread() // a thread takes its own signal before the call returns
	for _, s := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGABRT} {
		if err := syscall.Tgkill(os.Getpid(), syscall.Gettid(), s); err != nil {
			t.Fatal(err)
		}
	}
}
