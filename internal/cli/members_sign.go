package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/change"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

// This file holds the subcommands of members that the owner runs, offline.

const orderName = "order.json"

// OrderFlags is embedded by the subcommands that sign an order.
type OrderFlags struct {
	OwnerFlag
	Out string `required:"" placeholder:"DIR" help:"Where to write order.json, and a directory for each new node. Nothing in it is secret."`
}

type membersChangeCommand struct {
	OrderFlags
	Replace        []replaceFlag  `sep:"none" placeholder:"OLD=NAME,HOST:PORT,KEY" help:"Put a new witness or coordinator in the place of the one named OLD."`
	AddWitness     []nodeFlag     `sep:"none" placeholder:"NAME,HOST:PORT,KEY[,SITE]" help:"Add a witness. Those with the same SITE split that new site's shards. The number of sites must stay odd."`
	AddCoordinator []nodeFlag     `sep:"none" placeholder:"NAME,HOST:PORT,KEY" help:"Add a coordinator."`
	Remove         []string       `placeholder:"NAME" help:"Remove a witness or a coordinator."`
	Move           []moveFlag     `sep:"none" placeholder:"NAME=HOST:PORT" help:"Give a node another address."`
	Tolerance      *time.Duration `placeholder:"3ms" help:"How long a coordinator can hold a write back."`
	Retention      *time.Duration `placeholder:"1h" help:"How long a dated Once id is remembered."`
	Rules          uint16         `placeholder:"N" help:"Raise the rules that the cluster runs, once every program has been upgraded."`
	NewOwner       string         `placeholder:"DIR" help:"Directory with the next owner's key, from keygen."`
	RetireOldKeys  bool           `help:"End the clients' certificates that former owners' keys have made."`
	Instead        bool           `help:"Take the place of an earlier change that has not taken effect."`
}

type replaceFlag struct {
	old  string
	node nodeFlag
}

func (r *replaceFlag) UnmarshalText(text []byte) error {
	old, node, ok := strings.Cut(string(text), "=")
	if r.old = old; !ok {
		return fmt.Errorf("%q is not OLD=NAME,HOST:PORT,KEY", text)
	}
	return r.node.UnmarshalText([]byte(node))
}

type moveFlag struct{ name, address string }

func (m *moveFlag) UnmarshalText(text []byte) error {
	if m.name, m.address, _ = strings.Cut(string(text), "="); m.address == "" {
		return fmt.Errorf("%q is not NAME=HOST:PORT", text)
	}
	return nil
}

// Validate is called by the parser.
func (c *membersChangeCommand) Validate() error {
	if c.Retention != nil && *c.Retention <= 0 {
		return errors.New("the retention must be above zero")
	}
	if c.Tolerance != nil {
		return checkTolerance(*c.Tolerance)
	}
	return nil
}

func (c *membersChangeCommand) plan() (*change.Plan, error) {
	p := &change.Plan{Replace: map[string]cluster.Node{}, Move: map[string]string{}, Remove: c.Remove, NewOwner: c.NewOwner, RetireOldKeys: c.RetireOldKeys, Rules: c.Rules}
	for _, r := range c.Replace {
		p.Replace[r.old] = r.node.Node
	}
	for _, m := range c.Move {
		p.Move[m.name] = m.address
	}
	if len(p.Replace) < len(c.Replace) || len(p.Move) < len(c.Move) {
		return nil, errors.New("a node is replaced or moved twice")
	}
	_, p.AddSites = bySite(c.AddWitness)
	for _, n := range c.AddCoordinator {
		p.AddCoordinators = append(p.AddCoordinators, n.Node)
	}
	if c.Tolerance != nil {
		p.Tolerance = *c.Tolerance
	}
	if c.Retention != nil {
		p.Retention = *c.Retention
	}
	return p, nil
}

func (c *membersChangeCommand) Run() error {
	plan, err := c.plan()
	if err != nil {
		return err
	}
	return c.sign(func(f *cluster.File, owner sig.Signer) error {
		if last, err := ownerdir.PendingChange(c.Owner, f); err != nil {
			return err
		} else if last != 0 && !c.Instead {
			return fmt.Errorf("%s has signed version %d, and does not know whether that has taken effect. "+
				"If it has, first run `lockledger members record`. If this change is to take its place, add --instead", c.Owner, last)
		}
		order, err := plan.Sign(c.Owner, f, owner)
		if err != nil {
			return err
		}
		if len(change.Describe(order.File)) == 0 {
			return errors.New("that would change nothing; see `lockledger members change --help`")
		}
		return c.publish(order)
	})
}

// publish writes an order, and the profiles of its newcomers.
func (o OrderFlags) publish(order *change.Draft) error {
	path, joining := filepath.Join(o.Out, orderName), change.Joining(order.File)
	if err := refuseExisting(path); err != nil {
		return err
	}
	raises := order.MaxRules() > order.Previous.MaxRules()
	write, err := new(NonceFlag).issue(order.File, joining, order.Signer, o.Out)
	if err != nil {
		return err
	}
	if err := durable.MakeDir(o.Out); err != nil {
		return err
	}
	if raises {
		if err := o.listClients(order.File); err != nil {
			return err
		}
	}
	if err := order.Keep(); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if err := profiles.Save(order.File, path); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Signed version %d of the cluster file, to replace version %d.\n", order.Version, order.Previous.Version)
	for _, line := range change.Describe(order.File) {
		fmt.Fprintln(stdout, " ", line)
	}
	for _, n := range joining {
		fmt.Fprintf(stdout, "Copy the files in %s beside the key of %s, and start it without `init`.\n", filepath.Join(o.Out, n.Name), n.Name)
	}
	if raises {
		fmt.Fprintf(stdout, "Keep %s beside the order. It lists the clients that must be ready.\n", change.RollName)
	}
	fmt.Fprintf(stdout, "It takes effect once an operator runs: lockledger members submit --profile DIR %s\n", oneWord(path))
	return nil
}

// listClients writes the keys that an order for later rules could shut out.
func (o OrderFlags) listClients(order *cluster.File) error {
	keys, err := ownerdir.Enrolled(o.Owner, order)
	if err != nil {
		return err
	}
	var roll []change.Enrolled
	for _, key := range keys {
		e, err := ownerdir.LastEnrolment(o.Owner, order, key)
		if err != nil {
			return err
		}
		if standingOf(order, &e) == valid && !ownerdir.HasOrder(o.Owner, key) {
			roll = append(roll, change.Enrolled{Key: key, Who: e.Role + " " + oneWord(cmp.Or(e.Name, "-"))})
		}
	}
	return change.SaveRoll(filepath.Join(o.Out, change.RollName), roll)
}

type membersWithdrawCommand struct{ OrderFlags }

func (c *membersWithdrawCommand) Run() error {
	return c.sign(func(f *cluster.File, owner sig.Signer) error {
		if last, err := ownerdir.PendingChange(c.Owner, f); err != nil {
			return err
		} else if last == 0 {
			return fmt.Errorf("%s has signed no change that can still replace version %d, which is in force; to undo that one, sign another change", c.Owner, f.Version)
		}
		order, err := new(change.Plan).Sign(c.Owner, f, owner)
		if err != nil {
			return err
		}
		return c.publish(order)
	})
}

type membersRecordCommand struct {
	OwnerFlag
	File string `arg:"" help:"The cluster.json of the operator who has submitted the change."`
}

func (c *membersRecordCommand) Run() error {
	// An order has the same bytes before and after it takes effect, so only its name can show this slip.
	if filepath.Base(c.File) == orderName {
		return fmt.Errorf("%s is an order, which may not have taken effect; give the %s from the operator's profile, once `lockledger members submit` has returned", c.File, cluster.FileName)
	}
	f, err := profiles.Load(c.File)
	if err != nil {
		return err
	}
	key, unlock, err := lockOwner(c.Owner)
	if err != nil {
		return err
	}
	defer unlock()
	if err := ownerdir.Record(c.Owner, f); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	fmt.Fprintf(stdout, "%s now has version %d of the cluster file.\n", c.Owner, f.Version)
	if f.Owner != key.Public() {
		fmt.Fprintf(stdout, "Its key is not that version's owner, which is %v.\n", f.Owner)
	}
	return nil
}

// refuseIfChanged keeps `enrol` and `tolerance` to a first file. A later one takes effect only by a hand-over.
func (o OwnerFlag) refuseIfChanged(f *cluster.File, flag string) error {
	last, err := ownerdir.LastChange(o.Owner, f)
	if err == nil && (last != 0 || f.Previous != nil) {
		err = fmt.Errorf("this cluster's file has been changed with `lockledger members`; use `lockledger members change %s`", flag)
	}
	return err
}
