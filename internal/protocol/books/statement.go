package books

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/verify"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Statement checks a run of one record's writes, one at a time. The run may begin before the period and end after it, which proves those ends.
type Statement struct {
	File *cluster.File
	Name []byte
	Period
	Shows

	last *Line
}

// Shows is what the writes so far prove.
type Shows struct {
	// Lines counts the writes of the period.
	Lines int
	// Opens is set if no write of the period can come before the first line, and the first old value is proved.
	Opens bool
	// Until is a time up to which no later write was certified, or zero.
	Until int64
	// Leaps has the version after each leap. Borderline counts the writes that only their maker's word puts outside the period.
	Leaps      []uint64
	Borderline int
	// Misdated counts the lines whose time is later than their certificate allows.
	Misdated int
}

// Closes reports whether no write of the period can come after the last line. An open period ends wherever that is proved.
func (s *Statement) Closes() bool { return s.Until != 0 && s.Until >= s.To }

// Add checks the next write.
func (s *Statement) Add(l *Line) error {
	if err := s.add(l); err != nil {
		return fmt.Errorf("the line with version %d: %w", l.Version(), err)
	}
	return nil
}

func (s *Statement) add(l *Line) error {
	if !bytes.Equal(l.Name, s.Name) {
		return errors.New("it is of another record")
	} else if err := l.Check(s.File); err != nil {
		return err
	}
	before, after := l.Seal.SentBy() < s.From, s.EndsBy(l.Seal.CertifiedFrom())
	if s.last == nil {
		s.Opens = l.IsFirst() || before && !s.Has(l.When)
	} else if leaps, err := l.Follows(s.last); err != nil {
		return err
	} else if leaps && !before {
		s.Leaps = append(s.Leaps, l.Version())
	}
	if s.last = l; after {
		s.Until = max(s.Until, l.Seal.CertifiedFrom())
	}
	if l.Earliest > l.Seal.SentBy()+int64(wire.ClocksAgree) {
		s.Misdated++
	}
	if s.Has(l.When) {
		s.Lines++
	} else if !before && !after {
		s.Borderline++
	}
	return nil
}

// AddRead checks the proof of a read, after the last write. It shows that none is missing up to then, unless it has a later version.
func (s *Statement) AddRead(proof []byte) error {
	p, err := verify.Proof(s.File, proof)
	if err != nil {
		return fmt.Errorf("its closing read: %w", err)
	}
	read := &p.Entries[0]
	if !bytes.Equal(read.Name, s.Name) {
		return errors.New("its closing read is of another record")
	}
	switch version := read.After.Version; {
	case len(read.Later) > 0 || read.Certificate.Epoch != read.Header.Epoch: // the certificate may be much later than the read
		return nil
	case s.last == nil && version == 0 && read.After.Floor == 0:
		s.Opens = true
	case s.last == nil || version == 0 || version > s.last.Version():
		return nil
	}
	s.Until = max(s.Until, read.Certificate.Time())
	return nil
}
