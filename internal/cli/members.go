package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/change"
)

func init() {
	register(command{
		name: "members", group: groupDeploy, order: 33, flags: &membersCommand{},
		summary: "Show or change the witnesses, coordinators, settings, rules and owner's key, while the cluster runs.",
		detail: "The owner signs a change, offline, and an operator submits it. New nodes first copy the records, and the witnesses then hand over. " +
			"No lock is lost, and every node and client learns the new cluster file by itself.",
		example: `lockledger members --profile operator
lockledger members change --owner owner --out change --replace oslo=riga,10.0.4.5:7400,$RIGA_KEY   # offline
lockledger members submit --profile operator change/order.json
lockledger members record --owner owner operator/cluster.json   # offline`,
	})
}

type membersCommand struct {
	Show     membersShowCommand     `cmd:"" default:"withargs" help:"Show the nodes, any change under way, and who has an old cluster file or release. This is the default."`
	Change   membersChangeCommand   `cmd:"" help:"Sign a change. The owner runs it, offline."`
	Submit   membersSubmitCommand   `cmd:"" help:"Hand in a signed change, and wait until it has taken effect."`
	Withdraw membersWithdrawCommand `cmd:"" help:"Sign an order that cancels a change which has not taken effect. The owner runs it, offline."`
	Record   membersRecordCommand   `cmd:"" help:"Tell the owner's directory which cluster file is in force."`
}

type membersShowCommand struct {
	ProfileFlag
	JSONFlag
	Clients string `placeholder:"FILE" help:"The clients.txt beside an order that raises the rules. Its keys that have not been seen on the new release are listed too."`
}

func (c *membersShowCommand) Run(ctx context.Context) error {
	member, err := c.client(ctx)
	if err != nil {
		return err
	}
	m, silent := change.Poll(ctx, member)
	if c.Clients != "" {
		roll, err := change.LoadRoll(c.Clients)
		if err != nil {
			return err
		}
		m.FindUnseen(ctx, member, m.LatestRules(), roll)
	}
	return cmp.Or(c.report(m, func() { c.print(m) }), silent)
}

func (c *membersShowCommand) print(m *change.Members) {
	fmt.Fprintf(stdout, "Version %d of the cluster file, with a tolerance of %s and a retention of %s.\nThe owner is %v.\nThe cluster runs rules %d.\n",
		m.Version, m.Tolerance, m.Retention, m.Owner, m.Rules)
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
	rules := m.LatestRules()
	switch unready := m.NotReady(rules, nil); {
	case rules == m.Rules:
		return
	case len(unready) > 0:
		fmt.Fprintf(stdout, "Not ready for rules %d:\n  %s\n", rules, strings.Join(unready, "\n  "))
	case c.Clients != "":
		fmt.Fprintf(stdout, "Every node, every connected client and every key in %s knows rules %d.\n", c.Clients, rules)
	default:
		fmt.Fprintf(stdout, "Every node, and every client that is connected, knows rules %d. The owner raises them with `lockledger members change --rules %[1]d`.\n", rules)
	}
	if c.Clients == "" {
		fmt.Fprintf(stdout, "An idle client may not be connected. To list those too, give --clients the %s that `members change --rules` writes.\n", change.RollName)
	}
}

type membersSubmitCommand struct {
	ProfileFlag
	Order  string `arg:"" help:"The order.json that the owner has signed."`
	NoWait bool   `help:"Return once the witnesses have the order."`
	Anyway bool   `help:"Raise the rules even if some node or client is not ready for them. It is then refused until it is upgraded."`
}

// checkReady refuses an order whose rules would shut anybody out. One that the witnesses already have is past refusing.
func (c *membersSubmitCommand) checkReady(ctx context.Context, operator *cluster.Member, order *cluster.File) error {
	m, err := change.Poll(ctx, operator)
	if err != nil || order.MaxRules() <= m.Rules || m.Order != nil && m.Order.Version == order.Version {
		return err
	}
	path, advice := filepath.Join(filepath.Dir(c.Order), change.RollName), ""
	roll, err := change.LoadRoll(path)
	if err != nil {
		return fmt.Errorf("it needs the list of clients that `members change` has written beside it: %w", err)
	}
	if m.FindUnseen(ctx, operator, order.MaxRules(), roll); len(m.Unseen) > 0 {
		advice = fmt.Sprintf("A key is seen at its next call. If no program of an earlier release uses it, you can also delete its line from %s.\n", path)
	}
	if unready := m.NotReady(order.MaxRules(), order); len(unready) > 0 {
		return fmt.Errorf("these are not ready for rules %d:\n  %s\n%sUpgrade them first, or add --anyway to shut them out", order.MaxRules(), strings.Join(unready, "\n  "), advice)
	}
	return nil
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
	if err = order.CheckRules(); err == nil && !c.Anyway && order.Previous != nil && order.MaxRules() > order.Previous.MaxRules() {
		err = c.checkReady(ctx, operator, order)
	}
	if err == nil {
		err = change.HandIn(ctx, operator, order)
	}
	if err != nil {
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
