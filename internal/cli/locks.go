package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/core/listing"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/inspect"
)

func init() {
	register(command{
		name: "locks", group: groupOperate, order: 20, flags: &locksCommand{},
		summary: "Show who holds and who waits, on the longest waits or on one record.",
		detail: "Lists 100 records, or 100 tickets of one, at a time. NAME is the one that the owner has enrolled, and LABEL is the client's own word. " +
			"FOR is how long it has held or waited, without outages.\n\nIt takes no lock: this is the view of the foremost witness of a majority, not a proof. " +
			"STALLED is how long the queue has stood still, whether or not waiters gave up meanwhile, and may be 5 s short, or more after a restart. A queue is counted up to 10,000 tickets.",
		example: "lockledger locks --profile cluster/reader\nlockledger locks acct/1\nlockledger locks --find settle-3\nlockledger locks --hottest",
	})
}

type locksCommand struct {
	Name *verbatim `arg:"" optional:"" help:"The record whose queue to show."`
	ProfileFlag
	JSONFlag
	Hottest bool     `help:"List the records that were asked for most in the last second instead."`
	Find    verbatim `placeholder:"TEXT" help:"List the locks on records that start with this, and those of clients whose name or label has it, or whose key or session starts with it."`
	All     bool     `help:"List every locked record's holders and waiters, in the order of the names."`
	After   verbatim `placeholder:"RECORD|TICKET" help:"List the next page: after this record with --find or --all, or after this ticket with a name."`

	ticket uint64 // After, if that is one
}

// Validate is called by the parser.
func (c *locksCommand) Validate() (err error) {
	switch {
	case c.searches() && (c.Name != nil || c.Hottest) || c.All && c.Find != "":
		return errors.New("give only one of a name, --find, --all and --hottest")
	case max(len(c.Find), len(c.After)) > lockledger.MaxName:
		return fmt.Errorf("--find and --after take at most %d bytes", lockledger.MaxName)
	case c.searches() || c.After == "":
		return nil
	}
	if c.ticket, err = strconv.ParseUint(string(c.After), 10, 64); err != nil || c.Name == nil {
		return errors.New("--after takes a record with --find or --all, or a ticket's number with a record's name")
	}
	return nil
}

func (c *locksCommand) searches() bool { return c.All || c.Find != "" }

// shownLock gives a name as text, where the witness gives bytes.
type shownLock struct {
	Name string `json:"name"`
	listing.Lock
}

func (c *locksCommand) Run(ctx context.Context) error {
	member, err := c.current(ctx)
	if err != nil {
		return err
	}
	var locks *listing.Locks
	show := printLocks
	switch {
	case c.Hottest && c.Name == nil:
		return c.hottest(ctx, member)
	case c.Hottest:
		return fmt.Errorf("--hottest takes no name")
	case c.searches():
		locks, err = inspect.Find(ctx, member, listing.Search{Text: string(c.Find), After: string(c.After)})
		show = printFound
	case c.Name == nil:
		locks, err = inspect.Locks(ctx, member)
	case len(*c.Name) == 0 || len(*c.Name) > lockledger.MaxName:
		return fmt.Errorf("a name is 1 to %d bytes", lockledger.MaxName)
	default:
		locks, err = inspect.Queue(ctx, member, listing.QueuePage{Name: string(*c.Name), After: c.ticket})
		if err != nil {
			return err
		}
		show = printQueue
	}
	if locks == nil {
		return err
	}
	records := []shownLock{}
	for _, l := range locks.Records {
		records = append(records, shownLock{string(l.Name), l})
	}
	return errors.Join(leftOut(err), c.report(map[string]any{"locked": locks.Locked, "records": records}, func() {
		if locks.Locked > 0 {
			show(locks)
		} else if err == nil {
			fmt.Fprintln(stdout, "Nobody holds or waits.")
		}
	}))
}

// leftOut explains the error that comes with the answers of some shards.
func leftOut(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the list has only the shards that answer: %w", err)
}

func printLocks(locks *listing.Locks) {
	columns("RECORD\tMODE\tHOLDERS\tWAITERS\tOLDEST HOLDER'S SESSION\tSTALLED\t"+whoHeading, func(out io.Writer) {
		for _, l := range locks.Records {
			first := l.Tickets[0]
			fmt.Fprintf(out, "%s\t%s\t%d\t%s\t%s\t%v\t%s\n", oneWord(string(l.Name)), first.Mode, l.Holders, waiters(&l), sessionOf(first), l.Stalled, who(first))
		}
	})
	if more := locks.Locked - len(locks.Records); more > 0 {
		fmt.Fprintf(stdout, "and %d more, with shorter waits and queues; --all lists them\n", more)
	}
}

func printQueue(locks *listing.Locks) {
	l := &locks.Records[0]
	fmt.Fprintf(stdout, "%s: version %d, holders %d, waiters %s, stalled %v\n", oneWord(string(l.Name)), l.Version, l.Holders, waiters(l), l.Stalled)
	columns("TICKET\tSTATE\tMODE\tSESSION\tLEASE\tKEY\t"+whoHeading, func(out io.Writer) {
		for _, t := range l.Tickets {
			fmt.Fprintf(out, "%d\t%s\t%s\t%s\t%v\t%s\t%s\n", t.Number, stateOf(t), t.Mode, sessionOf(t), t.Lease, t.Key, who(t))
		}
	})
	if l.More {
		fmt.Fprintf(stdout, "and more, which --after %d lists\n", l.Tickets[len(l.Tickets)-1].Number)
	}
}

func printFound(locks *listing.Locks) {
	columns("RECORD\tSTATE\tMODE\tSESSION\tKEY\t"+whoHeading, func(out io.Writer) {
		for _, l := range locks.Records {
			for _, t := range l.Tickets {
				fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%.8s\t%s\n", oneWord(string(l.Name)), stateOf(t), t.Mode, sessionOf(t), t.Key, who(t))
			}
		}
	})
	if slices.ContainsFunc(locks.Records, func(l listing.Lock) bool { return l.More }) {
		fmt.Fprintf(stdout, "Only %d tickets of each record are shown. Give its name to see all.\n", listing.MaxFound)
	}
	if more := locks.Locked - len(locks.Records); more > 0 {
		fmt.Fprintf(stdout, "and %d more records; give the last one here as --after to list them\n", more)
	}
}

const whoHeading = "FOR\tNAME\tLABEL"

func who(t listing.Ticket) string {
	return fmt.Sprintf("%v\t%s\t%s", t.Elapsed, cmp.Or(oneWord(t.Client), "-"), cmp.Or(oneWord(t.Label), "-"))
}

func stateOf(t listing.Ticket) string {
	if t.Held {
		return "holds"
	}
	return "waits"
}

func waiters(l *listing.Lock) string {
	if l.Length() == listing.MaxCounted {
		return fmt.Sprintf("%d or more", l.Waiters)
	}
	return strconv.Itoa(l.Waiters)
}

func sessionOf(t listing.Ticket) string {
	if t.Evicted {
		return t.Session + " (evicted)"
	}
	return t.Session
}

func (c *locksCommand) hottest(ctx context.Context, member *cluster.Member) error {
	hot, err := inspect.Hottest(ctx, member, 20)
	if hot == nil {
		return err
	}
	return errors.Join(leftOut(err), c.report(hot, func() {
		columns("RECORD\tSHARED/S\tEXCLUSIVE/S", func(out io.Writer) {
			for _, h := range hot {
				fmt.Fprintf(out, "%s\t%.0f\t%.0f\n", oneWord(h.Name), h.Shared, h.Exclusive)
			}
		})
	}))
}
