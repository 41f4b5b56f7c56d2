package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/inspect"
)

// This file holds what get, put and run share.

// exitBusy is EX_TEMPFAIL: the lock was not granted in time, and nothing was done.
const exitBusy = 75

// verbatim is an argument whose bytes are kept. Kong passes a plain string
// through JSON, which replaces those that are not UTF-8.
type verbatim string

func (v *verbatim) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("value")
	*v = verbatim(fmt.Sprint(token.Value))
	return err
}

// WaitFlags is embedded by the commands that take one lock.
type WaitFlags struct {
	ProfileFlag
	Timeout time.Duration `xor:"wait" placeholder:"DURATION" help:"Exit with 75 if the lock is not granted in this time. The default is to wait."`
	NoWait  bool          `xor:"wait" help:"Exit with 75 if the lock cannot be granted at once."`
}

var errTimeout = errors.New("timed out")

// acquire returns a grant, and the client to close afterwards.
func (f WaitFlags) acquire(ctx context.Context, name string, lock lockledger.Lock, options ...lockledger.Option) (*lockledger.Client, *lockledger.Grant, error) {
	member, err := f.member()
	if err != nil {
		return nil, nil, err
	}
	if f.Timeout < 0 {
		return nil, nil, errors.New("--timeout cannot be negative")
	}
	ctx, stop := inspect.WhileServing(ctx, member, int(member.File.ShardOf([]byte(name))))
	defer stop()
	if f.Timeout > 0 {
		ctx, stop = context.WithTimeoutCause(ctx, f.Timeout, errTimeout)
		defer stop()
	}
	client, err := f.open(ctx, options...)
	if err != nil {
		return nil, nil, explain(ctx, name, err)
	}
	take := client.Acquire
	if f.NoWait {
		take = client.TryAcquire
	}
	grant, err := take(ctx, lock)
	if err != nil {
		client.Close()
		return nil, nil, explain(ctx, name, err)
	}
	return client, grant, nil
}

func explain(ctx context.Context, name string, err error) error {
	switch {
	case errors.Is(err, lockledger.ErrBusy), errors.Is(err, errTimeout) && !errors.Is(err, lockledger.ErrUnavailable):
		fmt.Fprintf(os.Stderr, "lockledger: %q was not granted in time; `lockledger locks` shows who holds it\n", name)
		return exitStatus(exitBusy)
	case ctx.Err() != nil && !errors.Is(err, errTimeout):
		return context.Cause(ctx)
	}
	return err
}

// ProofFlag is embedded by the commands that can save a proof.
type ProofFlag struct {
	Proof string `placeholder:"FILE" help:"Save the proof here, for lockledger verify."`
}

func (p ProofFlag) save(g *lockledger.Grant) error {
	if p.Proof == "" {
		return nil
	}
	return os.WriteFile(p.Proof, g.Proof(), 0o600)
}
