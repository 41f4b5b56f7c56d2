package dataset

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const (
	separators = ",;\t|"
	// A title and the like may come before the header, within this many lines.
	maxTitleLines = 20
)

// layout is what the header says.
type layout struct {
	separator   rune
	headings    []string
	name, value column
	version     int // export's columns, or -1
	escaped     int
	line        int // of the header
	start       int // of the rows, in the text
}

func newCSVReader(text io.Reader, separator rune) *csv.Reader {
	c := csv.NewReader(text)
	c.Comma, c.FieldsPerRecord, c.ReuseRecord = separator, -1, true
	c.TrimLeadingSpace = separator != '\t'
	return c
}

// findLayout takes the first line that names both columns, under any separator.
func (r *reader) findLayout() (*layout, error) {
	number, offset := 0, 0
	var first []byte
	head := r.source.lines(cmp.Or(r.HeaderLine, maxTitleLines))
	for line := range bytes.Lines(head) {
		number++
		if number >= r.HeaderLine && first == nil && len(bytes.TrimSpace(line)) > 0 {
			first = bytes.TrimSpace(line)
		}
		if endsLinesWithCR(line) {
			return nil, fmt.Errorf("line %d has carriage returns inside it, and the lines above end otherwise; save the file with one kind of line end", number)
		}
		above := head[:offset]
		if offset += len(line); number < r.HeaderLine {
			continue
		}
		var found []*layout
		for _, separator := range separators {
			cells, _ := newCSVReader(bytes.NewReader(line), separator).Read()
			name, hasName := find(cells, r.Name, nameHeadings)
			value, hasValue := find(cells, r.Value, valueHeadings)
			switch {
			case r.NoHeader && len(cells) == 2:
				found = append(found, &layout{separator: separator, headings: []string{"", ""}, value: column{at: 1}, version: -1, escaped: -1})
			case !r.NoHeader && hasName && hasValue && name.at != value.at:
				index := func(word string) int { return slices.IndexFunc(cells, func(h string) bool { return is(h, word) }) }
				l := &layout{separator, cells, name, value, index("version"), index("escaped"), number, offset}
				if err := l.checkTitle(above); err != nil && r.HeaderLine == 0 {
					return nil, err
				}
				if r.Name == "" {
					return l, l.doubtKey()
				}
				return l, nil
			}
		}
		if len(found) == 1 {
			return found[0], nil
		}
		if r.NoHeader && first != nil {
			return nil, fmt.Errorf("line %d, %.80q, does not split into a name and a value in exactly one way; add a header line, such as name,value", number, first)
		}
	}
	where := "the file starts with"
	if r.HeaderLine != 0 {
		where = fmt.Sprintf("line %d is", r.HeaderLine)
	}
	return nil, fmt.Errorf("no header has exactly one column for names (%s) and one for values (%s); %s %.80q. "+
		"Choose the columns with --name-column and --value-column, or give --no-header if each row is a name and a value",
		cmp.Or(r.Name, strings.Join(nameHeadings, ", ")), cmp.Or(r.Value, strings.Join(valueHeadings, ", ")), where, first)
}

// checkTitle fails if any line above the header has a name and a value. Sorting or joining files puts rows there,
// and nothing in such a line tells it from a title.
func (l *layout) checkTitle(above []byte) error {
	number := 0
	for line := range bytes.Lines(above) {
		number++
		c := newCSVReader(bytes.NewReader(line), l.separator)
		c.LazyQuotes = true // a damaged row is a row too
		if cells, _ := c.Read(); l.hasRecord(cells) {
			return fmt.Errorf("line %d, %.80q, looks like a record, and the header comes after it. Put the header first or, if all above it is a title, give --header-line %d",
				number, bytes.TrimRight(line, "\r\n"), l.line)
		}
	}
	return nil
}

// hasRecord reports whether cells have a name and a value. Only export writes an empty value.
func (l *layout) hasRecord(cells []string) bool {
	has := func(c column) bool { return filled(strings.TrimSpace(cellAt(cells, c.at))) }
	return has(l.name) && (has(l.value) || l.exported(cells))
}

func (r *reader) readCSV() error {
	l, err := r.findLayout()
	if err != nil {
		return err
	}
	r.describe(l)
	rows := &window{in: r.source.text()}
	if _, err := io.CopyN(io.Discard, rows.in, int64(l.start)); err != nil {
		return err
	}
	c := newCSVReader(rows, l.separator)
	widths := newWidths(l)
	setApart := map[int]bool{} // lines that follow an empty one
	next, exported := 1, false // the line after the last row
	passed := l.line           // lines
	for {
		cells, err := c.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		raw := rows.take(c.InputOffset())
		if errors.Is(err, errLongRow) {
			r.reject(passed+1+bytes.Count(raw[:len(raw)-len(bytes.TrimLeft(raw, "\r\n"))], newline), "%v", err)
			return nil
		}
		passed += bytes.Count(raw, newline)
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			r.reject(l.line+bad.StartLine, "%v; a cell with a quote in it must be in quotes, and that quote doubled", bad.Err)
			continue
		} else if err != nil {
			return err
		}
		trim(cells, raw)
		width := len(cells)
		for len(cells) > len(l.headings) && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		if !slices.ContainsFunc(cells, filled) || l.repeatedBy(cells) || isRule(cells) {
			continue
		}
		line, _ := c.FieldPos(0)
		if line > next {
			setApart[l.line+line] = true
		}
		last, _ := c.FieldPos(len(cells) - 1)
		next = last + strings.Count(cells[len(cells)-1], "\n") + 1
		row, err := l.row(cells)
		row.Line = l.line + line
		if next > line+1 && !l.exported(cells) {
			err = cmp.Or(l.swallowed(cells, raw), err)
		}
		if err != nil {
			r.reject(row.Line, "%v", err)
			continue
		}
		var whole uint64
		for i, cell := range cells {
			if filled(cell) {
				whole += fingerprint(i, cell)
			}
		}
		r.add(row, whole)
		widths.add(row.Line, cells, width)
		exported = l.exported(cells)
	}
	widths.judge(r.reject)
	if !exported {
		r.rejectFooter(func(line int) bool { return setApart[line] })
	}
	return nil
}

func filled(cell string) bool { return cell != "" }

func (r *reader) describe(l *layout) {
	if l.line > 1 {
		r.note("the header is on line %d; what is above it is left out", l.line)
	}
	var unused []string
	for i, h := range l.headings {
		h = strings.TrimSpace(h)
		if i != l.name.at && i != l.value.at && i != l.escaped && h != "" && h != "version" {
			unused = append(unused, h)
		}
	}
	if len(unused) > 0 {
		r.note("names come from the column %q and values from %q; %q are left out", l.headings[l.name.at], l.headings[l.value.at], unused)
	}
}

// trim drops the padding around cells that the raw row does not have in quotes.
func trim(cells []string, raw []byte) {
	for i, cell := range cells {
		trimmed := strings.TrimSpace(cell)
		if trimmed != cell && !strings.Contains(cell, "\n") && !bytes.Contains(raw, []byte(`"`+strings.ReplaceAll(cell, `"`, `""`)+`"`)) {
			cells[i] = trimmed
		}
	}
}

// repeatedBy finds the header again, as in files that were joined.
func (l *layout) repeatedBy(cells []string) bool {
	for i := range max(len(cells), len(l.headings)) {
		if !is(cellAt(cells, i), cellAt(l.headings, i)) {
			return false
		}
	}
	return true
}

func cellAt(cells []string, i int) string {
	if i < 0 || i >= len(cells) {
		return ""
	}
	return cells[i]
}

// isRule finds the line of dashes that database shells put under a header.
func isRule(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.Trim(cell, "-=") != "" }) &&
		slices.ContainsFunc(cells, func(cell string) bool { return len(cell) > 2 })
}

// swallowed finds rows that two stray quotes, such as ditto marks, have made into one cell. They
// split as rows do, and have an amount for a value, follow a quote that stood alone, or fill the columns without the spaces of prose.
func (l *layout) swallowed(cells []string, raw []byte) error {
	alone := slices.ContainsFunc(cells, func(cell string) bool {
		return strings.Contains(cell, "\n") && strings.IndexAny(strings.TrimLeft(cell, " "), "\n"+string(l.separator)) == 0
	})
	fills := func(line string) bool {
		split := strings.Split(line, string(l.separator))
		return len(split) == len(l.headings) && l.hasRecord(split) && !strings.Contains(line, string(l.separator)+" ")
	}
	lines := strings.Split(strings.Trim(string(raw), "\r\n"), "\n")
	for _, line := range lines[1:] {
		split := strings.Split(line, string(l.separator))
		if fills(lines[0]) && fills(line) || len(split) > max(l.name.at, l.value.at) && (alone || isAmount(strings.TrimSpace(split[l.value.at]))) {
			return fmt.Errorf("a quote opens here and takes in %.60q, which looks like a row; delete the stray quotes %s", strings.TrimSpace(line), ifMeant)
		}
	}
	return nil
}

// isHeader finds another header: two headings, and no number.
func (l *layout) isHeader(cells []string) bool {
	if slices.ContainsFunc(cells, func(cell string) bool { return filled(cell) && strings.Trim(cell, "0123456789.,-") == "" }) {
		return false
	}
	n := 0
	for _, cell := range cells {
		same := func(heading string) bool { return filled(cell) && is(cell, heading) }
		if slices.ContainsFunc(l.headings, same) || slices.ContainsFunc(nameHeadings, same) || slices.ContainsFunc(valueHeadings, same) {
			n++
		}
	}
	return n >= 2
}

// exported reports whether export wrote the row. It is then a record, whatever it looks like.
func (l *layout) exported(cells []string) bool {
	return l.escaped >= 0 && filled(cellAt(cells, l.version))
}

func (l *layout) row(cells []string) (row Row, err error) {
	if l.isHeader(cells) {
		return row, fmt.Errorf("%.60q is a header, and the rows above it have another or none; import each of the files by itself", strings.Join(cells, string(l.separator)))
	}
	// A separator inside a value, as in 1,234.50, shifts the cells. A heading must own each.
	for i, cell := range cells {
		if cell != "" && (i >= len(l.headings) || l.line > 0 && i > max(l.name.at, l.value.at) && strings.TrimSpace(l.headings[i]) == "") {
			return row, fmt.Errorf("%.40q is in no column; a value with %q in it must be in quotes", cell, l.separator)
		}
	}
	if len(cells) <= max(l.name.at, l.value.at) {
		return row, fmt.Errorf("the row %.60q has too few cells for a name and a value", strings.Join(cells, string(l.separator)))
	}
	escaped := is(cellAt(cells, l.escaped), escapedRow)
	cell := func(c column) (string, error) {
		switch {
		case c.base64:
			return decodeBase64(cells[c.at])
		case escaped:
			return unescape(cells[c.at])
		}
		return cells[c.at], spoilt(cells[c.at])
	}
	if row.Name, err = cell(l.name); err == nil {
		row.Value, err = cell(l.value)
	}
	if err == nil && !escaped && !l.exported(cells) {
		written := Row{Name: cells[l.name.at], Value: cells[l.value.at]} // base64 may hold any bytes
		err = slip(written, l.headings[l.value.at])
	}
	return row, err
}
