package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/wire"
	"github.com/lockledger/lockledger/internal/tools/order"
)

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// refuseExisting checks the name of a file that is to be made.
func refuseExisting(path string) error {
	if path == "-" {
		return errors.New("this file cannot go to standard output; give it a name, or ./- for one called -")
	}
	if exists(path) {
		return fmt.Errorf("%s exists; choose another name", path)
	}
	return nil
}

// readInput gives read the file, or standard input for a dash. A terminal or a
// pipe can block for ever, so it does not wait for read once ctx has ended.
func readInput[T any](ctx context.Context, path string, read func(io.Reader) (T, error)) (none T, err error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		in := os.Stdin
		if path != "-" {
			if in, err = os.Open(path); err != nil {
				done <- err
				return
			}
			defer in.Close()
		}
		value, err = read(in)
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// readAtMost reads one byte beyond the limit, to show that there is more.
func readAtMost(ctx context.Context, path string, limit int64) ([]byte, error) {
	return readInput(ctx, path, func(in io.Reader) ([]byte, error) { return io.ReadAll(io.LimitReader(in, limit+1)) })
}

// readEvidence also reads a grant's proof, which may be larger.
func readEvidence(ctx context.Context, path string) ([]byte, error) {
	return readInput(ctx, path, func(in io.Reader) ([]byte, error) { return evidenceIn(bufio.NewReader(in), path) })
}

func evidenceIn(in *bufio.Reader, path string) ([]byte, error) {
	what, limit := "evidence", evidence.MaxSize
	magic, err := in.Peek(len(wire.ProofMagic))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if string(magic) == wire.ProofMagic {
		what, limit = "proof", wire.MaxProof
	}
	content, err := io.ReadAll(io.LimitReader(in, int64(limit)+1))
	if len(content) > limit {
		return nil, fmt.Errorf("%s is larger than any %s, %d MiB", path, what, limit>>20)
	}
	return content, err
}

// readOrder gives read the file of an owner's order, and names the file if the order is refused.
func readOrder[T any](path string, member *cluster.Member, read func(io.Reader, *cluster.File) (T, error)) (none T, err error) {
	in, err := os.Open(path)
	if err != nil {
		return none, err
	}
	defer in.Close()
	signed, err := order.ReadForAnyShard(in, member, read)
	if err != nil {
		return none, fmt.Errorf("%s: %w", path, err)
	}
	return signed, nil
}
