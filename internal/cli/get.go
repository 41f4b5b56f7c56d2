package cli

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"unicode/utf8"

	"github.com/lockledger/lockledger"
)

func init() {
	register(command{
		name: "get", group: groupLocks, order: 10, flags: &getCommand{},
		summary: "Print a record's value, read under a shared lock.",
		detail:  "The value is written byte for byte, with a newline added only on a terminal. A record that has never been written is an error.",
		example: "lockledger get --profile cluster/worker acct/1",
	})
}

type getCommand struct {
	Name verbatim `arg:"" help:"The record."`
	WaitFlags
	JSONFlag
	ProofFlag
}

// shownRecord is a record in JSON, which cannot hold a value that is not UTF-8 as text.
type shownRecord struct {
	Name    string  `json:"name"`
	Value   *string `json:"value,omitempty"`
	Base64  []byte  `json:"value_base64,omitempty"`
	Version uint64  `json:"version"`
	Token   uint64  `json:"token"`
}

func (c *getCommand) Run(ctx context.Context) error {
	if err := c.check(); err != nil {
		return err
	}
	name := string(c.Name)
	client, g, err := c.acquire(ctx, name, lockledger.Shared(name))
	if err != nil {
		return err
	}
	client.Close() // before printing, which a slow reader can block
	if err := c.save(g); err != nil {
		return err
	}
	value := g.Value(name)
	if value == nil {
		return fmt.Errorf("%q has never been written", name)
	}
	if c.JSON {
		shown := shownRecord{Name: name, Base64: value, Version: g.Version(name), Token: g.Token(name)}
		if utf8.Valid(value) {
			shown.Value, shown.Base64 = new(string(value)), nil
		}
		return c.report(shown, nil)
	}
	if isTerminal(os.Stdout) && !bytes.HasSuffix(value, []byte("\n")) {
		value = append(value, '\n')
	}
	_, err = os.Stdout.Write(value)
	return err
}
