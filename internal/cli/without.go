package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/tools/follow"
)

// WithoutFlag is embedded by the commands that count calls.
type WithoutFlag struct {
	WithoutKey keyStarts `placeholder:"KEY" help:"Leave out the calls of this client key. Its first 8 digits will do. It may be repeated."`
}

type keyStarts []string

// Validate is called by the parser.
func (k keyStarts) Validate() error {
	if slices.ContainsFunc(k, func(text string) bool { return !keyOrItsStart.MatchString(text) }) {
		return errors.New("it takes 8 to 64 hex digits")
	}
	return nil
}

// warnUnused names each key that may have been mistyped.
func (f WithoutFlag) warnUnused(left []sig.PublicKey) {
	for _, text := range f.WithoutKey {
		if !slices.ContainsFunc(left, func(key sig.PublicKey) bool { return follow.Author{Key: key}.Is(text) }) {
			fmt.Fprintf(os.Stderr, "lockledger: the key %s made no call in the period, so none is left out for it\n", text)
		}
	}
}
