package order

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lockledger/lockledger/internal/core/session"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file hands in a client's certificate, as the order that its key's earlier ones allow no more.

// ErrSuperseded means that a shard keeps the prefixes or the expiry of another certificate.
var ErrSuperseded = errors.New("the cluster goes by a later certificate of this key, or a later choice of its prefixes. " +
	"To replace that, check the owner's clock, and enrol the key again with --read or --write")

// Narrow returns nil once every shard has certified that it holds the key to a credential. It is safe to repeat.
func Narrow(ctx context.Context, member *cluster.Member, c cluster.Credential) error {
	switch err := cmp.Or(submit(ctx, member, 0, slices.Repeat([]wire.Op{{Verb: wire.Narrow, Credential: &c}}, len(member.File.Shards)))...); {
	case errors.Is(err, session.ErrCondition):
		return ErrSuperseded
	case err != nil:
		return fmt.Errorf("the certificate is not in force in every shard, and is safe to hand in again: %w", err)
	}
	return nil
}

// ReadCertificate returns a client's credential only if the cluster's owner signed it.
func ReadCertificate(r io.Reader, f *cluster.File) (c cluster.Credential, _ error) {
	text, err := io.ReadAll(io.LimitReader(r, maxFileBytes))
	block, _ := pem.Decode(text)
	if block == nil {
		return c, cmp.Or(err, errors.New("not a certificate from `lockledger enrol`"))
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return c, err
	}
	switch c, err = f.Admit(cert); {
	case err != nil:
		return c, err
	case !c.Role.IsClient():
		return c, errors.New("not a client's certificate")
	case !c.Rights.HasSerial() || !f.FromOwner(c):
		return c, errors.New("the certificate has no serial, or is a former owner's; enrol the key again")
	}
	return c, nil
}
