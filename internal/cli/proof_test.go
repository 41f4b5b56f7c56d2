package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

type proved string

func (p proved) Proof() []byte { return []byte(p) }

func TestAProofReplacesNoneThatWasSavedMeanwhile(t *testing.T) {
	flag := ProofFlag{filepath.Join(t.TempDir(), "proof")}
	quick, slow := flag.save(proved("quick")), flag.save(proved("slow"))
	if saved, _ := os.ReadFile(flag.Proof); quick != nil || slow == nil || string(saved) != "quick" {
		t.Errorf("the file has %q, after %v and %v", saved, quick, slow)
	}
}

func TestAProofsNameThatPassesTheCheckCanBeSaved(t *testing.T) {
	for _, length := range []int{200, 250} {
		flag := ProofFlag{filepath.Join(t.TempDir(), strings.Repeat("p", length))}
		if checked, saved := flag.check(), flag.save(proved("x")); (checked == nil) != (saved == nil) {
			t.Errorf("with %d bytes the check gives %v, and saving %v", length, checked, saved)
		}
	}
}

func TestAProofMayBeLargerThanEvidence(t *testing.T) {
	const size = evidence.MaxSize + 1<<20
	for start, read := range map[string]int{wire.ProofMagic: size, "something else": 0} {
		path := filepath.Join(t.TempDir(), "file")
		if err := errors.Join(os.WriteFile(path, []byte(start), 0o600), os.Truncate(path, size)); err != nil {
			t.Fatal(err)
		}
		if content, err := readEvidence(t.Context(), path); len(content) != read || (err == nil) != (read > 0) {
			t.Errorf("of a file that starts with %q, it reads %d bytes: %v", start, len(content), err)
		}
	}
}
