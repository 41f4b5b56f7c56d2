// Package e2e tests lockledger as its users meet it: the built command runs a
// cluster of processes, and the public API talks to it.
package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/lockledger/lockledger"
)

// patience bounds every wait. Nothing here asserts speed.
const patience = 45 * time.Second

var (
	binary string
	// common has one shard and sharded three. Tests that harm no node share them.
	common, sharded = shared(), shared("--shards", "3", "--witnesses", "3")
)

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	dir, err := os.MkdirTemp("", "lockledger-e2e-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "lockledger")
	if out, err := exec.Command("go", "build", "-o", binary, "../cmd/lockledger").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, out)
	}
	m.Run()
	return nil
}

// begin marks the test as parallel and returns the context of its calls.
func begin(t *testing.T) context.Context {
	t.Helper()
	t.Parallel()
	return deadline(t)
}

func deadline(t *testing.T) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// onBoth runs a test on one shard and across shards.
func onBoth(t *testing.T, test func(context.Context, *testing.T, *cluster)) {
	t.Helper()
	t.Parallel()
	t.Run("one shard", func(t *testing.T) { test(begin(t), t, common(t)) })
	t.Run("three shards", func(t *testing.T) { test(begin(t), t, sharded(t)) })
}

// command runs the binary, and returns its output and exit status.
func command(ctx context.Context, t *testing.T, args ...string) (stdout, stderr string, status int) {
	t.Helper()
	var out, errOut bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Stdout, cmd.Stderr = &out, &errOut
	if err := cmd.Run(); err != nil && (cmd.ProcessState == nil || ctx.Err() != nil) {
		t.Fatalf("lockledger %q: %v\n%s%s", args, err, &out, &errOut)
	}
	return out.String(), errOut.String(), cmd.ProcessState.ExitCode()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got the error %v, want %v", err, want)
	}
}

// eventually polls until done is true.
func eventually(ctx context.Context, t *testing.T, what string, done func() bool) {
	t.Helper()
	for !done() {
		if ctx.Err() != nil {
			t.Fatalf("gave up waiting for %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func open(ctx context.Context, t *testing.T, profile string, options ...lockledger.Option) *lockledger.Client {
	t.Helper()
	c, err := lockledger.Open(ctx, profile, options...)
	must(t, err)
	t.Cleanup(func() { _ = c.Close() }) // some tests have cut it off
	return c
}
