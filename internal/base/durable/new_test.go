package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestANewFileReplacesNone(t *testing.T) {
	defer func() { link = os.Link }()
	for name, linker := range map[string]func(string, string) error{
		"links":    os.Link,
		"no links": func(string, string) error { return errors.ErrUnsupported },
	} {
		link = linker
		dir := t.TempDir()
		path := filepath.Join(dir, "file")
		slow, err := Create(path)
		if err != nil {
			t.Fatal(err)
		}
		slow.Exclusive = true
		if err := WriteNew(path, []byte("quick"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := slow.fill([]byte("slow")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("with %s, the later file: %v", name, err)
		}
		content, _ := os.ReadFile(path)
		if entries, _ := os.ReadDir(dir); string(content) != "quick" || len(entries) != 1 {
			t.Errorf("with %s, the file has %q, and the directory %v", name, content, entries)
		}
	}
}
