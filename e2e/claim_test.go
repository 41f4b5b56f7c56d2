package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/claim"
)

func TestAClaimProvesTheProvidersOutageWithoutTheLog(t *testing.T) {
	lengthy.Test(t)
	ctx := begin(t)
	from := time.Now().Format(time.RFC3339)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "2", "--shards", "2")
	archive, file, out := filepath.Join(c.dir, "archive"), filepath.Join(c.dir, "cluster.json"), filepath.Join(t.TempDir(), "claim")
	client := open(ctx, t, c.profile())
	began := time.Now() // both shards serve after this
	for shard := range uint16(2) {
		must(t, put(ctx, client, onShard(t, c, "secret-name", shard), "secret-value"))
	}
	summary := func(text string) (s claim.Summary) {
		must(t, json.Unmarshal([]byte(text), &s))
		return s
	}
	makeClaim := []string{"claim", "--json", "--archive", archive, "--from", from, "--to", "0s", "--reply-time", "20ms", "--out", out}

	c.kill(t, "coordinator-0", "coordinator-1")
	eventually(ctx, t, "the archive to have two unserved seconds", func() bool {
		stdout, _, status := command(ctx, t, makeClaim...)
		return status == 0 && os.Remove(out) == nil && summary(stdout).UnservedSeconds >= 2
	})
	c.start(t, "coordinator-0", "coordinator-1")
	for shard := range uint16(2) {
		must(t, put(ctx, client, onShard(t, c, "secret-name", shard), "secret-value"))
	}

	made := summary(succeed(ctx, t, append(makeClaim, "--profile", c.profile())...))
	audited := summary(succeed(ctx, t, "audit", "--json", "--profile", c.profile(), "--from", from))
	if lasted := int64(time.Since(began).Seconds()); made.UnservedSeconds < 2 || audited.UnservedSeconds < made.UnservedSeconds || made.Outages[len(made.Outages)-1].Seconds > lasted || made.Requests == 0 {
		t.Errorf("within %d seconds, the audit has %d unserved and the claim %+v", lasted, audited.UnservedSeconds, made)
	}
	if _, stderr, status := command(ctx, t, makeClaim...); status != 1 || !strings.Contains(stderr, "exists") {
		t.Errorf("a second claim under the same name ends with %d: %s", status, stderr)
	}

	early := summary(succeed(ctx, t, "claim", "--json", "--archive", archive, "--from", from, "--to", "2200-01-01T00:00:00Z", "--out", out+"-early"))
	if early.To.After(time.Now()) {
		t.Errorf("a claim speaks of the time until %v", early.To)
	}

	must(t, client.Close())
	c.stop()
	must(t, os.RemoveAll(archive))
	if got := summary(succeed(ctx, t, "verify", "--json", "--cluster", file, out)); got.UnservedSeconds != made.UnservedSeconds || got.Counts != made.Counts || got.Signer != made.Signer {
		t.Errorf("verify finds %+v in %+v", got, made)
	}
	content, err := os.ReadFile(out)
	if must(t, err); bytes.Contains(content, []byte("secret")) {
		t.Error("the claim shows a record")
	}
	content[len(content)/2] ^= 1
	must(t, os.WriteFile(out, content, 0o600))
	if stdout, _, status := command(ctx, t, "verify", "--cluster", file, out); status != 1 {
		t.Errorf("a changed claim verifies: %s", stdout)
	}
}
