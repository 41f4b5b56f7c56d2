package dataset

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// readJSON takes objects one after another, however they are spread over lines,
// or one array of them.
func (r *reader) readJSON(array bool) {
	text := &window{in: r.source.text()}
	decoder := json.NewDecoder(text)
	passed := 0 // lines
	r.harmless = map[[2]string]bool{}
	// lineAhead returns the line of the next value.
	lineAhead := func() int {
		passed += bytes.Count(text.take(decoder.InputOffset()), newline)
		return 1 + passed + bytes.Count(text.leading(", \t\r\n"), newline)
	}
	if array {
		_, _ = decoder.Token() // the bracket
	}
	object := map[string]json.RawMessage{}
	for decoder.More() {
		clear(object)
		line := lineAhead()
		err := decoder.Decode(&object)
		if _, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			r.reject(line, `it is not an object, such as {"name": "acct/1", "value": "100"}`)
			continue
		} else if errors.Is(err, errLongRow) {
			r.reject(line, "%v", err)
			return
		} else if err != nil {
			r.reject(line, "it is not JSON: %v", err)
			return
		}
		row, err := r.object(object)
		row.Line = line
		if repeatsField(text.upTo(decoder.InputOffset()), len(object)) {
			err = errors.New("it has a field twice, and one would hide the other")
		}
		if err != nil {
			r.reject(line, "%v", err)
			continue
		}
		var whole uint64
		for key, raw := range object {
			whole += fingerprint(key, string(raw))
		}
		r.add(row, whole)
	}
	if array {
		if _, err := decoder.Token(); err != nil {
			r.reject(lineAhead(), "the array does not end")
		}
	}
	last := lineAhead()
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		r.reject(last, "there is more after the last record")
	}
}

// repeatsField reports whether an object names a field twice. It has so many distinct ones.
func repeatsField(raw []byte, distinct int) bool {
	return bytes.Count(raw, []byte(":")) > distinct && !jsontext.Value(bytes.TrimLeft(raw, ", \t\r\n")).IsValid(jsontext.AllowInvalidUTF8(true))
}

func (r *reader) object(object map[string]json.RawMessage) (row Row, err error) {
	keys := slices.AppendSeq(make([]string, 0, len(object)), maps.Keys(object))
	used := make([]string, 0, 2)
	field := func(chosen string, usual []string) (string, error) {
		c, ok := find(keys, chosen, usual)
		if !ok {
			slices.Sort(keys)
			return "", fmt.Errorf("it needs exactly one field of %s, and has %.30q; choose with --%s-column", cmp.Or(chosen, strings.Join(usual, ", ")), keys[:min(len(keys), 10)], usual[0])
		}
		used = append(used, keys[c.at])
		text, err := jsonText(object[keys[c.at]])
		if err != nil {
			return "", fmt.Errorf("%q %w", keys[c.at], err)
		}
		if c.base64 {
			return decodeBase64(text)
		}
		return text, nil
	}
	if row.Name, err = field(r.Name, nameHeadings); err == nil {
		row.Value, err = field(r.Value, valueHeadings)
	}
	for _, other := range keys {
		if err != nil || r.Name != "" || slices.Contains(used, other) || r.harmless[[2]string{used[0], other}] {
			continue
		}
		err = doubtKey(used[0], other)
		r.harmless[[2]string{used[0], other}] = err == nil
	}
	return row, err
}

// jsonText gives a string's content, and anything else as it was written, so
// that no number is rounded.
func jsonText(raw json.RawMessage) (text string, err error) {
	switch {
	case raw[0] == 'n':
		return "", errors.New("is null")
	case raw[0] != '"':
		var compact bytes.Buffer
		err = json.Compact(&compact, raw)
		return compact.String(), err
	case bytes.IndexByte(raw, '\\') < 0:
		return string(raw[1 : len(raw)-1]), nil
	}
	err = json.Unmarshal(raw, &text)
	const replacement = string(utf8.RuneError)
	if strings.Contains(text, replacement) && !bytes.Contains(raw, []byte(replacement)) && !bytes.Contains(bytes.ToLower(raw), []byte(`\ufffd`)) {
		return "", errors.New("has half of a surrogate pair; give bytes that are not text in base64")
	}
	return text, err
}
