package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/lockledger/lockledger/internal/base/durable"
	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/order"
	"github.com/lockledger/lockledger/internal/tools/ownerdir"
)

func init() {
	register(command{
		name: "revoke", group: groupDeploy, order: 40, flags: &revokeCommand{},
		summary: "Bar a client's or a coordinator's key for good.",
		detail: "The owner signs an order, offline. An operator then submits it to the running cluster. " +
			"It returns once no agent serves that key either, which takes 3 s. " +
			"A revoked client loses its locks when its lease has run out, and a revoked coordinator stops leading at once. " +
			"Proofs and evidence from before still verify.\n\n" +
			"Given a client's cert.pem in place of an order, it takes from that key whatever only its earlier certificates allow.",
		example: `lockledger revoke --owner owner --key $KEY --out order.json   # offline
lockledger revoke --profile operator order.json`,
	})
}

// SignOrSubmitFlags is embedded by the commands with which the owner signs an order, and an operator submits it.
type SignOrSubmitFlags struct {
	Order   string `arg:"" optional:"" help:"A signed order to submit."`
	Profile string `env:"LOCKLEDGER_PROFILE" placeholder:"DIR" help:"The operator's profile, to submit with."`
	Owner   string `and:"sign" placeholder:"DIR" help:"Directory with the owner's key and the cluster file, to sign with."`
	Out     string `and:"sign" placeholder:"FILE" help:"Where to write the order."`
}

type revokeCommand struct {
	SignOrSubmitFlags
	Key string `and:"sign" placeholder:"HEX" help:"The public key to bar, or a coordinator's name."`
}

func (c *revokeCommand) Run(ctx context.Context) error {
	switch {
	case c.Owner != "" && c.Order == "":
		return OwnerFlag{c.Owner}.sign(c.order)
	case c.Owner == "" && c.Order != "" && c.Profile != "":
		return c.submit(ctx)
	}
	return errors.New("either sign an order with --owner, --key and --out, or submit one with --profile DIR ORDER")
}

func (c *revokeCommand) order(f *cluster.File, owner sig.Signer) error {
	var key sig.PublicKey
	if n := slices.IndexFunc(f.Nodes(), func(n cluster.Node) bool { return n.Name == c.Key }); n >= 0 {
		key = f.Nodes()[n].Key
	} else if err := key.UnmarshalText([]byte(c.Key)); err != nil {
		return fmt.Errorf("--key is neither a coordinator's name nor a public key: %w", err)
	}
	if key == f.Owner || f.ServerRole(key) == cluster.Witness {
		return errors.New("only a client or a coordinator can be revoked, not a witness or the owner")
	}
	if err := refuseExisting(c.Out); err != nil {
		return err
	}
	text, err := ownerdir.KeepOrder(c.Owner, f, owner, key)
	if err != nil {
		return err
	}
	if err := durable.WriteNew(c.Out, text, 0o600); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Signed an order against %s.\nIt takes effect once an operator runs: lockledger revoke --profile DIR %s\n", describeKey(f, key), c.Out)
	return nil
}

func (c *revokeCommand) submit(ctx context.Context) error {
	member, err := ProfileFlag{c.Profile}.operator(ctx)
	if err != nil {
		return err
	}
	if filepath.Ext(c.Order) == filepath.Ext(cluster.CertificateName) {
		return c.narrow(ctx, member)
	}
	revocation, err := readOrder(c.Order, member, order.ReadRevocation)
	if err != nil {
		return err
	}
	if f := member.File; f.ServerRole(revocation.Key) == cluster.Witness { // the owner's file may not list it yet
		return fmt.Errorf("that is the key of the witness %s, which no revocation stops; take it out with `lockledger members change --replace`", f.NameOf(revocation.Key))
	}
	if err := order.Revoke(ctx, member, revocation); err != nil {
		return err
	}
	if _, isNode := member.File.Node(revocation.Key); !isNode {
		if err := order.AwaitAgents(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintf(stdout, "Revoked %s in every shard.\n", describeKey(member.File, revocation.Key))
	return nil
}

func describeKey(f *cluster.File, key sig.PublicKey) string {
	if n, ok := f.Node(key); ok {
		return "the coordinator " + n.Name
	}
	return "the client key " + key.String()
}
