package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger"
)

func TestARepeatBehindAHoldIsListedWithItsJob(t *testing.T) {
	ctx := begin(t)
	c := ownCluster(t, t.TempDir(), "--witnesses", "3", "--coordinators", "1")
	shows := func(want []string, args ...string) {
		t.Helper()
		stdout, stderr, status := command(ctx, t, args...)
		for _, text := range want {
			if !strings.Contains(stdout, text) {
				t.Errorf("%s does not say %q:\n%s", args[0], text, stdout)
			}
		}
		if status != 0 {
			t.Fatalf("%s exits %d: %s", args[0], status, stderr)
		}
	}
	pay := []string{"add", "--profile", c.profile(), "account", "1", "--once", "job"}
	shows(nil, pay...)
	held, err := open(ctx, t, c.profile()).Acquire(ctx, lockledger.Exclusive("account"))
	must(t, err)
	shows(nil, pay...)
	must(t, held.Release(ctx))
	shows(nil, pay...)
	saved := filepath.Join(t.TempDir(), "exhibit")
	shows([]string{"attempt 3 of 3", `answered "already committed" without a ticket`, "It lacks what was answered without a ticket"},
		"audit", "--profile", c.profile(), "--job", "job", "--out", saved)
	shows([]string{"attempt 2 of 2", "no exhibit has one that was answered without a ticket"},
		"verify", "--cluster", filepath.Join(c.dir, "cluster.json"), saved)
}
