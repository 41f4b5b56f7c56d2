package cluster

import (
	"cmp"
	"errors"
	"fmt"
)

// This file says which rules a cluster file allows. Checks go by that, since a header's own number is the choice of whoever signs it.

const (
	// KnownRules are the latest that this release can run and judge. Package wire says what each number means.
	KnownRules = 5
	// unnamedRules are the latest that a file allows if it names none. No file names earlier ones.
	unnamedRules = 5
)

// ErrLaterRelease means that only a later release can read or judge something. It says nothing for or against whoever signed.
var ErrLaterRelease = errors.New("use a later release of lockledger")

// MaxRules are the latest rules that batches may have in f's set.
func (f *File) MaxRules() uint16 { return cmp.Or(f.Rules, unnamedRules) }

// CheckRules returns an ErrLaterRelease if f allows rules that this release does not know.
func (f *File) CheckRules() error {
	if f.MaxRules() <= KnownRules {
		return nil
	}
	return fmt.Errorf("version %d of the cluster file has rules %d, and this program knows only those up to %d; %w", f.Version, f.Rules, KnownRules, ErrLaterRelease)
}

func (f *File) validateRules() error {
	switch {
	case f.MaxRules() < unnamedRules:
		return fmt.Errorf("a cluster file names rules %d or later, not %d", unnamedRules, f.Rules)
	case f.Previous != nil && f.Rules < f.Previous.Rules:
		return fmt.Errorf("a change keeps the rules %d, or names later ones", f.Previous.Rules)
	}
	return nil
}
