package cli

import (
	"bufio"
	"context"
	"fmt"
	"strings"

	"github.com/lockledger/lockledger/internal/tools/inspect"
)

func init() {
	register(command{
		name: "list", group: groupLocks, order: 25, flags: &listCommand{},
		summary: "Print the names that start with a prefix and have a value, in order.",
		detail: "One name a line. A name that has a line break, a quotation mark, a backslash or anything else that could mislead " +
			"is quoted as in Go. An empty prefix gives all names.",
		example: "lockledger list --profile cluster/reader acct/\nlockledger list --null acct/ | xargs -0 -n1 lockledger get --json",
	})
}

type listCommand struct {
	Prefix verbatim `arg:"" help:"What the names start with."`
	ProfileFlag
	Null bool `help:"Print each name byte for byte, and end it with a zero byte. A name that has one is left out, and the status is then 1."`
}

func (c *listCommand) Run(ctx context.Context) error {
	client, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	out := bufio.NewWriter(stdout)
	defer out.Flush()
	var split error
	for name, err := range client.List(ctx, string(c.Prefix)) {
		switch {
		case err != nil:
		case c.Null && strings.Contains(name, "\x00"):
			split = exitWith(exitFailure, fmt.Errorf("%q is left out, since its zero byte would make two names of it", name))
		case c.Null:
			_, err = fmt.Fprint(out, name, "\x00")
		default:
			_, err = fmt.Fprintln(out, inspect.Printable(name))
		}
		if err != nil {
			return err
		}
	}
	return split
}
