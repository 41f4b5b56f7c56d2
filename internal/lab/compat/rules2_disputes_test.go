package compat

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
)

// This file checks the archive, proofs, exhibits and evidence of rules 2.

// instantOf reads a time that JSON has given. Anything else is the zero time.
func instantOf(value any) time.Time {
	at, _ := time.Parse(time.RFC3339Nano, fmt.Sprint(value))
	return at
}

// stillSays fails where got, decoded from JSON, lacks or contradicts something that the released program said.
// It may say more. Paths and prose are left out, and times may differ by the distance between two certificates.
func stillSays(t *testing.T, path string, got, said any) {
	t.Helper()
	switch said := said.(type) {
	case map[string]any:
		object, _ := got.(map[string]any)
		if _, dated := object["seen"]; dated && said["certified"] != nil {
			// A step that had a time has none that is earlier now.
			if from := cmp.Or(object["certified"], object["no_earlier_than"]); instantOf(from).Before(instantOf(object["seen"])) {
				t.Errorf("%s is certified from %v, and seen at %v", path, from, object["seen"])
			}
			object["certified"] = object["seen"] // up to 0.5.0, a job's steps gave that time under this name
		}
		for name, field := range said {
			if !slices.Contains([]string{"file", "summary"}, name) {
				stillSays(t, path+"."+name, object[name], field)
			}
		}
	case []any:
		list, _ := got.([]any)
		if len(list) != len(said) {
			t.Errorf("%s has %d items, and had %d", path, len(list), len(said))
			return
		}
		for i := range said {
			stillSays(t, fmt.Sprint(path, "[", i, "]"), list[i], said[i])
		}
	default:
		then, notTime := time.Parse(time.RFC3339Nano, fmt.Sprint(said))
		if got != said && (notTime != nil || instantOf(got).Sub(then).Abs() > 100*time.Millisecond) {
			t.Errorf("%s is %v, and was %v", path, got, said)
		}
	}
}

func TestRules2ArchiveProofsAndExhibitsSayWhatTheySaid(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	root := unpackClusters(t, rulesTwo)
	archive := filepath.Join(root, "archive")
	run := func(args ...string) string {
		return must(command(t, append(args, "--cluster", filepath.Join(root, "stopped", cluster.FileName))...))
	}
	same := func(saved string, args ...string) {
		stillSays(t, saved, decode[any](run(append(args, "--json")...)), decode[any](string(read(root, saved+".json"))))
	}
	if out := run("verify", archive); !strings.Contains(out, "Valid archive") {
		t.Errorf("the archive: %s", out)
	}
	same("audit", "audit", "--archive", archive)
	for _, name := range historied {
		same("history-"+name, "history", "--archive", archive, "--last", "0", name)
	}
	for _, name := range []string{"transfer.proof", "apply.proof", "get.proof", "transfer.exhibit", "apply.exhibit", "repeated.exhibit"} {
		same(name, "verify", filepath.Join(root, name))
	}
}

func TestEveryVectorOfRules2Evidence(t *testing.T) { checkEvidenceVectors(t, rulesTwo) }

func TestEveryVectorOfRules2Proofs(t *testing.T) { checkProofVectors(t, rulesTwo) }

func checkProofVectors(t *testing.T, fixture string) {
	eachVector(t, fixture, "proofs.json", func(v *vector, f *cluster.File, b []byte) {
		got, err := verify.Proof(f, b)
		if (err != nil) != (v.Failure != "") || err == nil && len(got.Entries) != len(v.Entries) {
			t.Fatalf("%s: %+v and %v, want %d entries and %q", v.Name, got, err, len(v.Entries), v.Failure)
		}
		for i, want := range v.Entries {
			if e := got.Entries[i]; fmt.Sprint(hex.EncodeToString(e.Name), " ", e.Ticket, " ", e.After.Version) != want.Record+" "+want.Ticket+" "+want.Version {
				t.Errorf("%s: %+v, want %+v", v.Name, e, want)
			}
		}
	})
}
