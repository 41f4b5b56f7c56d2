package dataset

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// This file turns a file's bytes into lines of UTF-8.

var newline = []byte("\n")

func readText(in io.Reader, encodingName string) ([]byte, error) {
	named := encoding.Nop
	if encodingName != "" {
		var err error
		if named, err = htmlindex.Get(encodingName); err != nil {
			return nil, fmt.Errorf("there is no encoding %q; try windows-1252 or utf-16le", encodingName)
		}
	}
	raw, err := io.ReadAll(in)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(named.NewDecoder()), raw)
	if err != nil {
		return nil, err
	}
	if err := checkText(text); err != nil {
		return nil, err
	}
	// A decoder puts this character in place of bad bytes, and so would make one name of two.
	if at := bytes.IndexRune(text, utf8.RuneError); at >= 0 && !encodesTo(raw, text, named) {
		return nil, fmt.Errorf("line %d has bytes that are no text in this encoding; the file is cut short, or needs another --encoding, such as windows-1252",
			bytes.Count(text[:at], newline)+1)
	}
	if rest, found := bytes.CutSuffix(bytes.TrimRight(text, "\r\n"), []byte("\x1a")); found {
		text = rest // DOS's end of file
	}
	if first, _, _ := bytes.Cut(text, newline); endsLinesWithCR(first) { // as Excel's "CSV (Macintosh)"
		text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), newline), []byte("\r"), newline)
	}
	return text, nil
}

// encodesTo reports whether the text gives the file back, but for a byte order mark.
func encodesTo(raw, text []byte, named encoding.Encoding) bool {
	return slices.ContainsFunc([]encoding.Encoding{
		encoding.Nop, named, unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
	}, func(e encoding.Encoding) bool {
		again, err := e.NewEncoder().Bytes(text)
		return err == nil && bytes.HasSuffix(raw, again)
	})
}

// endsLinesWithCR reports whether what looks like one line is several.
func endsLinesWithCR(line []byte) bool {
	return bytes.ContainsRune(bytes.TrimRight(line, "\r\n"), '\r')
}

func checkText(text []byte) error {
	if utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 {
		return nil
	}
	number := 0
	for line := range bytes.Lines(text) {
		number++
		if !utf8.Valid(line) {
			break
		} else if bytes.IndexByte(line, 0) >= 0 {
			return fmt.Errorf("line %d has a zero byte; save a workbook as CSV, and give UTF-16 without a byte order mark as --encoding utf-16le", number)
		}
	}
	return fmt.Errorf("line %d is not UTF-8 text; save the file as CSV UTF-8, or name its encoding, such as --encoding windows-1252", number)
}
