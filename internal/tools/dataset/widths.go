package dataset

import (
	"math"
	"regexp"
	"strings"
	"unicode"
)

// widths finds rows whose cells may not stand under their headings, by how many they have
// and by what follows their values.
type widths struct {
	*layout
	full  int // cells up to the last heading that a row must fill
	usual int // the fewest that a row has, or the header if that has more
	odd   []oddRow
	// What rows hold after the name and the value.
	laterText, laterAmounts bool
	// The rows whose value and next cell read as one amount, and what the others have in that cell.
	split                            []splitRow
	nextText, nextBlank, nextAmounts bool
}

type splitRow struct {
	line   int
	amount string
}

type oddRow struct {
	line, cells int
	amount      bool // its value is one
}

func newWidths(l *layout) *widths {
	w := &widths{layout: l, usual: math.MaxInt}
	for i, heading := range l.headings {
		if !is(heading, "") && (l.escaped < 0 || i != l.escaped && i != l.version) {
			w.full = i + 1
		}
	}
	return w
}

// add takes a row's cells, and their number before empty ones beyond the header were dropped.
func (w *widths) add(line int, cells []string, width int) {
	later := false
	for _, cell := range cells[max(w.name.at, w.value.at)+1:] {
		later = later || filled(cell)
		if !w.laterAmounts && filled(cell) {
			w.laterText, w.laterAmounts = true, isAmount(cell)
		}
	}
	w.addNext(line, cells[w.value.at], cellAt(cells, w.value.at+1))
	w.usual = min(w.usual, max(width, len(w.headings)))
	if width < w.full || width > len(w.headings) && later {
		w.odd = append(w.odd, oddRow{line, width, width < w.full && isAmount(cells[w.value.at])})
	}
}

// What accounts put around an amount's digits: signs, brackets, currencies, and CR or DR.
var (
	beforeDigits = regexp.MustCompile(`^([-−+( \x{a0}\p{Sc}]|\pL{1,3}\.?[ \x{a0}\p{Sc}]|\p{Lu}{3})+`)
	afterDigits  = regexp.MustCompile(`([-−+) \x{a0}\p{Sc}]|\p{Lu}{3}|(?i:cr|dr|kr|zł)\.?)+$`)
)

func (w *widths) addNext(line int, value, next string) {
	if w.separator != ',' || w.nextAmounts {
		return
	}
	rest := "" // of an amount that value began
	if next != "" && unicode.IsDigit(rune(next[0])) {
		rest = afterDigits.ReplaceAllString(next, "")
	}
	switch {
	case !filled(next):
		w.nextBlank = true
	case rest != "" && isAmount(beforeDigits.ReplaceAllString(value, "")+","+rest):
		w.split = append(w.split, splitRow{line, value + "," + next})
	case isAmount(next), isAmount(rest) && strings.Contains(rest, "."): // 5 JAN is no amount
		w.nextAmounts = true
	default:
		w.nextText = true
	}
}

func (w *widths) judge(reject func(line int, format string, args ...any)) {
	// A row that also lacks its last cell has the right width. Any two whole numbers join, so beside blanks alone it takes decimals.
	for _, row := range w.split {
		if !w.nextAmounts && w.name.at != w.value.at+1 && (w.nextText || w.nextBlank && strings.Contains(row.amount, ".")) {
			reject(row.line, "%q may be one amount, since no other row has a number in the next column; put it in quotes %s", row.amount, ifMeant)
		}
	}
	// An amount cannot have slid in from columns that hold only text, such as notes.
	onlyNotes := w.laterText && !w.laterAmounts && w.name.at < w.value.at
	for _, row := range w.odd {
		switch {
		case row.cells < w.full && (!onlyNotes || !row.amount):
			reject(row.line, "it has %d cells where the header has %d, so its value may be another column's; give an empty cell its %q too", row.cells, w.full, w.separator)
		// Empty cells beyond the header, unless all rows have them, may have been pushed
		// out by a separator inside a value, with the next column taking its rest.
		case row.cells > w.usual:
			reject(row.line, "it has %d cells where others have %d; a value with %q in it must be in quotes", row.cells, w.usual, w.separator)
		}
	}
}
