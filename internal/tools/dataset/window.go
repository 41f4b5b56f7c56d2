package dataset

import (
	"bytes"
	"errors"
	"io"
	"slices"
)

// longestRow bounds the memory that a stray quote can take. The longest record fills a twentieth of it, even if each byte is escaped.
const longestRow = 8 << 20

var errLongRow = errors.New("a row begins here and goes on for over 8 MiB; look for a quote that nothing closes")

// window feeds a parser, and keeps the text of the row that it is at.
type window struct {
	in    io.Reader
	err   error
	kept  []byte
	start int64 // of kept, in the text
	given int   // how much of kept the parser has
}

func (w *window) Read(p []byte) (int, error) {
	for w.given == len(w.kept) {
		if !w.fill() {
			return 0, w.err
		}
	}
	n := copy(p, w.kept[w.given:])
	w.given += n
	return n, nil
}

// fill reads on, unless the text has ended.
func (w *window) fill() bool {
	if w.err == nil && len(w.kept) > longestRow {
		w.err = errLongRow
	}
	if w.err != nil {
		return false
	}
	if len(w.kept) == cap(w.kept) {
		w.kept = slices.Grow(w.kept, 16<<10)
	}
	var n int
	n, w.err = w.in.Read(w.kept[len(w.kept):min(cap(w.kept), longestRow+1)])
	w.kept = w.kept[:len(w.kept)+n]
	return true
}

// upTo returns what is kept before the offset, which the parser has reached.
func (w *window) upTo(offset int64) []byte { return w.kept[:offset-w.start] }

// take is upTo, and forgets that text.
func (w *window) take(offset int64) []byte {
	text := w.upTo(offset)
	w.kept, w.start, w.given = w.kept[len(text):], offset, w.given-len(text)
	return text
}

// leading returns the run of these characters that starts where take left off.
func (w *window) leading(characters string) []byte {
	for n := 0; ; {
		if n = len(w.kept) - len(bytes.TrimLeft(w.kept[n:], characters)); n < len(w.kept) || !w.fill() {
			return w.kept[:n]
		}
	}
}
