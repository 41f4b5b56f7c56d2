package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/lockledger/lockledger/internal/tools/inspect"
)

// This file holds what several commands print with.

const (
	secondsLayout = "2006-01-02 15:04:05"
	millisLayout  = secondsLayout + ".000"
)

// stdout is standard output. A command need not check what it prints there,
// since it fails at its end if any of that was not written.
var stdout = &checkedWriter{to: os.Stdout}

// stderr is for a command's last words, which must not keep it from ending either.
var stderr = &checkedWriter{to: os.Stderr}

type checkedWriter struct {
	to     io.Writer
	stop   <-chan struct{}       // closed once a signal has come
	failed atomic.Pointer[error] // the first
}

// unreadAfter is how long a command that has been told to stop waits for its output to be read.
const unreadAfter = time.Second

var errUnread = errors.New("the output is not being read")

// Write cannot use a deadline, which would make the descriptor non-blocking for all who share it.
func (w *checkedWriter) Write(b []byte) (n int, err error) {
	if failed := w.failed.Load(); failed != nil && errors.Is(*failed, errUnread) {
		return 0, errUnread
	}
	type result struct {
		n   int
		err error
	}
	done, kept := make(chan result, 1), bytes.Clone(b)
	go func() {
		n, err := w.to.Write(kept)
		done <- result{n, err}
	}()
	var r result
	select {
	case r = <-done:
	case <-w.stop:
		select {
		case r = <-done:
		case <-time.After(unreadAfter):
			r.err = errUnread
		}
	}
	if r.err != nil {
		w.failed.CompareAndSwap(nil, &r.err)
	}
	return r.n, r.err
}

// columns prints aligned rows, whose cells are separated by tabs.
func columns(heading string, rows func(io.Writer)) {
	out := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(out, heading)
	rows(out)
	_ = out.Flush() // as for any other printing
}

func isTerminal(f *os.File) bool {
	info, err := f.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// oneWord keeps a record's name in one column, for awk and the like.
func oneWord(name string) string {
	if strings.Contains(name, " ") {
		return strconv.Quote(name)
	}
	return inspect.Printable(name)
}
