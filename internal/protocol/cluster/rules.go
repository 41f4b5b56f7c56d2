package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"

	"github.com/lockledger/lockledger/internal/base/build"
)

// This file says which rules a cluster file allows. Checks go by that, since a header's own number is the choice of whoever signs it.

const (
	// KnownRules are the latest that this release can run and judge. Package wire says what each number means.
	KnownRules = 6 + build.Ahead
	// EarliestRules are those of a file that names none. No file names earlier ones.
	EarliestRules = 5
)

// ErrLaterRelease means that only a later release can read or judge something. It says nothing for or against whoever signed.
var ErrLaterRelease = errors.New("use a later release of lockledger")

// MaxRules are the latest rules that batches may have in f's set. Nodes sign only these, whatever later ones they know.
func (f *File) MaxRules() uint16 { return cmp.Or(f.Rules, EarliestRules) }

// CheckRules returns an ErrLaterRelease if f allows rules that this release does not know.
func (f *File) CheckRules() error {
	if f.MaxRules() <= KnownRules {
		return nil
	}
	return fmt.Errorf("version %d of the cluster file has rules %d, and this program knows only those up to %d, since it is lockledger %s; %w",
		f.Version, f.Rules, KnownRules, build.Version, ErrLaterRelease)
}

// Program is what a node or a client says that it runs.
type Program struct {
	Release string `json:"release"`
	Rules   uint16 `json:"rules"` // the latest that it knows
}

// ThisProgram is the one that is running.
var ThisProgram = Program{build.Version, KnownRules}

var plainRelease = regexp.MustCompile(`^[0-9A-Za-z.+-]{1,32}$`)

// ProgramOf returns one that is safe to print, whatever a peer has sent.
func ProgramOf(release string, rules uint16) Program {
	if !plainRelease.MatchString(release) {
		release = "of an unknown version"
	}
	return Program{release, rules}
}

// TooOldFor returns the ErrLaterRelease of a program that does not know the rules which a cluster runs. The server that says so has this release.
func (p Program) TooOldFor(rules uint16, release string) error {
	return fmt.Errorf("the cluster runs rules %d on lockledger %s, and lockledger %s knows only those up to %d; %w", rules, release, p.Release, p.Rules, ErrLaterRelease)
}

func (f *File) validateRules() error {
	switch {
	case f.MaxRules() < EarliestRules:
		return fmt.Errorf("a cluster file names rules %d or later, not %d", EarliestRules, f.Rules)
	case f.Previous != nil && f.Rules < f.Previous.Rules:
		return fmt.Errorf("a change keeps the rules %d, or names later ones", f.Previous.Rules)
	}
	return nil
}
