package compat

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// checkStatements wants the last value of some records in a released archive from their statements too, with proofs that verify.
func checkStatements(t *testing.T, root, archive, clusterFile string) {
	type row struct {
		Name, Value, New string
		Version          uint64
	}
	run := func(args ...string) []string {
		return strings.Split(strings.TrimSpace(must(commandIn(t, root, append(args, "--json", "--archive", archive, "--cluster", clusterFile)...))), "\n")
	}
	records := slices.DeleteFunc(run("export", "--to-end"), func(line string) bool { return strings.Contains(line, "_base64") })
	for _, exported := range []string{records[0], records[len(records)/2], records[len(records)-1]} {
		record, out := decode[row](exported), filepath.Join(t.TempDir(), "statement")
		lines := run("statement", record.Name, "--out", out)
		if last := decode[row](lines[len(lines)-1]); last.New != record.Value || last.Version != record.Version {
			t.Errorf("the statement of %+v ends with %+v", record, last)
		}
		must(commandIn(t, root, "verify", "--cluster", clusterFile, out))
	}
}
