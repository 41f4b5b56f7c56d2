package cli

import (
	"context"
	"errors"
	"os/signal"
	"syscall"

	"github.com/lockledger/lockledger"
)

// This file keeps a write that is or may be saved from looking like one that has failed.

// exitMaybeSaved is EX_IOERR. It is not 1 or guard.Lost, after which a job should be run again.
const exitMaybeSaved = 74

// written is what a command returns once its write is saved, with any failure since.
type written struct{ since error }

func (written) Error() string { return "the write is saved" }

// reportWrite runs the rest of a command whose write is saved.
func reportWrite(rest func() error) error {
	signal.Ignore(syscall.SIGPIPE) // which would end the command without a word
	return written{rest()}
}

// commit saves a grant's writes and its proof, and then reports them.
func (p ProofFlag) commit(ctx context.Context, g *lockledger.Grant, report func() error) error {
	switch err := g.Commit(ctx); {
	case errors.Is(err, lockledger.ErrUnknownOutcome):
		return exitWith(exitMaybeSaved, err)
	case err != nil:
		return err
	}
	return reportWrite(func() error { return errors.Join(p.save(g), report()) })
}
