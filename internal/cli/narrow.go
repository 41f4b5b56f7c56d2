package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lockledger/lockledger/internal/base/sig"
	"github.com/lockledger/lockledger/internal/host/ask"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/tools/order"
)

// This file tells the shards of a narrower certificate, since whoever has the key need never show it to them.

// An owner whose machine is cut off waits no longer than this.
const handInWithin = 5 * time.Second

func handIn(ctx context.Context, operator *cluster.Member, c cluster.Credential) error {
	err := order.Narrow(ctx, operator, c)
	if err == nil {
		fmt.Fprintf(stdout, "In every shard, earlier certificates of %s now allow no more than this one. The key is not barred.\n", c.Key)
	}
	return err
}

func (c *revokeCommand) narrow(ctx context.Context, operator *cluster.Member) error {
	credential, err := readOrder(c.Order, operator, order.ReadCertificate)
	if err != nil {
		return err
	}
	if err := handIn(ctx, operator, credential); err != nil {
		return err
	}
	return order.AwaitAgents(ctx)
}

// narrowing is a certificate that may allow less than an earlier one.
type narrowing struct {
	cluster.Credential
	courier *cluster.Member // an operator, whose key is never saved
	until   time.Time       // for which the owner's notes show a wider certificate. They may lack one.
}

func newCourier(f *cluster.File, owner sig.Signer) *cluster.Member {
	key := sig.GenerateKey()
	m := &cluster.Member{File: f, Key: key, Credential: f.Enrol(owner, key.Public(), cluster.Operator), Badge: f.Name(owner, key.Public(), "lockledger enrol"), Trust: new(cluster.Trust)}
	der, err := cluster.Certify(owner, m.Credential, m.Badge)
	m.Certificate = func() ([]byte, error) { return der, err }
	return m
}

// deliver fails nothing, since the certificate in dir is good, and the owner may well be offline.
func (n *narrowing) deliver(ctx context.Context, dir string) {
	inTime, cancel := context.WithTimeout(ctx, handInWithin)
	defer cancel()
	wider := "Any earlier certificate that gives this key more does so until it expires"
	if !n.until.IsZero() {
		wider = "An earlier certificate gives this key more until " + n.until.Format(time.RFC3339)
	}
	switch err := handIn(inTime, ask.CatchUp(inTime, n.courier), n.Credential); {
	case errors.Is(err, order.ErrSuperseded):
		fmt.Fprintf(stderr, "But %v.\n", err)
	case err != nil:
		fmt.Fprintf(stderr, "Not every shard could be told from here.\n%s, or until an operator runs: lockledger revoke --profile DIR %s\n", wider, filepath.Join(dir, cluster.CertificateName))
	case !n.until.IsZero(): // first certificates and plain renewals come by the thousand, and take nothing away
		if err := order.AwaitAgents(ctx); err != nil {
			fmt.Fprintf(stderr, "But %v.\n", err)
		}
	}
}
