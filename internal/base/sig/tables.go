package sig

import (
	"crypto/sha512"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// tables keeps a table for each key that signs often. It holds no verdicts.
type tables struct {
	bits  int
	after uint64 // uses, by when a table would have paid for itself
	limit int64  // keys; then it starts again

	signers sync.Map // by PublicKey
	added   atomic.Int64
}

type signer struct {
	uses  atomic.Uint64
	table atomic.Pointer[table]
}

var (
	servers   = &tables{bits: 8, after: 128, limit: 128} // 48 MiB at most
	others    = &tables{bits: 4, after: 64, limit: 2048} // 96 MiB
	baseTable = sync.OnceValue(func() *table { return newTable(*curve.ED25519_BASEPOINT_COMPRESSED, 8) })
)

// of is nil until the key has earned a table.
func (ts *tables) of(key PublicKey) *table {
	found, ok := ts.signers.Load(key)
	if !ok {
		if ts.added.Add(1)%ts.limit == 0 {
			ts.signers.Clear()
		}
		found, _ = ts.signers.LoadOrStore(key, new(signer))
	}
	s, _ := found.(*signer)
	if s.table.Load() == nil && s.uses.Add(1) == ts.after && key.Sound() {
		s.table.Store(newTable(key, ts.bits))
	}
	return s.table.Load()
}

// exact reports for each statement whether the tables show R to be the canonical
// encoding of sB - kA, as it is in an honest signature. ZIP-215 accepts all those
// and a few more, so false decides nothing.
func (ts *tables) exact(statements []Statement) []bool {
	exact, equations := make([]bool, len(statements)), make([]equation, 0, 3) // a usual certificate fits on the stack
	for i := range statements {
		c := &statements[i]
		if t, s := ts.of(c.Key), [32]byte(c.Signature[32:]); t != nil && scalar.ScMinimalVartime(s[:]) {
			exact[i], equations = true, append(equations, equation{s, c.challenge(), t})
		}
	}
	sums := append(make([]point, 0, 3), make([]point, len(equations))...)
	if sumEach(sums, equations); len(sums) > 0 {
		normalize(sums)
	}
	for i := range statements {
		if exact[i] {
			exact[i], sums = sums[0].encode() == [32]byte(statements[i].Signature[:32]), sums[1:]
		}
	}
	return exact
}

// challenge is the k of RFC 8032.
func (c *Statement) challenge() (k [32]byte) {
	message := append(append(append(make([]byte, 0, 96), c.Signature[:32]...), c.Key[:]...), c.Digest[:]...)
	wide := sha512.Sum512(message)
	// Both fail only for a wrong length.
	reduced, _ := new(scalar.Scalar).SetBytesModOrderWide(wide[:])
	_ = reduced.ToBytes(k[:])
	return k
}
