package cli

import (
	"errors"
	"fmt"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
)

// This file is what verify says of something that only a later release can judge.

const exitCannotJudge exitStatus = 3

var errUnknownFormat = errors.New("it is neither evidence nor a grant's proof, in a format that this program knows")

// unjudged is the JSON for such a file. It has no "valid", since either value would be a verdict.
type unjudged struct {
	File        string `json:"file"`
	CannotJudge bool   `json:"cannot_judge"`
	Problem     string `json:"problem"`
}

// needsLaterRelease returns the reason if a failed check is no verdict, and otherwise nil.
func needsLaterRelease(f *cluster.File, failure error) error {
	switch {
	case errors.Is(failure, cluster.ErrLaterRelease):
		return failure
	case errors.Is(failure, codec.ErrMalformed), errors.Is(failure, errUnknownFormat):
		return f.CheckRules() // what does not decode names no epoch, and may be of the newest file's rules
	}
	return nil
}

func (c *verifyCommand) cannotJudge(path string, why error) error {
	err := c.report(unjudged{path, true, why.Error()}, func() {
		fmt.Fprintf(stdout, "Cannot judge: %v.\nThat neither convicts nor acquits.\n", why)
	})
	if err != nil {
		return err
	}
	return exitCannotJudge
}
