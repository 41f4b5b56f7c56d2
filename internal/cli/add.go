package cli

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lockledger/lockledger"
)

func init() {
	register(command{
		name: "add", group: groupLocks, order: 22, flags: &addCommand{},
		summary: "Add amounts to records that hold integers, all or nothing.",
		detail: "Within a shard it takes one round. Prints each record's new value, one a line. A record without a value counts as 0, and a number may have one final line end. " +
			"Exits with 65 if a condition refuses the amounts, and with 74 if they are or may be saved although something failed. " +
			"With --once, a repeat exits as the first call did, and a call that exits with 1 or 75 has not used the id.",
		example: "lockledger add --profile cluster/worker acct/1 100\nlockledger add acct/1 -25 acct/2 24 fees 1 --at-least 0 --once payment-7 --issued 2027-01-05T09:00:00Z",
	})
}

type addCommand struct {
	Amounts amounts `arg:"" name:"name amount" help:"Pairs of a record and a whole number, which may be negative."`
	ProfileFlag
	AtLeast  *int64 `placeholder:"N" help:"Write nothing if a record with a negative amount would end below this."`
	IfExists bool   `help:"Write nothing if a record has no value."`
	OnceFlags
	Timeout *time.Duration `placeholder:"DURATION" help:"Give up after this time. The default is to wait."`
	JSONFlag
	ProofFlag
}

type amount struct {
	name verbatim
	by   int64
}

type amounts struct{ pairs []amount }

func (all *amounts) Decode(ctx *kong.DecodeContext) error {
	for ctx.Scan.Peek().IsValue() {
		var a amount
		if err := a.name.Decode(ctx); err != nil {
			return err
		}
		if ctx.Scan.Peek().String() == "--" { // as put needs it
			ctx.Scan.Pop()
		}
		if err := decimal(ctx, reflect.ValueOf(&a.by).Elem()); err != nil {
			return fmt.Errorf("the amount for %q: %w", a.name, err)
		}
		all.pairs = append(all.pairs, a)
	}
	return nil
}

// Validate refuses a flag that a -- has turned into a record's name. The payment would lose its id or its condition.
func (c *addCommand) Validate(parsed *kong.Context) error {
	for _, a := range c.Amounts.pairs {
		if namesFlag(string(a.name), parsed.Selected().Flags) {
			return fmt.Errorf("%s comes after --, so it would be taken for a record; give the flags first", a.name)
		}
	}
	return nil
}

func (c *addCommand) changes() (changes []lockledger.Step) {
	for _, a := range c.Amounts.pairs {
		change := lockledger.Add(string(a.name), a.by)
		if c.AtLeast != nil && a.by < 0 {
			change = change.AtLeast(*c.AtLeast)
		}
		if c.IfExists {
			change = change.IfExists()
		}
		changes = append(changes, change)
	}
	for _, id := range c.locks() {
		changes = append(changes, id)
	}
	return changes
}

func (c *addCommand) Run(ctx context.Context) error {
	if c.AtLeast != nil && !slices.ContainsFunc(c.Amounts.pairs, func(a amount) bool { return a.by < 0 }) {
		return errors.New("--at-least is for records with a negative amount, and there is none")
	}
	if err := c.check(); err != nil {
		return err
	}
	var names []string
	for _, a := range c.Amounts.pairs {
		names = append(names, string(a.name))
	}
	var result *lockledger.Result
	if err := (WaitFlags{ProfileFlag: c.ProfileFlag, Timeout: c.Timeout, id: c.Once}).apply(ctx, names, func(ctx context.Context, client *lockledger.Client) (err error) {
		result, err = client.Apply(ctx, c.changes()...)
		return err
	}); err != nil {
		return c.unwritten(err, func() error { return c.report([]shownRecord{}, func() {}) })
	}
	return reportWrite(func() error { return errors.Join(c.save(result), c.print(result, names)) })
}

func (c *addCommand) print(result *lockledger.Result, names []string) error {
	var records []shownRecord
	for _, name := range names {
		records = append(records, shownRecord{name, new(string(result.Value(name))), result.Version(name), result.Token(name)})
	}
	return c.report(records, func() {
		for _, r := range records {
			fmt.Fprintln(stdout, *r.Value)
		}
	})
}
