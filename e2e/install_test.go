package e2e

import (
	"bufio"
	"bytes"
	"context"
	"debug/buildinfo"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

func output(ctx context.Context, t *testing.T, env []string, argv ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s%s", argv, err, out, &stderr)
	}
	return strings.TrimSpace(string(out))
}

func TestClientDoesNotBuildTheServers(t *testing.T) {
	const module = "github.com/lockledger/lockledger"
	deps := output(begin(t), t, nil, "go", "list", "-deps", module) + "\n"
	if !strings.Contains(deps, module+"/internal/core/session\n") {
		t.Fatalf("go list does not name the client's own core:\n%s", deps)
	}
	for _, server := range []string{"core/witness", "core/coordinator", "core/replica", "host/store", "host/node", "tools/local", "cli", "lab/liar"} {
		_, err := os.Stat("../internal/" + server) // or the check would pass for nothing
		must(t, err)
		if strings.Contains(deps, module+"/internal/"+server+"\n") {
			t.Errorf("importing the client builds internal/%s", server)
		}
	}
	if strings.Contains(deps, "net/http\n") {
		t.Error("importing the client builds net/http")
	}
}

// demoIn returns the demo, to be run in an empty directory that it must leave empty.
func demoIn(ctx context.Context, t *testing.T, binary string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(ctx, binary, "demo")
	cmd.Dir = t.TempDir()
	cmd.Env = []string{"TMPDIR=" + cmd.Dir}
	t.Cleanup(func() {
		if left, err := os.ReadDir(cmd.Dir); err != nil || len(left) > 0 {
			t.Errorf("the demo left %v (%v)", left, err)
		}
	})
	return cmd
}

func TestReleaseRunsTheDemo(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	dir := t.TempDir()
	// No deadline: a cold build on a small machine takes as long as it takes.
	archive := output(t.Context(), t, []string{"OUT=" + dir}, "../scripts/release", runtime.GOOS+"/"+runtime.GOARCH)
	output(t.Context(), t, nil, "tar", "-C", dir, "-xzf", archive)
	unpacked := strings.TrimSuffix(archive, ".tar.gz")
	_, err := os.Stat(filepath.Join(unpacked, "deploy", "lockledger-witness.service"))
	must(t, err)
	_, err = os.Stat(filepath.Join(unpacked, "proto", "lockledger", "v1", "agent.proto"))
	must(t, err)
	program, err := buildinfo.ReadFile(filepath.Join(unpacked, "lockledger"))
	must(t, err)
	for _, module := range append(program.Deps, &debug.Module{Path: "go"}) {
		if found, _ := filepath.Glob(filepath.Join(unpacked, "licenses", module.Path, "[CL][OI][PC]*")); len(found) == 0 { // COPYING or LICENSE
			t.Errorf("the release lacks the licence of %s", module.Path)
		}
	}
	t.Run("links", func(t *testing.T) { checkLinks(t, unpacked) })
	t.Run("example", func(t *testing.T) { buildSettlement(t, unpacked) })
	out, err := demoIn(t.Context(), t, filepath.Join(unpacked, "lockledger")).CombinedOutput()
	if err != nil || !bytes.Contains(out, []byte("Everything held")) {
		t.Fatalf("%v\n%s", err, out)
	}
}

// buildSettlement builds a release's settlement example where it lies, and then as a user's own module.
func buildSettlement(t *testing.T, release string) {
	t.Helper()
	// These are the release's own settings, so most packages are already compiled.
	env := []string{"CGO_ENABLED=0", "GOPROXY=off"}
	goIn := func(dir string, args ...string) {
		output(t.Context(), t, env, append([]string{"go", "-C", dir}, args...)...)
	}
	goIn(release, "build", "-trimpath", "-o", os.DevNull, "./examples/settlement")

	own := t.TempDir()
	must(t, os.CopyFS(own, os.DirFS(filepath.Join(release, "examples", "settlement"))))
	goIn(own, "mod", "init", "example.com/bank")
	goIn(own, "mod", "edit", "-replace", "github.com/lockledger/lockledger="+release)
	// The release's checksums and -mod=mod stand in for the manual's go mod tidy, which needs the network.
	must(t, os.WriteFile(filepath.Join(own, "go.sum"), []byte(read(t, filepath.Join(release, "go.sum"))), 0o600))
	goIn(own, "build", "-mod=mod", "-trimpath", "-o", os.DevNull, ".")
}

func TestInterruptedDemoCleansUp(t *testing.T) {
	lengthy.Test(t)
	cmd := demoIn(begin(t), t, binary)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.Contains(lines.Text(), "workers lock") {
			must(t, cmd.Process.Signal(os.Interrupt))
		}
	}
	if err := cmd.Wait(); cmd.ProcessState.String() != "signal: interrupt" {
		t.Errorf("got %v, want it to end by the signal", err)
	}
}
