package dataset

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lockledger/lockledger/internal/core/ledger"
)

// Write writes records so that Read gives back the same bytes.
func Write(out io.Writer, format Format, records []ledger.Kept) error {
	buffered := bufio.NewWriterSize(out, 1<<20)
	write := withCommas.write
	switch format {
	case TSV:
		write = withTabs.write
	case JSONLines:
		write = writeJSON
	case CSV:
	}
	if err := write(buffered, records); err != nil {
		return err
	}
	return buffered.Flush()
}

// Show writes the rows in JSON Lines, as export would after their import.
func (t *Table) Show(out io.Writer) error {
	buffered := bufio.NewWriterSize(out, 1<<20)
	for row := range t.Rows() {
		if err := writeJSON(buffered, []ledger.Kept{{Name: []byte(row.Name), Value: []byte(row.Value), Version: 1}}); err != nil {
			return err
		}
	}
	return cmp.Or(buffered.Flush(), t.Err())
}

type jsonRecord struct {
	Name        *string `json:"name,omitempty"`
	NameBase64  []byte  `json:"name_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	Version     uint64  `json:"version"`
}

func textOrBytes(b []byte) (*string, []byte) {
	if utf8.Valid(b) {
		return new(string(b)), nil
	}
	return nil, b
}

func writeJSON(out io.Writer, records []ledger.Kept) error {
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	for _, k := range records {
		r := jsonRecord{Version: k.Version}
		r.Name, r.NameBase64 = textOrBytes(k.Name)
		r.Value, r.ValueBase64 = textOrBytes(k.Value)
		if err := encoder.Encode(&r); err != nil {
			return err
		}
	}
	return nil
}

// A CSV cell that cannot stand as it is gets one of these prefixes. Only rows
// that say so in their escaped column are read that way, so a file from
// elsewhere never loses an apostrophe.
const (
	textPrefix   = "'"
	binaryPrefix = "base64:"
	escapedRow   = "yes"
)

// dialect is a way to separate cells.
type dialect struct {
	separator rune
	// A spreadsheet that splits on another separator sees no quotes around our cell,
	// so a cell of its own starts after each such separator and each line end.
	splits       string
	innerFormula *regexp.Regexp
}

func newDialect(separator rune, splits string) dialect {
	starts := `[` + formulaStarts + `]`
	if separator == '\t' {
		starts += `|$` // the tab that follows would start the cell, and may hide the next one's minus
	}
	return dialect{separator, splits, regexp.MustCompile(`[` + splits + `][\s\pZ"]*(` + starts + `)`)}
}

// No cell keeps a tab, which is a control character.
var withCommas, withTabs = newDialect(',', ";|\n"), newDialect('\t', ",;|\n")

func (d dialect) write(out io.Writer, records []ledger.Kept) error {
	s := d.sheet(out, "name", "value", "version")
	for i := range records {
		k := &records[i]
		if err := s.Add(string(k.Name), string(k.Value), strconv.FormatUint(k.Version, 10)); err != nil {
			return err
		}
	}
	return s.Flush()
}

// Sheet writes rows in which no cell runs as a formula. Its last column says which rows have an escaped cell.
type Sheet struct {
	dialect
	out     *csv.Writer
	heading string // of the first column
	row     []string
}

// NewSheet writes CSV, with tabs for TSV.
func NewSheet(out io.Writer, format Format, headings ...string) *Sheet {
	if format == TSV {
		return withTabs.sheet(out, headings...)
	}
	return withCommas.sheet(out, headings...)
}

func (d dialect) sheet(out io.Writer, headings ...string) *Sheet {
	s := &Sheet{dialect: d, out: csv.NewWriter(out), heading: headings[0]}
	s.out.Comma = d.separator
	_ = s.out.Write(append(headings, "escaped")) // Flush gives its error
	return s
}

// Add writes a row.
func (s *Sheet) Add(cells ...string) error {
	escaped := ""
	s.row = s.row[:0]
	for i, cell := range cells {
		// Not so the first: to a spreadsheet that splits elsewhere, it starts a cell that runs on into the next.
		if i == 0 || !strings.HasPrefix(cell, "-") || !negativeNumber.MatchString(cell) {
			cell = s.escape(cell)
		}
		if s.row = append(s.row, cell); cell != cells[i] || i == 0 && cell == s.heading {
			escaped = escapedRow
		}
	}
	s.row = append(s.row, escaped)
	return s.out.Write(s.row)
}

// Flush must follow the last row.
func (s *Sheet) Flush() error {
	s.out.Flush()
	return s.out.Error()
}

// A spreadsheet runs a cell that starts with one of these, full-width forms included.
const formulaStarts = "-=+@－＝＋＠"

var negativeNumber = regexp.MustCompile(`^-[0-9]+(\.[0-9]+)?$`)

func (d dialect) escape(cell string) string {
	control := func(r rune) bool { return r < ' ' && r != '\n' || r == utf8.RuneError }
	first, _ := utf8.DecodeRuneInString(cell)
	switch {
	case strings.ContainsFunc(cell, control) || strings.TrimRightFunc(cell, unicode.IsSpace) != cell,
		strings.ContainsAny(cell, d.splits) && d.innerFormula.MatchString(cell):
		return binaryPrefix + base64.StdEncoding.EncodeToString([]byte(cell))
	case strings.ContainsRune(formulaStarts+textPrefix, first) || unicode.IsSpace(first) || strings.HasPrefix(cell, binaryPrefix),
		spoilt(cell) != nil: // so that Read knows that no spreadsheet did it
		return textPrefix + cell
	}
	return cell
}

func unescape(cell string) (string, error) {
	if encoded, ok := strings.CutPrefix(cell, binaryPrefix); ok {
		return decodeBase64(encoded)
	}
	return strings.TrimPrefix(cell, textPrefix), nil
}
