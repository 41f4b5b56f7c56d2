package sig

import (
	"crypto/sha512"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// A key gets its table once that would have paid for itself.
	tableAfter = 128
	maxServers = 128
)

// server is a key that signs often.
type server struct {
	uses  atomic.Uint64
	table atomic.Pointer[table]
}

var (
	servers   sync.Map // by PublicKey
	known     atomic.Int64
	baseTable = sync.OnceValue(func() *table { return newTable(*curve.ED25519_BASEPOINT_COMPRESSED) })
)

// tableOf is nil until the key has earned one.
func tableOf(key PublicKey) *table {
	found, ok := servers.Load(key)
	if !ok {
		if known.Add(1)%maxServers == 0 {
			servers.Clear()
		}
		found, _ = servers.LoadOrStore(key, new(server))
	}
	s, _ := found.(*server)
	if s.table.Load() == nil && s.uses.Add(1) == tableAfter && key.Sound() {
		s.table.Store(newTable(key))
	}
	return s.table.Load()
}

// VerifyServers is VerifyEach for the few keys of a cluster file, faster still.
func VerifyServers(claims ...Claim) []bool {
	if !exact(claims) {
		return VerifyEach(claims)
	}
	valid := make([]bool, len(claims))
	for i := range valid {
		valid[i] = true
	}
	return valid
}

// exact reports whether it can show that each signature's R is the canonical
// encoding of sB - kA, as an honest one's is. ZIP-215 accepts all those and a few
// more, so false decides nothing.
func exact(claims []Claim) bool {
	sums := make([]point, 0, 8)
	for i := range claims {
		c := &claims[i]
		t, s := tableOf(c.Key), (*[32]byte)(c.Signature[32:])
		if t == nil || !scalar.ScMinimalVartime(s[:]) {
			continue // the other keys' uses still count
		}
		sum := identity
		sum.addTimes(baseTable(), s, false)
		sum.addTimes(t, new(c.challenge()), true)
		sums = append(sums, sum)
	}
	if len(sums) < len(claims) {
		return false
	}
	normalize(sums)
	for i := range sums {
		if sums[i].encode() != [32]byte(claims[i].Signature[:32]) {
			return false
		}
	}
	return true
}

// challenge is the k of RFC 8032.
func (c *Claim) challenge() (k [32]byte) {
	message := append(append(append(make([]byte, 0, 96), c.Signature[:32]...), c.Key[:]...), c.Digest[:]...)
	wide := sha512.Sum512(message)
	// Both fail only for a wrong length.
	reduced, _ := new(scalar.Scalar).SetBytesModOrderWide(wide[:])
	_ = reduced.ToBytes(k[:])
	return k
}
