package cli

import (
	"bytes"
	"context"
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

func (c *getCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	name := string(c.Name)
	client, g, err := c.acquire(ctx, name, []lockledger.Lock{lockledger.Shared(name)})
	if err != nil {
		return err
	}
	client.Close() // before printing, which a slow reader can block
	if err := c.save(g); err != nil {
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
