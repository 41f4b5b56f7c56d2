package wire

import (
	"github.com/lockledger/lockledger/internal/base/codec"
	"github.com/lockledger/lockledger/internal/base/sig"
)

// Moment returns the nonce with which an agent ends a Get or an Apply across shards. It is a hash of the call's nonce and of
// the certificate that came with each claim's grant. Nobody can work it out before a witness has signed every one of those,
// so a commit that has it shows that its locks were still held when all had been granted.
func (n Nonce) Moment(claims int, certificate func(claim int) *Certificate) Nonce {
	b := append(make([]byte, 0, 1024), n[:]...)
	for i := range claims {
		b = codec.Append(b, certificate(i))
	}
	sum := sig.Sum(b)
	return Nonce(sum[:])
}
