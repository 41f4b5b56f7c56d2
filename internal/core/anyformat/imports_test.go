package anyformat

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// The linter's layer rules see only direct imports, so this test follows the rest.
func TestWorkersDoNotLinkTheReaderOfFormat1(t *testing.T) {
	t.Parallel()
	const client = "github.com/lockledger/lockledger"
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", client).Output()
	linked := strings.Fields(string(out))
	if err != nil || !slices.Contains(linked, client+"/internal/protocol/evidence") {
		t.Fatalf("go list gave %q: %v", out, err)
	}
	if slices.Contains(linked, client+"/internal/format1") {
		t.Error("the client imports format1 through another package")
	}
}
