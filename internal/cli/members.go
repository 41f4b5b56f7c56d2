package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/change"
)

func init() {
	register(command{
		name: "members", group: groupDeploy, order: 33, flags: &membersCommand{},
		summary: "Show or change the witnesses, coordinators, settings and owner's key, while the cluster runs.",
		detail: "The owner signs a change, offline, and an operator submits it. New nodes first copy the records, and the witnesses then hand over. " +
			"No lock is lost, and every node and client learns the new cluster file by itself.",
		example: `lockledger members --profile operator
lockledger members change --owner owner --out change --replace oslo=riga,10.0.4.5:7400,$RIGA_KEY   # offline
lockledger members submit --profile operator change/order.json
lockledger members record --owner owner operator/cluster.json   # offline`,
	})
}

type membersCommand struct {
	Show     membersShowCommand     `cmd:"" default:"withargs" help:"Show the nodes, any change under way, and who has an old cluster file. This is the default."`
	Change   membersChangeCommand   `cmd:"" help:"Sign a change. The owner runs it, offline."`
	Submit   membersSubmitCommand   `cmd:"" help:"Hand in a signed change, and wait until it has taken effect."`
	Withdraw membersWithdrawCommand `cmd:"" help:"Sign an order that cancels a change which has not taken effect. The owner runs it, offline."`
	Record   membersRecordCommand   `cmd:"" help:"Tell the owner's directory which cluster file is in force."`
}

type membersShowCommand struct {
	ProfileFlag
	JSONFlag
}

func (c *membersShowCommand) Run(ctx context.Context) error {
	member, err := c.client(ctx)
	if err != nil {
		return err
	}
	m, silent := change.Survey(ctx, member)
	return cmp.Or(c.report(m, func() { printMembers(m) }), silent)
}

func printMembers(m *change.Members) {
	fmt.Fprintf(stdout, "Version %d of the cluster file, with a tolerance of %s and a retention of %s.\nThe owner is %v.\n", m.Version, m.Tolerance, m.Retention, m.Owner)
	for _, key := range m.Issuers {
		fmt.Fprintf(stdout, "Clients' certificates from the former owner %v still count.\n", key)
	}
	fmt.Fprintln(stdout)
	columns("NAME\tROLE\tADDRESS\tKEY\tFILE", func(out io.Writer) {
		for _, n := range m.Nodes {
			file := fmt.Sprint("version ", n.Version)
			if n.Version < m.Version {
				file += ", OLD"
			}
			fmt.Fprintf(out, "%s\t%s\t%s\t%.16s\t%s\n", n.Name, n.Role, n.Address, n.Key, cmp.Or(n.Error, file))
		}
	})
	fmt.Fprintln(stdout)
	switch {
	case m.Order != nil:
		fmt.Fprintf(stdout, "The change to version %d is under way: %s.\n", m.Order.Version, m.Progress())
	case len(m.Behind) > 0:
		fmt.Fprintf(stdout, "These shards are not known to serve under this version: %v.\n", m.Behind)
	default:
		fmt.Fprintln(stdout, "No change is under way.")
	}
	if m.ClientsBehind > 0 {
		fmt.Fprintf(stdout, "Connected clients that still have an old file: %d.\n", m.ClientsBehind)
	}
}

type membersSubmitCommand struct {
	ProfileFlag
	Order  string `arg:"" help:"The order.json that the owner has signed."`
	NoWait bool   `help:"Return once the witnesses have the order."`
}

func (c *membersSubmitCommand) Run(ctx context.Context) error {
	order, err := profiles.Load(c.Order)
	if err != nil {
		return err
	}
	operator, err := c.operator(ctx)
	if err != nil {
		return err
	}
	if err := change.HandIn(ctx, operator, order); err != nil {
		return fmt.Errorf("%s was not taken: %w", c.Order, err)
	}
	fmt.Fprintf(stdout, "The witnesses have version %d of the cluster file. The change goes on even if this command ends.\n", order.Version)
	if c.NoWait {
		return nil
	}
	said, saidAt := "", time.Now()
	if err := change.Await(ctx, operator, order, func(m *change.Members) {
		if now := m.Progress(); now != said && time.Since(saidAt) >= time.Second {
			said, saidAt = now, time.Now()
			fmt.Fprintf(os.Stderr, "Waiting: %s.\n", now)
		}
	}); err != nil {
		return fmt.Errorf("%s: %w", c.Order, err)
	}
	fmt.Fprintf(stdout, "Version %d has taken effect in every shard.\n", order.Version)
	if !slices.ContainsFunc(order.Nodes(), func(n cluster.Node) bool { return slices.Contains(order.Previous.Nodes(), n) }) {
		fmt.Fprintln(stdout, "No node has kept its address, so only the old ones can tell clients of the change. Leave one running until every client has connected once.")
	}
	for _, n := range change.Removed(order) {
		fmt.Fprintf(stdout, "Stop the old %s, and destroy its key, %.16s.\n", n.Name, n.Key)
	}
	fmt.Fprintf(stdout, "Take this profile's %s to the owner, for `lockledger members record`.\n", cluster.FileName)
	return nil
}
