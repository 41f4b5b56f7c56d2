package cli

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lockledger/lockledger/internal/host/changes"
)

// commitPrinter passes on only whole commits, so that a command which is stopped leaves no cursor without its writes.
func commitPrinter(out *bufio.Writer, asJSON bool) func(*changes.Commit) error {
	format := appendCommit
	if asJSON {
		format = appendCommitJSON
	}
	var line []byte
	return func(c *changes.Commit) error {
		if line = append(format(line[:0], c), '\n'); len(line) > out.Available() {
			_ = out.Flush() // Write gives its error
		}
		_, err := out.Write(line)
		return err
	}
}

func appendCommit(b []byte, c *changes.Commit) []byte {
	if b = append(b, c.Cursor...); len(c.Writes) > 0 {
		b = fmt.Appendf(b, " by %.8s", c.Key)
	}
	for _, id := range c.IDs {
		b = fmt.Appendf(b, " once %s", oneWord(id))
	}
	if c.Partial {
		b = append(b, " partial"...)
	}
	for _, w := range c.Writes {
		b = fmt.Appendf(b, "\n  %s %s -> %s version %d", oneWord(string(w.Name)), valueOrNone(w.Old), valueOrNone(w.New), w.Version)
	}
	return b
}

func valueOrNone(value []byte) string {
	if value == nil {
		return "none"
	}
	return strconv.Quote(string(value))
}

// appendCommitJSON does without exactJSON, which could not keep up with a busy shard.
func appendCommitJSON(b []byte, c *changes.Commit) []byte {
	b = appendField(append(b, '{'), "cursor", []byte(c.Cursor))
	if b = appendIDs(b, c.IDs); c.Partial {
		b = append(b, `"partial":true,`...)
	}
	if b = append(b, `"key":"`...); len(c.Writes) > 0 {
		b = hex.AppendEncode(b, c.Key[:])
	}
	b = append(b, `","writes":[`...)
	for i, w := range c.Writes {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendField(appendField(appendField(append(b, '{'), "name", w.Name), "old", w.Old), "new", w.New)
		b = append(strconv.AppendUint(append(b, `"version":`...), w.Version, 10), '}')
	}
	return append(b, "]}"...)
}

// appendIDs appends the first of a commit's ids, and all of them if there are several.
func appendIDs(b []byte, ids []string) []byte {
	if b = appendField(b, "once", append([]byte{}, cmp.Or(ids...)...)); len(ids) > 1 {
		b = append(b, `"ids":[`...)
		for _, id := range ids {
			if utf8.ValidString(id) {
				b, _ = jsontext.AppendQuote(b, id)
			} else {
				b = append(base64.StdEncoding.AppendEncode(append(b, `{"base64":"`...), []byte(id)), `"}`...)
			}
			b = append(b, ',')
		}
		b = append(closeList(b), ',')
	}
	return b
}

// appendField appends a name, a value and a comma.
func appendField(b []byte, name string, value []byte) []byte {
	switch b = append(append(b, '"'), name...); {
	case value == nil:
		b = append(b, `":null`...)
	case utf8.Valid(value):
		b, _ = jsontext.AppendQuote(append(b, `":`...), value) // which fails only on other bytes
	default:
		b = append(base64.StdEncoding.AppendEncode(append(b, `_base64":"`...), value), '"')
	}
	return append(b, ',')
}
