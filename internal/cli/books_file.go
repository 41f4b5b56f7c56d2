package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/books"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file writes and checks the files of statement and job. They are JSON Lines, and each line ends with a field "proof" that
// encodes all that it says. A checker decodes that, writes the line again and wants the same bytes, so no parser can read it another way.

const (
	statementStart = `{"format":"lockledger/2/statement",`
	jobStart       = `{"format":"lockledger/2/job",`
	proofField     = `"proof":"`
	// No line is longer: a job has a few thousand writes at most, each with two values.
	longestLine = 1 << 30
)

var errNotItsProof = errors.New("it does not say what its proof does")

// endLine follows a comma.
func endLine(b []byte, proof codec.Format) []byte {
	return append(base64.StdEncoding.AppendEncode(append(b, proofField...), codec.Append(nil, proof)), "\"}\n"...)
}

// decodeLine reads a line's proof, and checks that the line is what write makes of that.
func decodeLine(line []byte, proof codec.Format, write func() []byte) error {
	at := bytes.LastIndex(line, []byte(proofField))
	encoded, whole := bytes.CutSuffix(line[max(at, 0):], []byte("\"}"))
	if at < 0 || !whole {
		return errors.New("it has no proof")
	}
	decoded, err := base64.StdEncoding.AppendDecode(nil, encoded[len(proofField):])
	if err = cmp.Or(err, codec.Decode(decoded, proof)); err != nil {
		return err
	} else if !bytes.Equal(bytes.TrimSuffix(write(), []byte("\n")), line) {
		return errNotItsProof
	}
	return nil
}

// statementHead is a statement's first line.
type statementHead struct {
	cluster sig.Hash
	name    []byte
	books.Period
	read []byte // the proof of the closing read, if there is one
}

func (h *statementHead) Code(c *codec.Coder) {
	c.Fixed(h.cluster[:])
	wire.CodeName(c, &h.name)
	h.Period.Code(c)
	c.Bytes(&h.read)
}

func (h *statementHead) line() []byte {
	b := appendField(appendField([]byte(statementStart), "cluster", []byte(h.cluster.String())), "name", h.name)
	for i, t := range []int64{h.From, h.To} {
		if t != 0 {
			b = appendField(b, [...]string{"from", "to"}[i], instantOf(t).AppendFormat(nil, time.RFC3339Nano))
		}
	}
	return endLine(b, h)
}

func statementLine(p books.Period, l *books.Line) []byte {
	b := append(appendValueFields(appendCommitFields([]byte{'{'}, l), &l.Write), ',')
	if !p.Has(l.When) {
		b = append(b, `"outside":true,`...)
	}
	return endLine(b, l)
}

// statementEnd shows that nothing was lost or changed by accident.
func statementEnd(lines int, sum hash.Hash) []byte {
	return fmt.Appendf(nil, "{\"lines\":%d,\"sha256\":\"%x\"}\n", lines, sum.Sum(nil))
}

// statementWriter checks what it writes, so that no file is made which would not verify.
type statementWriter struct {
	books.Statement
	read []byte
	out  *bufio.Writer
	sum  hash.Hash
}

func newStatementWriter(out io.Writer, file *cluster.File, q books.Question, read []byte) *statementWriter {
	w := &statementWriter{books.Statement{File: file, Name: []byte(q.Name), Period: q.Period}, read, bufio.NewWriter(out), sha256.New()}
	w.write((&statementHead{file.ID, w.Name, q.Period, read}).line())
	return w
}

func (w *statementWriter) write(line []byte) {
	w.sum.Write(line)
	_, _ = w.out.Write(line) // Flush gives its error
}

func (w *statementWriter) add(l *books.Line) error {
	w.write(statementLine(w.Period, l))
	return w.Add(l)
}

func (w *statementWriter) end() error {
	w.write(statementEnd(w.Lines, w.sum))
	return cmp.Or(addRead(&w.Statement, w.read), w.out.Flush())
}

func addRead(s *books.Statement, read []byte) error {
	if len(read) == 0 {
		return nil
	}
	return s.AddRead(read)
}

// linesOf also takes the line ends that a mail program or an editor may have given the file.
func linesOf(in io.Reader) *bufio.Scanner {
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, longestLine)
	return lines
}

func checkStatement(file *cluster.File, in io.Reader) (*books.Statement, error) {
	lines, sum, head := linesOf(in), sha256.New(), new(statementHead)
	s := &books.Statement{File: file}
	for n := 1; lines.Scan(); n++ {
		var err error
		switch line := lines.Bytes(); {
		case n == 1:
			if err = decodeLine(line, head, head.line); err == nil && head.cluster != file.ID {
				return nil, verify.ErrCluster
			}
			s.Name, s.Period = head.name, head.Period
		case bytes.HasPrefix(line, []byte(`{"lines":`)):
			if !bytes.Equal(append(line, '\n'), statementEnd(s.Lines, sum)) || lines.Scan() {
				return nil, errors.New("a line has been added, removed or changed since it was made")
			}
			return s, addRead(s, head.read)
		default:
			l := new(books.Line)
			if err = decodeLine(line, l, func() []byte { return statementLine(s.Period, l) }); err == nil {
				err = s.Add(l)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", n, err)
		}
		sum.Write(lines.Bytes())
		sum.Write([]byte{'\n'})
	}
	return nil, cmp.Or(lines.Err(), errors.New("it is cut short"))
}

// jobFile is one line.
type jobFile struct {
	cluster sig.Hash
	jobs    []books.Job
}

func (f *jobFile) Code(c *codec.Coder) {
	c.Fixed(f.cluster[:])
	codec.List(c, &f.jobs, (*books.Job).Code)
	c.Require(len(f.jobs) > 0, "no job")
}

func (f *jobFile) line() []byte {
	b := appendJobs(append(appendField([]byte(jobStart), "cluster", []byte(f.cluster.String())), `"job":`...), f.jobs)
	b = fmt.Appendf(b, `,"sha256":"%x",`, sha256.Sum256(codec.Append(nil, f)))
	return endLine(b, f)
}

func encodeJobs(file *cluster.File, jobs []books.Job) []byte { return (&jobFile{file.ID, jobs}).line() }

func checkJobFile(file *cluster.File, in io.Reader) ([]books.Job, books.Unproved, error) {
	lines, f := linesOf(in), new(jobFile)
	lines.Scan()
	switch err := cmp.Or(lines.Err(), decodeLine(lines.Bytes(), f, f.line)); {
	case err != nil:
		return nil, books.Unproved{}, err
	case f.cluster != file.ID:
		return nil, books.Unproved{}, verify.ErrCluster
	case lines.Scan():
		return nil, books.Unproved{}, errors.New("a line has been added since it was made")
	}
	unproved, err := checkJobs(file, f.jobs)
	return f.jobs, unproved, err
}

func checkJobs(file *cluster.File, jobs []books.Job) (all books.Unproved, _ error) {
	for i := range jobs {
		u, err := jobs[i].Check(file)
		if err == nil && i > 0 && (jobs[i].ID() != jobs[0].ID() || jobs[i].Spent.Seal.Batch().Index <= jobs[i-1].Spent.Seal.Batch().Index) {
			err = errors.New("its jobs have other ids, or are repeated")
		}
		if err != nil {
			return all, err
		}
		all.Elsewhere, all.Old = append(all.Elsewhere, u.Elsewhere...), append(all.Old, u.Old...)
	}
	return all, nil
}
