package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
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
		detail: "Lists 100 records, or the first 100 tickets of one. It takes no lock: this is the view of the foremost witness of a majority, not a proof. " +
			"STALLED is how long the queue has stood still, whether or not waiters gave up meanwhile, and may be 5 s short, or more after a restart. A queue is counted up to 10,000 tickets.",
		example: "lockledger locks --profile cluster/reader\nlockledger locks acct/1\nlockledger locks --hottest",
	})
}

type locksCommand struct {
	Name *verbatim `arg:"" optional:"" help:"The record whose queue to show."`
	ProfileFlag
	JSONFlag
	Hottest bool `help:"List the records that were asked for most in the last second instead."`
}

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
	case c.Name == nil:
		locks, err = inspect.Locks(ctx, member)
	case len(*c.Name) == 0 || len(*c.Name) > lockledger.MaxName:
		return fmt.Errorf("a name is 1 to %d bytes", lockledger.MaxName)
	default:
		locks, err = inspect.Lock(ctx, member, string(*c.Name))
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
	columns("RECORD\tMODE\tHOLDERS\tWAITERS\tOLDEST HOLDER'S SESSION\tSTALLED", func(out io.Writer) {
		for _, l := range locks.Records {
			first := l.Tickets[0]
			fmt.Fprintf(out, "%s\t%s\t%d\t%s\t%s\t%v\n", oneWord(string(l.Name)), first.Mode, l.Holders, waiters(&l), sessionOf(first), l.Stalled)
		}
	})
	if more := locks.Locked - len(locks.Records); more > 0 {
		fmt.Fprintf(stdout, "and %d more, with shorter waits and queues\n", more)
	}
}

func printQueue(locks *listing.Locks) {
	l := &locks.Records[0]
	fmt.Fprintf(stdout, "%s: version %d, holders %d, waiters %s, stalled %v\n", oneWord(string(l.Name)), l.Version, l.Holders, waiters(l), l.Stalled)
	columns("TICKET\tSTATE\tMODE\tSESSION\tLEASE\tKEY", func(out io.Writer) {
		for _, t := range l.Tickets {
			state := "waits"
			if t.Held {
				state = "holds"
			}
			fmt.Fprintf(out, "%d\t%s\t%s\t%s\t%v\t%s\n", t.Number, state, t.Mode, sessionOf(t), t.Lease, t.Key)
		}
	})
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
