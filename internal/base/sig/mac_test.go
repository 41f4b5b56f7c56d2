package sig

import (
	"bytes"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

func ladder(k *PrivateKey, peer PublicKey) ([]byte, bool) {
	point, ok := x25519.EdPublicKeyToX25519(peer[:])
	if !ok {
		return nil, false
	}
	shared, err := x25519.X25519(x25519.EdPrivateKeyToX25519(k.key), point)
	return shared, err == nil
}

func TestTheExchangeIsX25519(t *testing.T) {
	var peers []PublicKey
	for i := range 400 {
		peers = append(peers, PublicKey(Sum([]byte{byte(i), byte(i >> 8)}))) // half are no points, and most others have a part of small order
	}
	for i, small := range curve.EIGHT_TORSION {
		peers = append(peers, PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(small)), NewPrivateKey([32]byte{byte(i)}).Public())
	}
	for i, peer := range peers {
		k := NewPrivateKey([32]byte{1, byte(i)})
		want, wantOK := ladder(k, peer)
		if got, ok := k.exchange(peer); ok != wantOK || ok && !bytes.Equal(got[:], want) {
			t.Errorf("with %v: got %x, %v, want %x, %v", peer, got, ok, want, wantOK)
		}
	}
}

func BenchmarkExchange(b *testing.B) {
	k, peer := GenerateKey(), GenerateKey().Public()
	b.Run("edwards", func(b *testing.B) {
		for b.Loop() {
			k.exchange(peer)
		}
	})
	b.Run("ladder", func(b *testing.B) {
		for b.Loop() {
			ladder(k, peer)
		}
	})
}
