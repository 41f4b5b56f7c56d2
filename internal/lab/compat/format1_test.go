package compat

import (
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/core/anyformat"
	"github.com/lockledger/lockledger/internal/format1"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/archive"
	"github.com/lockledger/lockledger/internal/tools/audit"
	"github.com/lockledger/lockledger/internal/tools/follow"
	"github.com/lockledger/lockledger/internal/tools/history"
)

// This file holds the frozen reader against what the released program said of the same bytes.

type vector struct {
	Name, Cluster, Text, Bytes, Failure string
	Verdict                             struct {
		ID, Kind, Charge, Epoch, Batch, Record string
		Deposes                                bool
		Signers                                []string
	}
	Entries []struct{ Record, Ticket, Version string }
}

func eachVector(t *testing.T, fixture, name string, test func(v *vector, f *cluster.File, b []byte)) {
	t.Parallel()
	dir := unzip(t, filepath.Join(fixture, "vectors.zip"))
	files := map[string]*cluster.File{}
	for _, v := range decode[[]vector](string(read(dir, "clusters.json"))) {
		if v.Failure == "" {
			files[v.Name] = must(cluster.Parse([]byte(v.Text)))
		}
	}
	for _, v := range decode[[]vector](string(read(dir, name))) {
		test(&v, files[v.Cluster], must(hex.DecodeString(v.Bytes)))
	}
}

func TestEveryVectorOfOldEvidence(t *testing.T) { checkEvidenceVectors(t, formatOne) }

func checkEvidenceVectors(t *testing.T, fixture string) {
	eachVector(t, fixture, "evidence.json", func(v *vector, f *cluster.File, b []byte) {
		got, err := anyformat.CheckEvidence(f, b)
		if (err != nil) != (v.Failure != "") {
			t.Errorf("%s: %v, want %q", v.Name, err, v.Failure)
		} else if want := v.Verdict; err == nil && (got.ID != want.ID || string(got.Kind) != want.Kind || got.Charge.String() != want.Charge ||
			fmt.Sprintf("%d %d %x", got.Epoch, got.Batch, got.Record) != want.Epoch+" "+want.Batch+" "+want.Record ||
			got.Deposes != want.Deposes || !slices.Equal(got.Signers, want.Signers)) {
			t.Errorf("%s: %+v, want %+v", v.Name, got, want)
		}
	})
}

func TestEveryVectorOfOldProofs(t *testing.T) {
	eachVector(t, formatOne, "proofs.json", func(v *vector, f *cluster.File, b []byte) {
		got, err := format1.CheckProof(f, b)
		if (err != nil) != (v.Failure != "") || len(got) != len(v.Entries) {
			t.Fatalf("%s: %d entries and %v, want %d and %q", v.Name, len(got), err, len(v.Entries), v.Failure)
		}
		for i, want := range v.Entries {
			if e := got[i]; fmt.Sprintf("%x %d %d", e.Name, e.Ticket, e.After.Version) != want.Record+" "+want.Ticket+" "+want.Version {
				t.Errorf("%s: %+v, want %+v", v.Name, e, want)
			}
		}
	})
}

// offline runs a command on the killed cluster's archive.
func offline(t *testing.T, root string, args ...string) (string, error) {
	return command(t, append(args, "--archive", filepath.Join(root, "archive"), "--cluster", filepath.Join(root, "cluster", cluster.FileName))...)
}

// project keeps the given fields of each object in a list, as text.
func project(list any, fields ...string) (rows []string) {
	objects, _ := list.([]any)
	for _, o := range objects {
		object, _ := o.(map[string]any)
		var row []string
		for _, field := range fields {
			row = append(row, fmt.Sprint(object[field]))
		}
		rows = append(rows, strings.Join(row, " "))
	}
	return rows
}

func TestAnOldArchiveGivesTheSameAuditAndHistory(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"killed.zip", "queues.zip"} {
		t.Run(name, func(t *testing.T) { sameAuditAndHistory(t, unzip(t, filepath.Join(formatOne, name))) })
	}
}

func sameAuditAndHistory(t *testing.T, root string) {
	got, want := decode[map[string]any](must(offline(t, root, "audit", "--json", "--reply-time", "1ms"))), decode[map[string]any](string(read(root, "audit.json")))
	same := func(got, want any, fields ...string) {
		if g, w := project(got, fields...), project(want, fields...); len(w) == 0 || !reflect.DeepEqual(g, w) {
			t.Errorf("got  %q\nwant %q", g, w)
		}
	}
	same(got["runs"], want["runs"], "shard", "first_batch", "last_batch", "frames")
	for _, class := range []string{"reads", "writes", "commits", "releases"} {
		old, _ := want[class].(map[string]any)
		old["unconfirmed"] = old["undated"]
		same([]any{got[class]}, []any{old}, "requests", "late", "unconfirmed", "queued")
		now, _ := got[class].(map[string]any)
		for _, delay := range []string{"provider", "witnesses", "lock"} {
			spread, _ := now[delay].(map[string]any)
			oldSpread, _ := old[delay].(map[string]any)
			for _, figure := range []string{"p50_ms", "p99_ms", "max_ms"} {
				// A report promises three digits.
				g, _ := spread[figure].(float64)
				if w, ok := oldSpread[figure].(float64); !ok || math.Abs(g-w) > w/1000 {
					t.Errorf("%s, %s, %s: got %v, want %v", class, delay, figure, g, w)
				}
			}
		}
	}
	got, want = decode[map[string]any](must(offline(t, root, "history", "--json", "--last", "0", "bench/0"))), decode[map[string]any](string(read(root, "history.json")))
	same(got["entries"], want["entries"], "batch", "epoch", "kind", "mode", "ticket", "session", "op", "version", "holders", "value", "value_base64")
}

func TestAnOldArchiveGivesAKeysWritesAndSaysWhatItDoesNotList(t *testing.T) {
	t.Parallel()
	root := unzip(t, filepath.Join(formatOne, "queues.zip"))
	file := must(profiles.Load(filepath.Join(root, "cluster", cluster.FileName)))
	// The fixture has no profile, so the worker's key is taken from the last write of any key.
	scope := follow.Scope{File: file, Archive: must(archive.Open(filepath.Join(root, "archive"), file))}
	last := must(history.ByKey(t.Context(), scope, "", history.Period{}, 1)).Writes
	if len(last) == 0 {
		t.Fatal("no key has written")
	}
	key := last[0].Key.String()
	writes := func(key string) any {
		return decode[map[string]any](must(offline(t, root, "history", "--json", "--last", "0", "--key", key)))["writes"]
	}
	got := slices.DeleteFunc(project(writes(key), "record", "kind", "batch", "session", "version"), func(row string) bool { return !strings.HasPrefix(row, "bench/0 ") })
	var want []string
	for _, row := range project(decode[map[string]any](string(read(root, "history.json")))["entries"], "kind", "batch", "session", "version") {
		if strings.HasPrefix(row, "written ") {
			want = append(want, "bench/0 "+row)
		}
	}
	slices.Sort(got)
	if slices.Sort(want); len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
	if others := project(writes("00000000"), "record"); others != nil {
		t.Errorf("another key has written %q", others)
	}
	r := decode[audit.Report](must(offline(t, root, "audit", "--json", "--late", "--reply-time", "1ms")))
	var counted int64
	for _, l := range []audit.Line{r.Reads, r.Writes, r.Commits, r.Releases} {
		counted += l.Late + l.Unconfirmed
	}
	if counted == 0 || r.Unlisted != counted {
		t.Errorf("of %d, it says that %d are not listed", counted, r.Unlisted)
	}
}

func TestAnOldArchiveWithAMissingFileDoesNotVerify(t *testing.T) {
	t.Parallel()
	root := unzip(t, filepath.Join(formatOne, "killed.zip"))
	verify := []string{"verify", "--cluster", filepath.Join(root, "cluster", cluster.FileName), filepath.Join(root, "archive")}
	must(command(t, verify...))
	logs := must(filepath.Glob(filepath.Join(root, "archive", "shard-*", "log-*")))
	for name, spoil := range map[string]func(){
		"another shard's": func() { check(os.WriteFile(logs[0], read(logs[1]), 0o600)) },
		"missing":         func() { check(os.RemoveAll(logs[0])) },
	} {
		spoil()
		if _, err := command(t, verify...); err == nil {
			t.Errorf("it verifies with a file that is %s", name)
		}
	}
}

// Any client can hand a witness a piece of format 1, so every byte of one must be bound.
func TestOldEvidenceFailsWithAnyByteChanged(t *testing.T) {
	t.Parallel()
	file := must(cluster.Parse(read(formatOne, "evidence", cluster.FileName)))
	for _, p := range pieces {
		b := read(formatOne, "evidence", p.file+".evidence")
		for i := range b {
			changed := slices.Clone(b)
			changed[i] ^= 1 << (i % 8)
			for _, spoilt := range [][]byte{changed, b[:i]} {
				if _, err := format1.CheckEvidence(file, spoilt); err == nil {
					t.Errorf("%s verifies when it is changed or cut at byte %d", p.file, i)
				}
			}
		}
	}
}
