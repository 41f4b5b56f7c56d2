package cli

import (
	"os"
	"path/filepath"
	"testing"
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
