package cluster

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/base/sig"
)

func marshal(t testing.TB, f *File) []byte {
	t.Helper()
	text, err := f.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got the error %v, want %q", err, want)
	}
}

func TestFileSurvivesAWindowsEditor(t *testing.T) {
	f := Generate(1, 5, 2, 3).File
	text := "\ufeff" + strings.ReplaceAll(string(marshal(t, f)), "\n", "\r\n")
	if got, err := Parse([]byte(text)); err != nil || !reflect.DeepEqual(got, f) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestSignatureCoversEveryValue(t *testing.T) {
	f := Generate(1, 3, 1, 1).File
	text := marshal(t, f)
	for i := range text {
		text[i] ^= 1
		if got, err := Parse(text); err == nil && !reflect.DeepEqual(got, f) {
			t.Fatalf("a change at byte %d passed:\n%s", i, text)
		}
		text[i] ^= 1
	}
}

func TestBadFilesAreNamed(t *testing.T) {
	for want, spoil := range map[string]func(f *File){
		"from 3 to 15, not 4":                   func(f *File) { f.Shards[0].Witnesses = f.Shards[0].Witnesses[:4] },
		"from 3 to 15, not 1":                   func(f *File) { f.Shards[0].Witnesses = f.Shards[0].Witnesses[:1] },
		"from 3 to 15, not 17":                  func(f *File) { f.Shards = Generate(1, 17, 1, 1).File.Shards },
		"shard 1 has 3 witnesses":               func(f *File) { f.Shards[1].Witnesses = f.Shards[1].Witnesses[:3] },
		"shards, not 0":                         func(f *File) { f.Shards = nil },
		"shards, not 65":                        func(f *File) { f.Shards = Generate(1, 3, 1, 65).File.Shards },
		"coordinators, not 0":                   func(f *File) { f.Coordinators = nil },
		`"witness-0" have the same key`:         func(f *File) { f.Shards[1].Witnesses[1] = f.Shards[1].Witnesses[0] },
		"witness-0 and coordinator-0 have the":  func(f *File) { f.Coordinators[0].Key = f.Shards[0].Witnesses[0].Key },
		"the owner and coordinator-0 have the":  func(f *File) { f.Coordinators[0].Key = f.Owner },
		"two nodes are named witness-2":         func(f *File) { f.Shards[1].Witnesses[2].Address = "elsewhere:1" },
		"two nodes are named coordinator-0":     func(f *File) { f.Coordinators[1] = f.Coordinators[0] },
		"same address":                          func(f *File) { f.Coordinators[1].Address = f.Coordinators[0].Address },
		"not a usable Ed25519":                  func(f *File) { f.Coordinators[0].Key = sig.PublicKey{1} },
		`"host:0" is not HOST:PORT`:             func(f *File) { f.Coordinators[0].Address = "host:0" },
		`":7400" is not HOST:PORT`:              func(f *File) { f.Coordinators[0].Address = ":7400" },
		"a name has":                            func(f *File) { f.Coordinators[0].Name = ".." },
		"retention and tolerance must be above": func(f *File) { f.Retention = 0 },
	} {
		x := Generate(1, 5, 2, 2)
		spoil(x.File)
		x.File.Sign(x.Owner)
		_, err := x.File.Marshal()
		wantError(t, err, want)
	}
}

func TestOtherTextIsNamed(t *testing.T) {
	good := string(marshal(t, Generate(1, 3, 1, 1).File))
	for _, c := range [][2]string{
		{"", "not a cluster file"},
		{"{}", `no "format"`},
		{good + good, "not a cluster file"},
		{good + strings.Repeat(" ", MaxFileBytes), "larger than"},
		{`{"format": 4, "more": 1}`, "has format 4"},
		{strings.Replace(good, `"version"`, `"verzion"`, 1), "verzion"},
		{strings.Replace(good, "7400", "7401", 1), "changed after signing"},
	} {
		_, err := Parse([]byte(c[0]))
		wantError(t, err, c[1])
	}
}

func FuzzParse(f *testing.F) {
	text := marshal(f, Generate(1, 3, 1, 2).File)
	f.Add(text)
	f.Fuzz(func(t *testing.T, input []byte) {
		// The fuzzer cannot sign, so whatever passes must mean the same.
		if file, err := Parse(input); err == nil && !bytes.Equal(marshal(t, file), text) {
			t.Fatalf("accepted %s", input)
		}
	})
}
