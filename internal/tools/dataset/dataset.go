// Package dataset reads and writes records as CSV and JSON Lines, and loads
// them into a cluster.
package dataset

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"path/filepath"
	"strings"

	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Format is a kind of file. The zero Format is unknown.
type Format string

// The formats.
const (
	CSV       Format = "csv"
	TSV       Format = "tsv" // CSV with tabs. Read finds the separator of either.
	JSONLines Format = "jsonl"
)

// FormatOf goes by a file's extension.
func FormatOf(path string) Format {
	switch strings.ToLower(filepath.Ext(path)) {
	case ".csv":
		return CSV
	case ".tsv":
		return TSV
	case ".jsonl", ".ndjson", ".json":
		return JSONLines
	}
	return ""
}

// Options say how to read a file. The zero value suits most.
type Options struct {
	Format      Format
	Encoding    string // of a file without a byte order mark; the default is UTF-8
	Name, Value string // columns or fields, where they have unusual headings
	NoHeader    bool
	HeaderLine  int // of a CSV file, if all above it is to be left out unseen
	// The control totals, where they are known.
	Count *int
	Total *Total
}

// Row is one record of a file.
type Row struct {
	Name, Value string
	Line        int
}

const maxNamed = 20

// BadRows is the error for a file with rows that cannot be loaded.
type BadRows struct {
	Count int
	First []string // each starts with its line
}

func (b *BadRows) Error() string {
	text := strings.Join(b.First, "\n")
	if more := b.Count - len(b.First); more > 0 {
		text += fmt.Sprintf("\nand %d more bad rows", more)
	}
	return text
}

// reader collects a file's rows and what is wrong with them.
type reader struct {
	Options
	*Table
	source   source
	bad      BadRows
	byName   nameIndex
	repeated int
	harmless map[[2]string]bool // a key field, and another that puts it in no doubt
}

// Read reads and checks a whole file, so that a bad row is found before any is loaded.
// The caller closes the table.
func Read(in io.Reader, o Options) (*Table, error) {
	r := &reader{Options: o, Table: new(Table), byName: nameIndex{}}
	defer r.source.raw.close()
	err := r.read(in)
	// Whatever was judged from a copy that failed is void.
	if err = cmp.Or(r.source.raw.err, r.Err(), err); err != nil {
		r.Close()
		return nil, err
	}
	return r.Table, nil
}

func (r *reader) read(in io.Reader) error {
	if err := r.source.copyFrom(in, r.Encoding); err != nil {
		return err
	}
	switch opening := r.source.opening(); {
	case opening == 0:
		return errors.New("the file is empty")
	case r.Format == JSONLines || r.Format == "" && !r.NoHeader && (opening == '{' || opening == '['):
		r.readJSON(opening == '[')
	default:
		if err := r.readCSV(); err != nil {
			return err
		}
	}
	if r.bad.Count > 0 {
		return &r.bad
	}
	if r.Count != nil && *r.Count != r.Len() {
		return fmt.Errorf("it has %d records, and the control count is %d", r.Len(), *r.Count)
	}
	if r.Total != nil {
		if err := r.Total.check(r.Table); err != nil {
			return err
		}
	}
	if r.repeated > 0 {
		r.note("%d rows repeat an earlier one, and count once", r.repeated)
	}
	r.noteFractions()
	return nil
}

func (r *reader) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

func (r *reader) reject(line int, format string, args ...any) {
	r.bad.Count++
	if len(r.bad.First) < maxNamed {
		r.bad.First = append(r.bad.First, fmt.Sprintf("line %d: ", line)+fmt.Sprintf(format, args...))
	}
}

var printSeed = maphash.MakeSeed()

// fingerprint gives a row's fields a hash each. Their sum is the row's, in any order.
func fingerprint[K comparable](key K, content string) uint64 {
	return maphash.Comparable(printSeed, struct {
		key     K
		content string
	}{key, content})
}

// add takes a row, and the fingerprint of all that it holds, left-out columns too.
func (r *reader) add(row Row, whole uint64) {
	earlier, earlierWhole, key, repeats := r.byName.find(r.Table, row.Name)
	switch {
	case row.Name == "":
		r.reject(row.Line, "the name is empty")
	case len(row.Name) > wire.MaxName:
		r.reject(row.Line, "the name has %d bytes; the limit is %d", len(row.Name), wire.MaxName)
	case wire.IsOnce(row.Name):
		r.reject(row.Line, "the name starts with a zero byte")
	case len(row.Value) > wire.MaxValue:
		r.reject(row.Line, "the value of %q has %d bytes; the limit is %d", row.Name, len(row.Value), wire.MaxValue)
	case repeats && earlier.Value != row.Value:
		r.reject(row.Line, "%q is also on line %d, with another value", row.Name, earlier.Line)
	case repeats && earlierWhole != whole:
		r.reject(row.Line, "%q is also on line %d, in a row that differs, so two records would become one; choose a column that tells them apart with --name-column",
			row.Name, earlier.Line)
	case repeats:
		r.repeated++
	default:
		r.byName[key] = r.keep(row, whole)
	}
}

func decodeBase64(text string) (string, error) {
	b, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return "", fmt.Errorf("%.40q is not base64", text)
	}
	return string(b), nil
}
