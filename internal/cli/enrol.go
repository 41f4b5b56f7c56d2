package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/profiles"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

func init() {
	register(command{
		name: "enrol", group: groupDeploy, order: 30, flags: &enrolCommand{},
		summary: "Admit a reader, worker, operator, gateway or coordinator.",
		detail: "The owner runs it, offline. It writes the cluster file and a certificate, neither of them secret, " +
			"to be copied beside the member's key. A client can connect at once. " +
			"A new coordinator changes the cluster file, which every member then needs; `members change` adds one without that.\n\n" +
			"With --read or --write, the client can neither see nor lock any other record. A Once id counts as a name to write.\n\n" +
			"For a client that is already enrolled, it renews the certificate, and keeps the name, the prefixes and the term unless you give others. " +
			"A running client takes the new one up by itself. " +
			"One that may allow less is also handed to every shard, if they can be reached. Otherwise an operator hands it in with `revoke`. " +
			"For a node that the cluster file already lists, it makes the certificate again.\n\n" +
			"--all is for after a restore or a change of the owner's key. It leaves out keys that are revoked, and certificates that have expired or been retired.",
		example: `lockledger enrol --owner owner --role worker --name settlement --key $KEY --out public/worker-1
lockledger enrol --owner owner --role worker --name bank-7 --key $KEY --out public/bank-7 \
  --read rates/ --write bank-7/ --expires 2160h
lockledger enrol --owner owner --role coordinator --key $KEY --out public/provider-2 \
  --name provider-2 --address 10.0.9.6:7400
lockledger enrol --owner owner --all --out public-2/clients`,
	})
}

type enrolCommand struct {
	OwnerFlag
	All     bool          `help:"Renew every client's certificate, each in a directory under --out that is named by its key."`
	Role    string        `placeholder:"ROLE" help:"reader (shared locks), worker (also writes), operator (also evicts), gateway or coordinator."`
	Key     sig.PublicKey `placeholder:"HEX" help:"The public key that the member's keygen printed."`
	Out     string        `required:"" placeholder:"DIR" help:"Where to write the cluster file and the certificate."`
	Name    string        `help:"A client's name, which locks and the dashboard show, or a new coordinator's. Workers take a key for an agent's if this is agent, or begins with agent-."`
	Address string        `placeholder:"HOST:PORT" help:"A new coordinator's address."`
	Read    []string      `sep:"none" placeholder:"PREFIX" help:"Let the client read the records whose names start like this. It may be repeated."`
	Write   []string      `sep:"none" placeholder:"PREFIX" help:"Likewise to read and write. With neither flag, a new client has every record."`
	ReadAll bool          `help:"Let it read every record, whatever it may write."`
	Expires *term         `placeholder:"DURATION" help:"End the certificate after this long, such as 2160h. A new client's default is never."`

	narrowing *narrowing
}

// Validate is called by the parser.
func (c *enrolCommand) Validate() error {
	hasKey := c.Key != sig.PublicKey{}
	switch _, err := cluster.ParseRole(c.Role); {
	case c.All && (hasKey || c.Role+c.Name+c.Address != "" || c.choosesPrefixes() || c.ReadAll || c.Expires != nil):
		return errors.New("--all keeps each client's role, name and limits, so it takes only --owner and --out")
	case c.All:
	case !hasKey || c.Role == "":
		return errors.New("give --role and --key, or --all")
	case err != nil:
		return fmt.Errorf("--role must be one of reader, worker, operator, gateway, coordinator and witness, and not %q", c.Role)
	}
	return nil
}

func (c *enrolCommand) Run(ctx context.Context) error {
	if c.All {
		return c.sign(func(f *cluster.File, owner sig.Signer) error { return c.enrolAll(ctx, f, owner) })
	}
	if c.ReadAll {
		c.Read = []string{""}
	}
	err := c.sign(c.enrol)
	if err == nil && c.narrowing != nil {
		c.narrowing.deliver(ctx, c.Out)
	}
	return err
}

func (c *enrolCommand) enrol(f *cluster.File, owner sig.Signer) error {
	role, err := cluster.ParseRole(c.Role)
	if err != nil {
		return err
	}
	lineage, err := ownerdir.LoadLineage(c.Owner)
	if err != nil {
		return err
	}
	if err := checkOut(c.Out, c.Key); err != nil && (!role.IsClient() || !profiles.Certifies(c.Out, f, c.Key)) {
		return err
	}
	entry := cluster.Node{Name: c.Name, Key: c.Key, Address: c.Address}
	listed, known := f.Node(c.Key)
	switch {
	case ownerdir.HasOrder(c.Owner, c.Key):
		return fmt.Errorf("the owner has revoked this key; enrol a new one. If the order was never submitted and never will be, delete %s", ownerdir.OrderPath(c.Owner, c.Key))
	case c.Address != "" && role != cluster.Coordinator:
		return errors.New("--address is for a new coordinator")
	case !role.IsClient() && (c.choosesPrefixes() || c.Expires != nil):
		return errors.New("--read, --write and --expires are for clients and gateways")
	case !role.IsClient() && (c.Name == "") != (c.Address == ""):
		return errors.New("a node's --name and --address must be used together")
	case role == cluster.Witness && !known:
		return errors.New("this key is not among the cluster's witnesses; add one with `lockledger members change`")
	case role == cluster.Coordinator && !known && c.Name == "":
		return errors.New("a new coordinator needs --name and --address")
	case c.Address != "" && entry != listed:
		if err := c.addCoordinator(f, owner, entry); err != nil {
			return err
		}
	}
	var limits string
	if role.IsClient() {
		limits, err = c.enrolClient(f, owner, role)
	} else {
		err = profiles.Issue(f, c.Out, owner, c.Key, role)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Enrolled the %s %s.\n%sCopy the files in %s beside its key.\n", role, c.Key, limits, c.Out)
	if lineage.Inherited(owner.Public()) {
		fmt.Fprintf(os.Stderr, "%s took this cluster over from another owner's key. It knows of no revocation that is later than the backup, "+
			"nor of a client's if the backup was unsigned. Check that this key was never revoked.\n", c.Owner)
	}
	return nil
}

// addCoordinator appends, since the log knows coordinators by position. The
// owner's copy is saved before any other, so that no version is signed twice.
func (c *enrolCommand) addCoordinator(f *cluster.File, owner sig.Signer, entry cluster.Node) error {
	if err := c.refuseIfChanged(f, "--add-coordinator"); err != nil {
		return err
	}
	f.Coordinators = append(f.Coordinators, entry)
	f.Version++
	f.Sign(owner)
	path := filepath.Join(c.Owner, cluster.FileName)
	if err := profiles.Save(f, path); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is now version %d. Give it to every member, and restart them one at a time, before the new coordinator starts.\n", path, f.Version)
	return nil
}
