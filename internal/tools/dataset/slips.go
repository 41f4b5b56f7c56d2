package dataset

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// This file finds rows of a CSV file that are no records, or no longer right. Once
// loaded, no import could correct them. JSON Lines is written by programs, and is
// taken as it is, so it is the way to load a record that only looks wrong.

const ifMeant = "or, if it is meant, give the record in JSON Lines"

var (
	rounded = regexp.MustCompile(`^[-+]?[0-9](([.,][0-9]+)?[Ee]\+|[.,][0-9]+[Ee])[0-9]+$`)
	// What spreadsheets, in any language, and databases write where they have no value.
	failed  = regexp.MustCompile(`^(#[\p{Lu}¡¿/0_]+[!?]|#N/[AD]|#NV|##+|Err:[0-9]+)$`)
	missing = []string{"NULL", "NaN", "nan", "inf", "-inf", "N/A", "n/a", `\N`}
	// An account number that was taken for an amount.
	reformatted = regexp.MustCompile(`^([0-9]+\.0|[0-9]{1,3}(,[0-9]{3})+)$`)
	totals      = regexp.MustCompile(`(?i)^[-*= ]*((grand |sub[- ]?)?totals?|sum|(opening|closing|ending|final|net) balance|` +
		`balance [bc]/f|(record|row) count|number of \pL+|end of \pL+|page [0-9]+)([ :(*]|$)| totals?:?$`)
)

// spoilt finds a cell whose content was lost on its way through a spreadsheet.
func spoilt(cell string) error {
	switch {
	case slices.Contains(missing, cell), strings.ContainsAny(cell, "#:") && failed.MatchString(cell):
		return fmt.Errorf("%.40q stands for a failed formula or a missing value; correct it %s", cell, ifMeant)
	case strings.ContainsAny(cell, "Ee") && rounded.MatchString(cell):
		return fmt.Errorf("%.40q is a number that a spreadsheet has rounded; take it from the source again, as text, %s", cell, ifMeant)
	}
	return nil
}

// slip judges one row, whose value stands under the heading.
func slip(row Row, heading string) error {
	unseen := func(r rune) bool { return r < ' ' && !unicode.IsSpace(r) || r == '\ufeff' }
	switch {
	case row.Name == "":
	case row.Value == "":
		return fmt.Errorf("the value of %.40q is blank; fill it in %s", row.Name, ifMeant)
	case strings.ContainsFunc(row.Name, unseen) || strings.ContainsFunc(row.Value, unseen):
		return fmt.Errorf("%.40q or its value, %.40q, has a control character; delete it %s", row.Name, row.Value, ifMeant)
	case (worded(row.Name) || !hasDigit(row.Name)) && totals.MatchString(row.Name):
		return fmt.Errorf("%q looks like a row of totals; delete it %s", row.Name, ifMeant)
	case reformatted.MatchString(row.Name):
		return fmt.Errorf("the name %q has been formatted as a number; take it from the source again, as text, %s", row.Name, ifMeant)
	case is(heading, "balance") && !hasDigit(row.Value):
		return fmt.Errorf("the balance of %.40q, %.40q, is no amount; correct it %s", row.Name, row.Value, ifMeant)
	}
	return nil
}

func hasDigit(s string) bool { return strings.ContainsFunc(s, unicode.IsDigit) }

func worded(name string) bool { return strings.Contains(name, " ") && !strings.Contains(name, "/") }

// rejectFooter finds, in any language, a first line of footer. Its name and all
// that follow are unlike every name above, and it is set apart by an empty line,
// is the sum of the rows above, or has text under their amounts.
func (r *reader) rejectFooter(setApart func(line int) bool) {
	wordy := func(row Row) bool { return worded(row.Name) }
	numberless := func(row Row) bool { return !hasDigit(row.Name) }
	notAmount := func(row Row) bool { return !isAmount(row.Value) }
	if at, before, row := tail(r.Rows(), wordy); at > 0 {
		if setApart(row.Line) && !setApart(before.Line) || notAmount(row) && !anyRow(r.first(at), notAmount) || r.isSum(row, at) {
			r.reject(row.Line, "%.40q looks like a footer; delete it %s", row.Name, ifMeant)
			return
		}
	}
	if at, _, row := tail(r.Rows(), numberless); r.isSum(row, at) {
		r.reject(row.Line, "%.40q looks like a row of totals; delete it %s", row.Name, ifMeant)
	}
}

// tail returns where the odd rows start, the row before them and the first of them, if they are all at the end, or else -1.
func tail(rows iter.Seq[Row], odd func(Row) bool) (at int, before, first Row) {
	started := false
	for row := range rows {
		switch isOdd := odd(row); {
		case started && !isOdd:
			return -1, Row{}, Row{}
		case !isOdd:
			at, before = at+1, row
		case !started:
			started, first = true, row
		}
	}
	if !started {
		at = -1
	}
	return at, before, first
}

func anyRow(rows iter.Seq[Row], matches func(Row) bool) bool {
	for row := range rows {
		if matches(row) {
			return true
		}
	}
	return false
}

// isSum reports whether the row is the sum of the table's first rows.
func (t *Table) isSum(row Row, above int) bool {
	return above > 1 && slices.ContainsFunc(notations, func(n notation) bool {
		want, ok := n.parse(row.Value)
		if !ok || want.Sign() == 0 {
			return false
		}
		got, err := n.sum(t.first(above))
		return err == nil && got.Cmp(want) == 0
	})
}
