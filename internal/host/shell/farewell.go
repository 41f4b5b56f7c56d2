package shell

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/cluster"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// This file has a gateway prove to a worker that its certificate is retired. The worker may have no other route, and takes no
// gateway's word. It gets no link: after the answer retired it names its set, and the gateway sends that set's hand-over and hangs up.

var errRetired = fmt.Errorf("%w: %w", ErrDenied, cluster.ErrRetired)

// sparingRetired lets a retired client finish its handshake, and notes that.
func sparingRetired(config *tls.Config, isRetired *bool) *tls.Config {
	sparing := config.Clone()
	sparing.VerifyConnection = func(state tls.ConnectionState) error {
		err := config.VerifyConnection(state)
		if *isRetired = errors.Is(err, cluster.ErrRetired); *isRetired {
			return nil
		}
		return err
	}
	return sparing
}

// bidFarewell sends nothing of a set that did not admit the certificate, so its holder learns of no later change.
func (s *Shell) bidFarewell(ctx context.Context, t io.ReadWriter, cert *x509.Certificate, shard uint16) error {
	if _, err := t.Write([]byte{byte(retired)}); err != nil {
		return err
	}
	var set uint32
	if err := binary.Read(t, binary.BigEndian, &set); err != nil {
		return err
	}
	l := s.loop(shard)
	if l == nil {
		return nil
	}
	file := l.roster.Load().File.OfSet(set)
	if file == nil {
		return nil
	}
	if _, err := file.Admit(cert); err != nil {
		return err
	}
	found := make(chan *wire.HandOver, 1)
	l.Do(func() {
		if keeper, ok := l.core.(core.HandOverKeeper); ok {
			found <- keeper.HandOver(set)
		}
		close(found)
	})
	select {
	case h := <-found:
		if h == nil {
			return nil
		}
		_, err := t.Write(codec.Append(nil, h))
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// farewellError is a refusal with its proof, which is yet to be checked.
type farewellError struct{ handOver wire.HandOver }

func (*farewellError) Error() string { return errRetired.Error() }
func (*farewellError) Unwrap() error { return errRetired }

// takeFarewell is the dialler's half. It returns the refusal.
func takeFarewell(t io.ReadWriter, set uint32) error {
	if binary.Write(t, binary.BigEndian, set) != nil {
		return errRetired
	}
	proved := new(farewellError)
	if b, err := io.ReadAll(io.LimitReader(t, wire.MaxClientMessage)); err != nil || codec.Decode(b, &proved.handOver) != nil {
		return errRetired
	}
	return proved
}
