package dataset

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	utf "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// This file turns a file's bytes into lines of UTF-8.

var newline = []byte("\n")

// source is a copy of a file, whose text can be read again and again.
type source struct {
	raw   spool
	named encoding.Encoding
	size  int64 // of the decoded text, without DOS's end of file
	hasCR bool  // its lines end with carriage returns, as in Excel's "CSV (Macintosh)"
}

// copyFrom takes in the file, and checks that it is text.
func (s *source) copyFrom(in io.Reader, encodingName string) (err error) {
	s.named = encoding.Nop
	if encodingName != "" {
		if s.named, err = htmlindex.Get(encodingName); err != nil {
			return fmt.Errorf("there is no encoding %q; try windows-1252 or utf-16le", encodingName)
		}
	}
	if _, err := io.Copy(&s.raw, in); err != nil {
		return err
	}
	if err := s.check(); err != nil {
		return err
	}
	text, afterCR := bufio.NewReader(s.text()), false
	for c, err := text.ReadByte(); err == nil && c != '\n' && !s.hasCR; c, err = text.ReadByte() {
		s.hasCR, afterCR = afterCR && c != '\r', c == '\r'
	}
	return nil
}

func (s *source) decoded() io.Reader {
	return transform.NewReader(bufio.NewReaderSize(s.raw.from(0), min(int(s.raw.size()), 64<<10)), utf.BOMOverride(s.named.NewDecoder()))
}

// text reads the text from its start.
func (s *source) text() io.Reader {
	text := io.LimitReader(s.decoded(), s.size)
	if s.hasCR {
		return &lineFeeds{in: text}
	}
	return text
}

// lines returns the first n lines, or those that end within the length of the longest row.
func (s *source) lines(n int) (head []byte) {
	limited := &io.LimitedReader{R: s.text(), N: longestRow}
	text := bufio.NewReader(limited)
	for range n {
		line, err := text.ReadBytes('\n')
		if err != nil && limited.N == 0 {
			break
		}
		if head = append(head, line...); err != nil {
			break
		}
	}
	return head
}

// opening returns the first character that is no space, or zero.
func (s *source) opening() rune {
	for text := bufio.NewReader(s.text()); ; {
		if c, _, _ := text.ReadRune(); !unicode.IsSpace(c) {
			return c
		}
	}
}

// check goes through the text in pieces, since a whole file may be one line, and finds its size.
func (s *source) check() error {
	pieces := bufio.NewScanner(s.decoded())
	pieces.Split(wholeCharacters)
	line, replacedOn := 1, 0
	var size, endMark int64 = 0, -1
	for pieces.Scan() {
		piece := pieces.Bytes()
		if err := checkText(piece, line); err != nil {
			return err
		}
		if at := bytes.Index(piece, []byte(string(utf8.RuneError))); at >= 0 {
			replacedOn = cmp.Or(replacedOn, line+bytes.Count(piece[:at], newline))
		}
		if rest, found := bytes.CutSuffix(bytes.TrimRight(piece, "\r\n"), []byte("\x1a")); found {
			endMark = size + int64(len(rest))
		} else if len(rest) > 0 {
			endMark = -1
		}
		line, size = line+bytes.Count(piece, newline), size+int64(len(piece))
	}
	if err := pieces.Err(); err != nil {
		return err
	}
	// A decoder puts this character in place of bad bytes, and so would make one name of two.
	if replacedOn > 0 && !s.encodesBack() {
		return fmt.Errorf("line %d has bytes that are no text in this encoding; the file is cut short, or needs another --encoding, such as windows-1252", replacedOn)
	}
	if s.size = size; endMark >= 0 {
		s.size = endMark
	}
	return nil
}

// wholeCharacters splits text anywhere but inside a character.
func wholeCharacters(text []byte, atEnd bool) (n int, piece []byte, err error) {
	n = len(text)
	for at := max(n-utf8.UTFMax+1, 0); at < n && !atEnd; at++ {
		if !utf8.FullRune(text[at:]) {
			n = at
		}
	}
	if n == 0 {
		return 0, nil, nil
	}
	return n, text[:n], nil
}

// encodesBack reports whether the text gives the file back, but for a byte order mark.
func (s *source) encodesBack() bool {
	return slices.ContainsFunc([]encoding.Encoding{
		encoding.Nop, s.named, utf.UTF16(utf.LittleEndian, utf.IgnoreBOM), utf.UTF16(utf.BigEndian, utf.IgnoreBOM),
	}, func(e encoding.Encoding) bool {
		again, original := sha256.New(), sha256.New()
		n, err := io.Copy(again, transform.NewReader(s.decoded(), e.NewEncoder()))
		if err != nil || n > s.raw.size() {
			return false
		}
		_, err = io.Copy(original, s.raw.from(s.raw.size()-n))
		return err == nil && bytes.Equal(again.Sum(nil), original.Sum(nil))
	})
}

// lineFeeds reads each CR and each CRLF as an LF.
type lineFeeds struct {
	in      io.Reader
	afterCR bool
}

func (l *lineFeeds) Read(p []byte) (int, error) {
	n, err := l.in.Read(p)
	out := p[:0]
	for _, c := range p[:n] {
		if c == '\r' {
			out = append(out, '\n')
		} else if c != '\n' || !l.afterCR {
			out = append(out, c)
		}
		l.afterCR = c == '\r'
	}
	return len(out), err
}

// endsLinesWithCR reports whether what looks like one line is several.
func endsLinesWithCR(line []byte) bool {
	return bytes.ContainsRune(bytes.TrimRight(line, "\r\n"), '\r')
}

// checkText judges a piece of text, which starts on the line with this number.
func checkText(text []byte, number int) error {
	if utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 {
		return nil
	}
	for line := range bytes.Lines(text) {
		if !utf8.Valid(line) {
			break
		} else if bytes.IndexByte(line, 0) >= 0 {
			return fmt.Errorf("line %d has a zero byte; save a workbook as CSV, and give UTF-16 without a byte order mark as --encoding utf-16le", number)
		}
		number++
	}
	return fmt.Errorf("line %d is not UTF-8 text; save the file as CSV UTF-8, or name its encoding, such as --encoding windows-1252", number)
}
