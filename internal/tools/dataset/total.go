package dataset

import (
	"cmp"
	"fmt"
	"iter"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/lockledger/lockledger/internal/protocol/job"
)

// notation is a way to write amounts.
type notation struct {
	mark    string // before the decimals
	pattern *regexp.Regexp
	plain   *strings.Replacer
}

func newNotation(mark, thousands string) notation {
	return notation{
		mark,
		regexp.MustCompile(`^[-+]?([0-9]+|[1-9][0-9]{0,2}([` + thousands + `' \x{a0}\x{202f}][0-9]{3})+)([` + mark + `][0-9]+)?$`),
		strings.NewReplacer(mark, ".", thousands, "", "'", "", " ", "", "\u00a0", "", "\u202f", ""),
	}
}

var notations = []notation{newNotation(".", ","), newNotation(",", ".")}

func (n notation) parse(text string) (*big.Rat, bool) {
	if !n.pattern.MatchString(text) {
		return nil, false
	}
	return new(big.Rat).SetString(n.plain.Replace(text))
}

func isAmount(text string) bool {
	return slices.ContainsFunc(notations, func(n notation) bool { return n.pattern.MatchString(text) })
}

// What makes a spreadsheet keep a number as text, and what programs write after one.
var (
	asText   = regexp.MustCompile(`^[\s'’="]+|[\s'’"]+$`)
	exponent = regexp.MustCompile(`([Ee][-+]?[0-9]{1,3}|[.,])$`)
)

// bareAmount takes off the signs, brackets and currency with which accountants write one, and any quotes and exponent.
func bareAmount(text string) string {
	const longest = 100 // no amount has more bytes, and searching a long value takes milliseconds
	if len(text) > longest {
		return text
	}
	for _, extra := range []*regexp.Regexp{asText, beforeDigits, afterDigits, exponent} {
		text = extra.ReplaceAllString(text, "")
	}
	if strings.IndexAny(text, ".,") == 0 {
		return "0" + text
	}
	return text
}

// noteFractions tells of amounts that can be loaded, but not added to afterwards.
func (r *reader) noteFractions() {
	first, count := Row{}, 0
	for row := range r.Rows() {
		if _, whole := (job.State{HasValue: true, Value: []byte(row.Value)}).Number(); !whole && isAmount(bareAmount(row.Value)) {
			first, count = cmp.Or(first, row), count+1
		}
	}
	if count > 0 {
		r.note("add takes only whole numbers, and will refuse %d of these amounts, such as %.40q on line %d; to use it, give them in cents, with no other sign than a leading -", count, first.Value, first.Line)
	}
}

func (n notation) sum(rows iter.Seq[Row]) (*big.Rat, error) {
	sum := new(big.Rat)
	for row := range rows {
		amount, ok := n.parse(row.Value)
		if !ok {
			return nil, fmt.Errorf("line %d: %.40q cannot be added up; it is not a number with %q before its decimals, as the control total is", row.Line, row.Value, n.mark)
		}
		sum.Add(sum, amount)
	}
	return sum, nil
}

// Total is what a file's values must add up to, exactly. Its decimal mark is the
// file's too, so that 1,234 is never guessed at.
type Total struct {
	text     string
	amount   *big.Rat
	notation notation
}

// UnmarshalText reads a decimal number that has no separators of thousands.
func (t *Total) UnmarshalText(text []byte) error {
	t.text, t.notation = string(text), notations[0]
	if strings.Contains(t.text, ",") {
		t.notation = notations[1]
	}
	var ok bool
	if t.amount, ok = t.notation.parse(t.text); !ok {
		return fmt.Errorf("%q is not a number such as 1250.50 or 1250,50", text)
	}
	return nil
}

func (t *Total) check(table *Table) error {
	sum, err := t.notation.sum(table.Rows())
	if err != nil || sum.Cmp(t.amount) == 0 {
		return err
	}
	decimals, _ := sum.FloatPrec()
	return fmt.Errorf("the values of its %d records add up to %s, and the control total is %s",
		table.Len(), strings.Replace(sum.FloatString(decimals), ".", t.notation.mark, 1), t.text)
}
