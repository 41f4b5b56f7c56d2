package dataset

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// longValue is row i's. A thousand fill a spool's memory.
func longValue(i int) string { return fmt.Sprintf("€%07d", i) + strings.Repeat("ü", 4<<10) }

func longFile(rows int) *bytes.Buffer {
	file := bytes.NewBufferString("name,value\n")
	for i := range rows {
		fmt.Fprintf(file, "acct/%d,%s\n", i, longValue(i))
	}
	return file
}

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// The bytes that are live are counted when the last row is checked, and when it is handed out.
func TestMemoryDoesNotGrowWithTheValues(t *testing.T) {
	const rows, allowed = 6000, 3 * spoolMemory // the values take twice that
	for what, shape := range map[string][3]string{
		"CSV":              {"name,value\n", "acct/%d,%s\n", ""},
		"JSON on one line": {"[", `{"name":"acct/%d","value":"%s"},`, `{"name":"z","value":1}]`},
	} {
		in, out := io.Pipe()
		go func() {
			fmt.Fprint(out, shape[0])
			for i := range rows {
				fmt.Fprintf(out, shape[1], i, longValue(i))
			}
			fmt.Fprint(out, shape[2])
			out.Close()
		}()
		before := liveBytes()
		r := &reader{Table: new(Table), byName: nameIndex{}}
		if err := r.read(in); err != nil {
			t.Fatal(err)
		}
		most, i := liveBytes(), 0
		for row := range r.first(rows) {
			if row.Name != fmt.Sprint("acct/", i) || row.Value != longValue(i) {
				t.Fatalf("%s: row %d is %.40q", what, i, row.Name+"="+row.Value)
			}
			if i++; i == rows {
				most = max(most, liveBytes())
			}
		}
		if i != rows || most-before > allowed {
			t.Errorf("%s: %d rows keep %d bytes", what, i, most-before)
		}
		r.source.raw.close()
		r.Close()
	}
}

func TestAWindowKeepsOnlyItsRow(t *testing.T) {
	w := &window{in: longFile(200)}
	for c := newCSVReader(w, ','); w.err == nil; w.take(c.InputOffset()) {
		if _, _ = c.Read(); cap(w.kept) > 64<<10 {
			t.Fatalf("it holds %d bytes", cap(w.kept))
		}
	}
}

func TestALargeFileIsCheckedToItsEnd(t *testing.T) {
	for last, want := range map[string]string{
		"acct/0,other\n":         `line 1202: "acct/0" is also on line 2, with another value`,
		"acct/0," + longValue(0): "1 rows repeat an earlier one",
		"a,\xfc\n":               "line 1202 is not UTF-8",
		"\nPrinted in,2027\n":    `line 1203: "Printed in" looks like a footer`,
	} {
		table, err := Read(io.MultiReader(longFile(1200), strings.NewReader(last)), Options{})
		got := fmt.Sprint(err)
		if err == nil {
			got = strings.Join(table.Notes, "\n")
			table.Close()
		}
		if !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheCopyIsPrivateAndHasNoName(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	table, err := Read(longFile(1200), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	if info, err := table.spool.file.Stat(); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the copy is %v, %v", info, err)
	}
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("a kill would leave %v, %v", left, err)
	}
}

func TestOnlyALargeFileNeedsADisk(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if _, err := Read(longFile(100), Options{}); err != nil {
		t.Error(err)
	}
	short := bytes.NewBufferString("name,value\n") // only its rows outgrow the memory
	for i := range spoolMemory / rowHeader {
		fmt.Fprintf(short, "%d,1\n", i)
	}
	for _, file := range []io.Reader{longFile(1200), short} {
		if _, err := Read(file, Options{}); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
			t.Errorf("got the error %v", err)
		}
	}
}

func TestACopyThatCannotBeReadFailsTheImport(t *testing.T) {
	table, err := Read(longFile(1200), Options{})
	if err != nil {
		t.Fatal(err)
	}
	table.Close()
	if err := NewLoader(table).Load(t.Context(), nil, new(cluster.File)); err == nil {
		t.Error("the load succeeded")
	}
	if err := table.Show(io.Discard); err == nil {
		t.Error("the dry run succeeded")
	}
}

func TestNamesWithOneHashStayApart(t *testing.T) {
	r := &reader{Table: new(Table), byName: nameIndex{}}
	r.byName[maphash.String(printSeed, "b")] = r.keep(Row{"a", "1", 1}, 0)
	r.add(Row{"b", "2", 2}, 0)
	r.add(Row{"b", "2", 3}, 0)
	if r.Len() != 2 || r.repeated != 1 || r.bad.Count != 0 {
		t.Errorf("%d rows, %d repeats, %v", r.Len(), r.repeated, r.bad.First)
	}
}
