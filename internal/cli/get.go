package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/lockledger/lockledger"
	versions "github.com/lockledger/lockledger/internal/protocol/job"
)

func init() {
	register(command{
		name: "get", group: groupLocks, order: 10, flags: &getCommand{},
		summary: "Print a record's value, read under a shared lock.",
		detail:  "The value is written byte for byte, with a newline added only on a terminal. A record without a value is an error.",
		example: "lockledger get --profile cluster/worker acct/1",
	})
}

type getCommand struct {
	Name verbatim `arg:"" help:"The record."`
	Peek bool     `help:"Take no lock, and wait for no holder: print the last committed value."`
	WaitFlags
	JSONFlag
	ProofFlag
}

type shownRecord struct {
	Name    string  `json:"name"`
	Value   *string `json:"value,omitempty"`
	Version uint64  `json:"version"`
	Token   uint64  `json:"token,string"`
}

// readRecord is a grant, or the result of a peek.
type readRecord interface {
	Value(name string) []byte
	Version(name string) uint64
	Token(name string) uint64
}

// read closes its client before anything is printed, which a slow reader can block.
func (c *getCommand) read(ctx context.Context, name string) (readRecord, error) {
	if !c.Peek {
		client, g, err := c.acquire(ctx, name, []lockledger.Lock{lockledger.Shared(name)})
		if err != nil {
			return nil, err
		}
		client.Close()
		return g, c.save(g)
	}
	w, err := c.connect(ctx, []string{name})
	if err != nil {
		return nil, err
	}
	defer w.stop()
	defer w.close()
	var found *lockledger.Result
	if err := w.insist(func(ctx context.Context) (err error) {
		found, err = w.client.Peek(ctx, name)
		return err
	}); err != nil {
		return nil, explain(w.ctx, name, err)
	}
	return found, c.save(found)
}

func (c *getCommand) Run(ctx context.Context) error {
	if c.Peek && c.NoWait {
		return errors.New("--peek takes no lock, so it does not go with --no-wait")
	} else if err := c.check(); err != nil {
		return err
	}
	name := string(c.Name)
	g, err := c.read(ctx, name)
	if err != nil {
		return err
	}
	value := g.Value(name)
	if value == nil && versions.Written(g.Version(name)) > 0 {
		return fmt.Errorf("%q has been deleted", name)
	} else if value == nil {
		return fmt.Errorf("%q has never been written, or was deleted more than the retention ago", name)
	}
	if c.JSON {
		return c.report(shownRecord{name, new(string(value)), g.Version(name), g.Token(name)}, nil)
	}
	if isTerminal(os.Stdout) && !bytes.HasSuffix(value, []byte("\n")) {
		value = append(value, '\n')
	}
	_, err = stdout.Write(value)
	return err
}
