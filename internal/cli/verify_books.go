package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/book"
)

// This file says what the file of a statement or a job proves, and what an archive's book has.

// provedStatement is its part of verify's JSON.
type provedStatement struct {
	Name  string    `json:"name"`
	From  time.Time `json:"from,omitzero"`
	To    time.Time `json:"to,omitzero"`
	Lines int       `json:"lines"`
	// Unproved has "start" and "end" for each end at which a line may be missing.
	Unproved      []string  `json:"unproved"`
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	Leaps         []uint64  `json:"leaps,omitempty"`
	Borderline    int       `json:"borderline,omitempty"`
	Misdated      int       `json:"misdated,omitempty"`
}

// provedJob is its part of verify's JSON.
type provedJob struct {
	Job               jsontext.Value `json:"job"`
	UnprovedElsewhere []string       `json:"unproved_elsewhere,omitempty"`
	UnprovedOld       []string       `json:"unproved_old,omitempty"`
}

func timeOrNone(unixNano int64) time.Time {
	if unixNano == 0 {
		return time.Time{}
	}
	return instantOf(unixNano)
}

// verifyBooks returns nil for a file of another kind, and leaves that unread. It reads line by line, since a statement can be any size.
func verifyBooks(f *cluster.File, in *bufio.Reader) (*verified, error) {
	start, _ := in.Peek(len(statementStart)) // the next reader gets the error again
	switch {
	case string(start) == statementStart:
		s, err := checkStatement(f, in)
		if err != nil {
			return nil, err
		}
		p := &provedStatement{string(s.Name), timeOrNone(s.From), timeOrNone(s.To), s.Lines, []string{}, timeOrNone(s.Until), s.Leaps, s.Borderline, s.Misdated}
		if !s.Opens {
			p.Unproved = append(p.Unproved, "start")
		}
		if !s.Closes() {
			p.Unproved = append(p.Unproved, "end")
		}
		return &verified{Valid: true, Kind: "statement", Statement: p, print: func() { printStatement(s) }}, nil
	case strings.HasPrefix(string(start), jobStart):
		jobs, unproved, err := checkJobFile(f, in)
		if err != nil {
			return nil, err
		}
		p := &provedJob{appendJobs(nil, jobs), unproved.Elsewhere, unproved.Old}
		return &verified{Valid: true, Kind: "job", Writes: p, print: func() { printProvedJobs(jobs, unproved) }}, nil
	}
	return nil, nil
}

// printBook takes nil for an archive without one.
func printBook(b *book.Checked) {
	if b == nil {
		return
	} else if fmt.Fprintf(stdout, "Its book has %d commits, each with its proof.", b.Commits); len(b.Lacks) == 0 {
		fmt.Fprint(stdout, " Where the archive has their log, none is missing.")
	}
	for _, lack := range b.Lacks {
		fmt.Fprintf(stdout, "\nThe book LACKS %v, which only the log has.", lack)
	}
	fmt.Fprintln(stdout)
}

func printStatement(s *books.Statement) {
	fmt.Fprintf(stdout, "Valid statement of %s, with %d lines", oneWord(string(s.Name)), s.Lines)
	if s.From != 0 {
		fmt.Fprintf(stdout, ", from %s", instantOf(s.From).Format(millisLayout))
	}
	if s.To != 0 {
		fmt.Fprintf(stdout, ", before %s", instantOf(s.To).Format(millisLayout))
	}
	fmt.Fprintln(stdout, ".\nA majority of witnesses certified each line's version and value, and each id that it shows from the record's own shard.")
	printUnprovedOfStatement(stdout, s)
	fmt.Fprintln(stdout, "The exact times, the keys and any other ids are the word of whoever made it.")
}

func printUnprovedOfStatement(out io.Writer, s *books.Statement) {
	if !s.Opens {
		fmt.Fprintln(out, "The START IS UNPROVED: it lacks the write before the period, so earlier lines may be missing, and the first old value is its maker's word.")
	}
	if !s.Closes() {
		fmt.Fprintln(out, "The END IS UNPROVED: it has no write or read from after the period, so later lines may be missing. With --profile, statement adds a read.")
	}
	for _, version := range s.Leaps {
		fmt.Fprintf(out, "The LEAP to version %d IS UNPROVED: the record had been deleted and forgotten, so lines may be missing before that.\n", version)
	}
	if s.Borderline > 0 {
		fmt.Fprintf(out, "Writes that only the maker's word puts outside the period: %d. They are in the file, marked as outside.\n", s.Borderline)
	}
	if s.Misdated > 0 {
		fmt.Fprintf(out, "Lines that are dated later than their certificates allow: %d.\n", s.Misdated)
	}
	if s.Opens && s.Closes() && len(s.Leaps) == 0 {
		fmt.Fprintf(out, "No write is missing, up to %s UTC.\n", instantOf(s.Until).Format(millisLayout))
	}
}

func printProvedJobs(jobs []books.Job, unproved books.Unproved) {
	fmt.Fprintln(stdout, "Valid job. A majority of witnesses certified its ending, and each write's version and new value.")
	printJobs(jobs)
	for _, name := range unproved.Elsewhere {
		fmt.Fprintf(stdout, "UNPROVED: that the write to %s, which is in another shard than the id, is this job's.\n", oneWord(name))
	}
	for _, name := range unproved.Old {
		fmt.Fprintf(stdout, "UNPROVED: the old value of %s.\n", oneWord(name))
	}
	fmt.Fprintln(stdout, "Its exact time, its key, and that it wrote nothing else are the word of whoever made the file.")
}
