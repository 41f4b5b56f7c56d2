package dataset

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// This file decides which columns hold the names and the values.

// column is where a name or value is found.
type column struct {
	at     int
	base64 bool
}

// The headings that need no flag. None wins over another: in account,name,balance
// the name is a customer's.
var (
	nameHeadings  = []string{"name", "key", "record", "account", "id"}
	valueHeadings = []string{"value", "balance"}
)

// find returns the one heading that is chosen or usual.
func find(headings []string, chosen string, usual []string) (found column, ok bool) {
	wanted := []string{chosen}
	if chosen == "" {
		wanted = append([]string{usual[0] + "_base64"}, usual...)
	}
	n := 0
	for i, heading := range headings {
		if w := slices.IndexFunc(wanted, func(w string) bool { return is(heading, w) }); w >= 0 {
			found, n = column{i, strings.HasSuffix(wanted[w], "_base64")}, n+1
		}
	}
	return found, n == 1
}

func is(heading, word string) bool {
	return strings.EqualFold(strings.TrimSpace(strings.TrimPrefix(heading, "\ufeff")), strings.TrimSpace(word))
}

const accountWords = `(iban|bban|acc(oun)?t|acc|a/c|konto|compte|cuenta|conto|rekening)[ _.-]*(no|nr|num|number|nummer|id|code|ref|#)?\.?$`

var (
	// accountNumber matches a heading that is as good a key as any.
	accountNumber = regexp.MustCompile(`(?i)^` + accountWords)
	// someAccount matches one such as Bank Account, which only a plain account outranks.
	someAccount = regexp.MustCompile(`(?i)` + accountWords)
	// identifier matches one that is a better key than a column called name, which may be a person's.
	identifier = regexp.MustCompile(`(?i:(^|[ _.-])(id|no|nr|num|ref|reference|uuid|key)|n[uú]mero|numéro|number|nummer|#)\.?$|[a-z](Id|ID|No|Nr)$`)
)

// doubtKey fails if the column with the heading other may be the key, and not the one that was found.
func doubtKey(found, other string) error {
	other = strings.TrimSpace(other)
	if accountNumber.MatchString(other) || !is(found, "account") && someAccount.MatchString(other) || is(found, "name") && identifier.MatchString(other) {
		return eitherKey(found, other)
	}
	return nil
}

func eitherKey(found, other string) error {
	return fmt.Errorf("either %q or %q could name the records; choose with --name-column", strings.TrimSpace(found), strings.TrimSpace(other))
}

// doubtKey also goes by position, which needs no list of headings: a table of
// balances starts with its key, and a name that comes later is the holder's.
func (l *layout) doubtKey() error {
	found := l.headings[l.name.at]
	for i, other := range l.headings {
		if i == l.name.at || i == l.value.at || is(other, "") {
			continue
		}
		if err := doubtKey(found, other); err != nil {
			return err
		}
		if i < l.name.at && is(found, "name") && i != l.version && i != l.escaped {
			return eitherKey(found, other)
		}
	}
	return nil
}
