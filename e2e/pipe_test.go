package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func TestAReaderThatHasGoneEndsNeitherRunNorTheAgent(t *testing.T) {
	lengthy.Test(t)
	ctx, cl, name := begin(t), common(t), fresh()
	reader, unread, err := os.Pipe()
	must(t, err)
	defer unread.Close()
	reader.Close()
	unheard := func(command string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, binary, append([]string{command, "--profile", cl.profile()}, args...)...)
		cmd.Stdout, cmd.Stderr = unread, unread
		return cmd
	}
	for range 2 { // the second says that the job is done
		if err := unheard("run", "--once", name, name, "--", "true").Run(); err != nil {
			t.Error("run:", err)
		}
	}
	if _, _, status := command(ctx, t, "run", "--profile", cl.profile(), name, "--", "sh", "-c", "kill -PIPE $$"); status != 128+int(syscall.SIGPIPE) {
		t.Errorf("the command ignores SIGPIPE, and ends with %d", status)
	}

	socket := filepath.Join(t.TempDir(), "s")
	agent := unheard("agent", "--socket", socket)
	must(t, agent.Start())
	eventually(ctx, t, "the agent's socket", func() bool {
		_, err := os.Stat(socket)
		return err == nil
	})
	must(t, agent.Process.Signal(syscall.SIGTERM)) // it says that it is ready before it heeds this
	_ = agent.Wait()
	if end, _ := agent.ProcessState.Sys().(syscall.WaitStatus); end.Signal() == syscall.SIGPIPE {
		t.Error("the agent:", agent.ProcessState)
	}
}
