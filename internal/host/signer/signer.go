// Package signer signs with a key that a hardware module or a key service holds, by running a command.
package signer

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
)

// Command is a sig.Signer. Use it only under Guard.
type Command struct {
	// Line is run by sh for each signature. It reads the message, and prints the 64 bytes of its Ed25519 signature.
	Line string        `json:"command"`
	Key  sig.PublicKey `json:"public"`
}

// failure takes a command's error past the code that signs, which has no other way to fail.
type failure struct{ error }

// Guard runs work, and ends it at the first signature that a Command fails to make on this goroutine.
// To the work that is like a crash, so no file ever gets a false signature.
func Guard(work func() error) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case failure:
			err = p.error
		default:
			panic(p)
		}
	}()
	return work()
}

// Public implements sig.Signer.
func (c *Command) Public() sig.PublicKey { return c.Key }

// Sign implements sig.Signer.
func (c *Command) Sign(digest sig.Hash) sig.Signature {
	signature, err := c.run(digest[:])
	if err != nil {
		panic(failure{err})
	}
	return sig.Signature(signature)
}

// Certifier implements sig.Signer.
func (c *Command) Certifier() crypto.Signer { return certifier{c} }

type certifier struct{ *Command }

func (c certifier) Public() crypto.PublicKey { return ed25519.PublicKey(c.Key[:]) }

func (c certifier) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return c.run(message)
}

// Try has the command sign a text that is neither a digest nor a certificate.
func (c *Command) Try() error {
	_, err := c.run([]byte("lockledger is trying its signing command. This signature means nothing.\n"))
	return err
}

// output keeps the start of what a command prints, and stops one that goes on.
type output []byte

var errLongOutput = errors.New("it prints far more than a signature")

func (o *output) Write(b []byte) (int, error) {
	if *o = append(*o, b...); len(*o) > 4<<10 {
		return 0, errLongOutput
	}
	return len(b), nil
}

// run has no time limit, since a person may have to give a PIN or an approval.
func (c *Command) run(message []byte) ([]byte, error) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	var signature output
	cmd := exec.CommandContext(ctx, "sh", "-c", c.Line) //nolint:gosec // the owner's own command
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = bytes.NewReader(message), &signature, os.Stderr, time.Second
	switch err := cmd.Run(); {
	case err != nil && !errors.Is(err, exec.ErrWaitDelay): // it may leave a helper running
		return nil, fmt.Errorf("the signing command has failed on a message of %d bytes: %w", len(message), err)
	case len(signature) != ed25519.SignatureSize:
		return nil, fmt.Errorf("the signing command has printed %d bytes; it must print just the %d of the signature, not as hex or base64", len(signature), ed25519.SignatureSize)
	case !ed25519.Verify(c.Key[:], message, signature):
		return nil, fmt.Errorf("the signing command's signature is not that of the key %v; it must sign its input as it is, by plain Ed25519", c.Key)
	}
	return signature, nil
}
